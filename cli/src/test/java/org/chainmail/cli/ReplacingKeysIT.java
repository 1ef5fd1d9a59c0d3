package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Extension;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.Identity;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("release")
class ReplacingKeysIT {
  @TempDir Path folder;

  @Test
  void aHospitalFromLevelOneReplacesItsKeyOnOneHostAndThenOnThree() throws Exception {
    try (Ward ward = new Ward(folder)) {
      Ward last = ward.onRelease("0.4.0");
      last.up();
      last.enroll("alice", "bob");
      String chat = last.create("alice", "Ward 7", "bob");
      last.as("bob", "send", chat, "one").succeeds();
      last.as("alice", "export", chat, path("early")).succeeds();
      last.onCluster("down").succeeds();
      ward.onCluster("up", "--detach", "--no-demo").succeeds();
      ward.onCluster("authority", "root", path("root")).succeeds();
      String notes = ward.create("alice", "Notes", "bob");
      assertThat(sendInTheNewForm(ward, notes)).isInstanceOf(Outcome.Saved.class);
      for (String device : List.of("alice", "bob")) {
        assertThat(Ward.texts(ward.read(device, notes)))
            .containsExactly("[urgent] in the new form");
      }
      Path directory = ward.dir().resolve("authority/data/directory");
      Path backup = Files.copy(directory, folder.resolve("backup"));
      Path firstAnchor =
          Files.copy(ward.dir().resolve("operator/anchor"), folder.resolve("anchor"));

      try (Device alice = Device.open(ward.home("alice"))) {
        Conversation open = alice.conversation(ConversationId.parse(chat));
        open.catchUp().join();
        replaceKey(ward, "first", "--not-stolen").succeeds();
        assertThat(
                Content.of("two")
                    .sendTo(open, SendOptions.DEFAULT.withExpiry(Duration.ofHours(1)))
                    .await(Typed.PATIENCE))
            .isInstanceOf(Outcome.Saved.class);
      }

      ward.onCluster("cluster", "stop", "authority").succeeds();
      Files.copy(backup, directory, StandardCopyOption.REPLACE_EXISTING);
      assertThat(ward.onCluster("cluster", "start", "authority").exitsWith(Exit.ERROR).err())
          .contains("the one that came with the key");
      Files.copy(folder.resolve("first/directory"), directory, StandardCopyOption.REPLACE_EXISTING);
      ward.onCluster("cluster", "start", "authority").succeeds();
      ward.awaitSettled();

      ward.onCluster("cluster", "restart", "--three-authorities").succeeds();
      Instant theft = Instant.now();
      ward.onCluster("enroll", "alice", "--home", path("thief")).succeeds();
      assertThat(replaceKey(ward, "second", "--stolen-since=" + theft).succeeds().out())
          .containsOnlyOnce("revoke")
          .contains("device alice");
      ward.enroll("cy");
      ward.as("alice", "add", chat, "cy").succeeds();
      ward.as("cy", "send", chat, "three").succeeds();

      for (String device : List.of("bob", "cy")) {
        assertThat(Ward.texts(ward.read(device, chat))).containsExactly("one", "two", "three");
        ward.as(device, "status").succeeds();
      }
      ward.as("bob", "export", chat, path("late")).succeeds();
      for (String export : List.of(path("early"), path("late"))) {
        ward.type("audit", export, "--home", ward.home("bob").toString()).succeeds();
        ward.type("audit", export, "--anchor", path("cluster/operator/anchor")).succeeds();
        ward.type("audit", export, "--anchor=" + firstAnchor, "--directory=" + directory)
            .succeeds();
      }
    }
  }

  @Test
  void chatGoesOnWhileThreeHostsStartOneByOneWithANewKey() throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=1", "--authorities=3");
      ward.enroll("alice", "bob");
      String chat = ward.create("alice", "Ward 7", "bob");
      ward.onCluster("authority", "root", path("root")).succeeds();
      LocalCluster cluster = LocalCluster.open(ward.dir());
      cluster.authorities().parallelStream().forEach(Server::stop);
      String old = cluster.fullestAuthorityFolder().toString();
      replaceKey(ward, "new", "--not-stolen", old).succeeds();
      cluster.installAuthority(folder.resolve("new"));

