package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.operations.Messages;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backup and restore, as docs/operations.md has them. */
@Tag("release")
class RestoreIT {
  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final String FIRST_CALL =
      "{'op':'send','role':'Cardio','text':'Bed 1 K 6.4','strict':true,'seen':0,'id':'%s'}"
          .formatted("ab".repeat(16))
          .replace('\'', '"');

  @Test
  void afterARestoreMembersKeepWhatTheyHadAndGoOnInASuccessor(@TempDir Path folder)
      throws Exception {
    try (Ward ward = new Ward(folder)) {
      ward.up();
      ward.enroll("alice", "bob", "lab", "cleo", "dan");
      String late = ward.create("dan", "Late", "cleo");
      ward.read("cleo", late);
      String chat = ward.create("alice", "Ward 7", "bob");
      ward.as("alice", "send", chat, "before the backup").succeeds();
      ward.read("bob", chat);
      String results = ward.create("alice", "Results", "bob,lab");
      Files.writeString(folder.resolve("results.txt"), "A1|Bed 9|potassium 6.4|critical\n");
      String[] bot = {
        Path.of("../examples/lab_bot.py").toAbsolutePath().toString(),
        results,
        "results.txt",
        "position.txt"
      };
      String scans = ward.create("alice", "Scans", "bob");
      ward.as("alice", "send", scans, "old first").succeeds();
      ward.as("alice", "send", scans, "old second", "--file=results.txt").succeeds();
      String quiet = ward.create("alice", "Quiet", "bob");
      String drips = ward.create("alice", "Drips", "bob");
      ward.as("alice", "send", drips, "-").input(Ward.numbered("Bed ", 1, 4)).succeeds();
      ward.onCluster("authority", "role", "Cardio", "--people=bob").succeeds();
      ward.as("alice", "pipe").input(List.of(FIRST_CALL)).succeeds();
      NODES.forEach(node -> ward.onCluster("cluster", "backup", node, node + "-backup").succeeds());
      ward.as("alice", "send", chat, "after the backup").succeeds();

      ward.as("dan", "send", late, "stop dose").succeeds();
      ward.as("alice", "send", results, "result A1").succeeds();
      ward.onCluster("down").succeeds();
      for (String node : NODES) {
        Path data = ward.dir().resolve(node).resolve("data");
        Files.move(data, folder.resolve(node + "-lost"));
        copy(folder.resolve(node + "-backup"), data);
      }
      ward.up();

      assertThat(ward.onCluster("cluster", "status").succeeds().out()).startsWith("DATA LOST");
      ward.as("bob", "send", chat, "would reuse an index", "--wait=3").exitsWith(Exit.PENDING);
      assertThat(
              Ward.texts(ward.as("alice", "read", chat, "--json").exitsWith(Exit.PENDING).lines()))
          .containsExactly("before the backup", "after the backup");
      ward.as("alice", "status").exitsWith(Exit.PENDING);
      Typed waiting = ward.bot("lab", bot);
      ward.onCluster("cluster", "grow", "--shards=4").succeeds();
      assertThat(ward.as("alice", "continue", chat).exitsWith(Exit.ERROR).err())
          .contains("chainmail cluster resume");
      ward.create("alice", "Ward 9", "bob,lab");
      assertThat(ward.as("bob", "send", "Ward 9", "to a stranger").exitsWith(Exit.ERROR).err())
          .contains("Its members are alice, bob, lab");

      assertThat(ward.onCluster("cluster", "resume").succeeds().err())
          .contains("shard 2 go on in shard");
      assertThat(ward.onCluster("cluster", "resume").succeeds().err())
          .contains("No closed shard waits", "Devices will hand back again");
      assertThat(ward.onCluster("cluster", "status").succeeds().out())
          .doesNotContain("DATA LOST", "MAY LACK")
          .contains("closed by a restore");
      assertThat(ward.as("alice", "continue", "--all").succeeds().out()).isEmpty();
      await().atMost(Typed.PATIENCE).untilAsserted(() -> ward.as("alice", "read", chat).succeeds());
      ward.as("bob", "send", "Ward 7", "we go on").succeeds();
      assertThat(Ward.texts(ward.read("alice", "Ward 7")))
          .startsWith("before the backup", "after the backup")
          .endsWith("we go on");
      await().atMost(Typed.PATIENCE).until(() -> ward.read("alice", "Results").size() == 3);
      waiting.kill();
      ward.as("alice", "send", results, "result A2").succeeds();
      ward.bot("lab", bot);
      await().atMost(Typed.PATIENCE).until(() -> ward.read("bob", results).size() == 5);
      assertThat(ward.as("bob", "read", "Results").succeeds().out())
          .containsSubsequence(
              "result A1",
              "restored from a backup",
              "[urgent] A1 Bed 9",
              "result A2",
              "No result yet for A2");
      assertThat(ward.as("bob", "read", "Results", "--last=5", "--json").succeeds().lines())
          .hasSize(5);
      anIndexNeverPicksBetweenTwoMessages(ward, scans, folder);
      aProgramsIndexNeverPicksBetweenTwoCalls(ward);
      anOldIdChangesThePresentMembers(ward, scans);
      aFormerMemberGetsTheEarlierPartFirst(ward);
      aNumberIsRememberedThoughItsCommandIsKilled(ward, drips);
      aSharedPcFetchesTheLaterPartsBeforeItTakesANumber(ward, drips);
      aStatusFollowsAChangeIntoTheSuccessorThatItFounds(ward, quiet);
      aFollowPrintsWhatIsHandedBackAfterTheWardWentOn(ward, late);
      whatWasSeenInOnePartSaysNothingOfTheNext(ward, late);
      ward.as("alice", "status").succeeds();

      ward.as("alice", "erase", scans, "--before=2").succeeds();
      aNewcomerIsWarnedThatTheEarlierPartLacksItsEnd(ward, chat, folder);
    }
  }

  /** A second restore loses that end again, and those who hold it stay offline. */
  private static void aNewcomerIsWarnedThatTheEarlierPartLacksItsEnd(
      Ward ward, String old, Path folder) throws IOException {
    ward.enroll("eve");
    ward.as("alice", "add", "Ward 7", "eve").succeeds();
    String next = ward.read("alice", "Ward 7").getLast().get("conversation").asText();
    ward.onCluster("down").succeeds();
    String shard = "shard-" + ConversationId.parse(old).shard();
    for (String node : NODES) {
      Path replica = ward.dir().resolve(node).resolve("data").resolve(shard);
      Files.move(replica, folder.resolve(node + "-lost-again"));
      copy(folder.resolve(node + "-backup").resolve(shard), replica);
    }
    ward.up();

    Typed read = ward.as("eve", "read", next).exitsWith(Exit.PENDING);

    assertThat(read.err()).contains("MESSAGES MISSING: this continues " + old);
    assertThat(read.out()).contains("we go on").doesNotContain("after the backup");
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> all = Files.walk(from)) {
      for (Path each : all.toList()) {
        Files.copy(each, to.resolve(from.relativize(each)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private static void aNumberIsRememberedThoughItsCommandIsKilled(Ward ward, String old) {
    Typed typing = ward.as("alice", "send", old, "-").input(List.of("Bed 9: 100 units"));
    await().atMost(Typed.PATIENCE).until(() -> typing.out().contains("saved at 1"));
    typing.kill();

    assertThat(ward.as("alice", "send", old, "10 units", "--correct=1").exitsWith(Exit.ERROR).err())
        .contains("#1 could be either");
  }

  private static void aStatusFollowsAChangeIntoTheSuccessorThatItFounds(Ward ward, String old) {
    List<String> requests =
        Stream.of(
                "{'op':'members','conversation':'%s','add':['cleo']}",
                "{'op':'status','conversation':'%s'}")
            .map(request -> request.formatted(old).replace('\'', '"'))
            .toList();

    assertThat(ward.as("alice", "pipe").input(requests).succeeds().lines())
        .filteredOn(line -> line.get("event").asText().equals("status"))
        .singleElement()
        .satisfies(status -> assertThat(status.get("members").toString()).contains("cleo"));
  }

  private static void aSharedPcFetchesTheLaterPartsBeforeItTakesANumber(Ward ward, String old)
      throws Exception {
    String phrase = ward.as("alice", "spare-key").succeeds().out();
    String page =
        "http://localhost:" + (LocalCluster.open(ward.dir()).authorityServer().port() + 1) + "/";

    assertThat(
            ward.withPhrase(phrase, "send", old, "10 units", "--correct=1", "--shared", page)
                .exitsWith(Exit.ERROR)
                .err())
        .contains("#1 could be either");
  }

  private static void anOldIdChangesThePresentMembers(Ward ward, String old) {
    ward.as("alice", "add", old, "cleo").succeeds();
    ward.as("alice", "remove", old, "cleo").succeeds();
    ward.as("alice", "add", old, "bob", "--admin").succeeds();
    ward.as("alice", "add", old, "bob").succeeds();

    assertThat(ward.as("alice", "status", "Scans").succeeds().out())
        .contains("bob (admin)")
        .doesNotContain("cleo");
  }

  private static void aFormerMemberGetsTheEarlierPartFirst(Ward ward) {
    Typed pipe = ward.as("cleo", "pipe").input(List.of("{\"op\":\"follow\",\"all\":true}"));
    await().atMost(Typed.PATIENCE).until(() -> pipe.out().contains("new first"));
    assertThat(pipe.succeeds().out())
        .containsSubsequence("old first", "old second", "new first")
        .doesNotContain("MISSING: this continues");
  }

  private static void aFollowPrintsWhatIsHandedBackAfterTheWardWentOn(Ward ward, String old) {
    ward.as("cleo", "send", old, "handover at 8").succeeds();
    Typed screen = ward.as("cleo", "read", old, "--follow");
    await().atMost(Typed.PATIENCE).until(() -> screen.out().contains("handover at 8"));
    assertThat(screen.out()).doesNotContain("stop dose");
    ward.as("cleo", "send", old, "all quiet").succeeds();
    Typed tail = ward.as("cleo", "read", old, "--follow", "--last=1");
    await().atMost(Typed.PATIENCE).until(() -> tail.out().contains("all quiet"));
    Typed phone = ward.as("dan", "pipe");
    await().atMost(Typed.PATIENCE).until(() -> screen.out().contains("stop dose"));
    await().atMost(Typed.PATIENCE).until(() -> tail.out().contains("stop dose"));
    phone.succeeds();
    screen.kill();
    tail.kill();
  }

  /** As a command that meets the successor just after it has worked out what its user has read. */
  private static void whatWasSeenInOnePartSaysNothingOfTheNext(Ward ward, String old)
      throws Exception {
    ward.as("dan", "read", old).succeeds();
    try (Device dan = Device.open(ward.home("dan"))) {
      Conversation part = dan.conversation(ConversationId.parse(old));
      SendOptions options = SendOptions.DEFAULT.withStrict(true).withSeen(3000);
      Deed order =
          Messages.say(
              Content.of("give heparin"), Optional.empty(), false, null, null, Optional.empty());
      Request request = Messages.request(part.id(), order, options, part);

      assertThat(
              dan.requests()
                  .submit(request, dan.requests().keepPlace(old), FileSource.NONE)
                  .await(Typed.PATIENCE))
          .as("a strict send that has seen nothing of the successor")
          .isEqualTo(new Outcome.Refused(Refusal.POSITION_TAKEN));
    }
  }

  private static void aProgramsIndexNeverPicksBetweenTwoCalls(Ward ward) {
    ward.as("alice", "send", "Cardio", "Bed 2 Na 118").succeeds();
    String correction = "{'op':'send','role':'Cardio','text':'Bed 1 K 4.6','correct':1}";
    Typed pipe = ward.as("alice", "pipe").input(List.of(correction.replace('\'', '"')));
    assertThat(pipe.succeeds().out()).contains("#1 could be any of these");
    assertThat(ward.as("alice", "pipe").input(List.of(FIRST_CALL)).succeeds().out())
        .contains("saved")
        .doesNotContain("error");

    assertThat(
            Ward.texts(ward.as("alice", "read", "Cardio", "--from=2", "--json").succeeds().lines()))
        .containsExactly("Bed 2 Na 118");
    String follow = "{'op':'follow','role':'Cardio','from':2}".replace('\'', '"');
    Typed follower = ward.as("alice", "pipe").input(List.of(follow));
    await().atMost(Typed.PATIENCE).until(() -> follower.out().contains("Bed 2 Na 118"));
    assertThat(follower.succeeds().out()).contains("restored").doesNotContain("Bed 1");
  }

  private static void anIndexNeverPicksBetweenTwoMessages(Ward ward, String old, Path folder) {
    ward.as("alice", "send", "Scans", "new first").succeeds();
    String next = ward.read("alice", "Scans").getLast().get("conversation").asText();
    assertThat(
            ward.as("alice", "send", "Scans", "which?", "--correct=1").exitsWith(Exit.ERROR).err())
        .containsSubsequence("#1 could be any of these", old, next);
    assertThat(ward.as("alice", "erase", "Scans", "--before=1").exitsWith(Exit.ERROR).err())
        .contains("Give the id of a part");
    ward.as("alice", "save", "Scans", "2", "saved.txt").succeeds();
    assertThat(folder.resolve("saved.txt")).hasSameBinaryContentAs(folder.resolve("results.txt"));
    ward.as("alice", "send", old.substring(0, 16), "mended", "--correct=1").succeeds();
    assertThat(ward.as("alice", "read", "Scans").succeeds().out())
        .containsSubsequence(
            "--- Part " + old, "old first", "--- Part " + next, "alice: new first", "mended")
        .doesNotContain("which?");

    // "mended" was saved at 2 under the old id, where "old second" has that number.
    assertThat(ward.as("alice", "send", old, "which?", "--correct=2").exitsWith(Exit.ERROR).err())
        .containsSubsequence("#2 could be either", old, next);
    assertThat(ward.as("alice", "send", old, "last", "--correct=2", "--this-part").succeeds().err())
        .contains("counts in " + next);
    assertThat(ward.read("alice", old))
        .filteredOn(message -> message.hasNonNull("corrected_by"))
        .extracting(message -> message.get("body").asText())
        .containsExactly("old first", "old second");

    ward.as("bob", "read", old).succeeds();
    assertThat(ward.as("bob", "send", old, "which?", "--reply=1").exitsWith(Exit.ERROR).err())
        .containsSubsequence("#1 could be either", old, next);
    ward.as("bob", "save", old, "2", "unambiguous.txt").succeeds();
  }
}