      List<String> hosts = cluster.authorities().stream().map(Server::name).toList();
      for (String host : hosts) {
        assertThat(ward.onCluster("cluster", "start", host).exitStatus())
            .isIn(Exit.DONE, Exit.PENDING);
        ward.as("alice", "send", chat, host).succeeds();
        assertThat(Ward.texts(ward.read("bob", chat))).endsWith(host);
      }

      ward.enroll("cy"); // Whom only the new key certifies.
      ward.as("alice", "add", chat, "cy").succeeds();
      assertThat(Ward.texts(ward.read("cy", chat))).isEqualTo(hosts);
    }
  }

  @Test
  void chatGoesOnBesideADeadWitnessThroughTwoNewKeys() throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=3", "--witnesses=3");
      ward.enroll("alice", "bob");
      String chat = ward.create("alice", "Ward 7", "bob");
      ward.onCluster("authority", "root", path("root")).succeeds();
      LocalCluster.open(ward.dir()).witnesses().getLast().kill();

      List<String> keys = List.of("first", "second");
      for (String key : keys) {
        replaceKey(ward, key, "--not-stolen").succeeds();
        ward.enroll(key); // Whom only the new key certifies.
        ward.as("alice", "add", chat, key).succeeds();
        ward.as(key, "send", chat, key).succeeds();
      }

      assertThat(Ward.texts(ward.read("bob", chat))).isEqualTo(keys);
    }
  }

  @Test
  void aNodeAWitnessAnOperatorAndTheKeeperGoOnWithNewKeys() throws IOException {
    try (Ward ward = new Ward(folder)) {
      ward.up("--nodes=1");
      ward.enroll("alice", "bob", "records");
      ward.onCluster("authority", "keeper", "records", "--chats").succeeds();
      String chat = ward.create("alice", "Ward 7", "bob");
      ward.as("alice", "send", chat, "one").succeeds();

      replaceIdentity(ward, "operator", "operator", "operator");
      replaceIdentity(ward, "relay", "n1", "n1/identity");
      replaceIdentity(ward, "witness", "w1", "w1/identity");
      assertThat(
              ward.type(
                      "authority",
                      "operators",
                      "--operator",
                      path("old-operator"),
                      "--at",
                      LocalCluster.open(ward.dir()).authorityServer().address().toString())
                  .exitsWith(Exit.ERROR)
                  .err())
          .contains("revoked");
      try (AuthorityClient authority = LocalCluster.open(ward.dir()).connectToAuthority()) {
        Certificate old = authority.certificates(new UserId("records")).getFirst();
        ward.onCluster("enroll", "records", "--home", path("keeper")).succeeds();
        authority.revoke(old.subject(), old.id());
      }

      ward.as("alice", "send", chat, "two").succeeds();
      for (String device : List.of("bob", "keeper")) {
        assertThat(Ward.texts(ward.read(device, chat))).containsExactly("one", "two");
        ward.as(device, "status").succeeds();
      }
    }
  }

  private static Outcome sendInTheNewForm(Ward ward, String chat)
      throws IOException, InterruptedException {
    Content tagged =
        Content.of("in the new form").asUrgent().with(Extension.of("org.example.tag", new byte[1]));
    try (Device alice = Device.open(ward.home("alice"))) {
      return tagged
          .sendTo(alice.conversation(ConversationId.parse(chat)), SendOptions.DEFAULT)
          .await(Typed.PATIENCE);
    }
  }

  private void replaceIdentity(Ward ward, String role, String name, String place)
      throws IOException {
    Path identity = ward.dir().resolve(place);
    Hash old = Identity.load(identity).certificate().id();
    ward.onCluster("authority", "certify", role, name, "--out", path("new")).succeeds();
    Files.move(identity, folder.resolve("old-" + name));
    Files.move(folder.resolve("new"), identity);
    if (!role.equals("operator")) {
      ward.takeOver(name);
    }
    ward.onCluster("authority", "revoke", name, "--certificate=" + old).succeeds();
  }

  private Typed replaceKey(Ward ward, String out, String... more) {
    String[] words = {
      "authority", "replace-key", "--root", path("root"), "--apply", "--out", path(out)
    };
    return ward.onCluster(ObjectArrays.concat(words, more, String.class));
  }

  private String path(String name) {
    return folder.resolve(name).toString();
  }
}
