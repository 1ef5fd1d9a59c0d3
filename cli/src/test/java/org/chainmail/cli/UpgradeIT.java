package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Hospitals that earlier releases ran and restored, as the scripts in fixtures left them. */
@Tag("release")
class UpgradeIT {
  /** The replicas have stored each other's addresses. No other test uses these ports. */
  private static final int RECORDED_FIRST_PORT = 15_440;

  private static final int CONTINUED_FIRST_PORT = 15_460;

  private static final int PORTS = 15;
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path folder;

  static List<Path> fixtures() throws IOException {
    return Fixtures.in("src/test/fixtures/restored");
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void everythingIsShownAsBeforeAndCarriesOn(Path fixture) throws IOException {
    Fixtures.unpack(fixture, folder);
    String chat = Files.readString(folder.resolve("ward")).strip();
    String lab = Files.readString(folder.resolve("lab")).strip();
    await().atMost(Typed.PATIENCE).until(() -> Ports.areFree(RECORDED_FIRST_PORT, PORTS));
    try (Ward ward = new Ward(folder)) {
      ward.onCluster("up", "--detach", "--no-demo").succeeds();

      for (String device : List.of("alice", "bob", "dave", "records")) {
        assertShownAs(device + ".ward", ward.read(device, chat));
      }
      for (String device : List.of("alice", "bob")) {
        assertShownAs(device + ".lab", ward.read(device, lab));
      }
      aSpareKeyOpensWhatTheRelayKept(ward, chat, lab);
      oldExportsAreSound(ward);
      theRulesStillHold(ward, chat);

      ward.as("tablet", "send", chat, "from a new device").succeeds();
      ward.as("dave", "send", chat, "from an old device").succeeds();
      assertThat(Ward.texts(ward.read("alice", chat)))
          .endsWith("from a new device", "from an old device");
      // A copied folder sends nothing that was waiting, but its author can still see it.
      assertThat(ward.as("alice", "outbox", chat).exitsWith(Exit.REFUSED).out())
          .contains("written in an outage");
    }
  }

  /** In 0.1.0 an admin founded each successor by hand, and the authority announced no restore. */
  @Test
  void aWardThatAnAdminContinuedGoesOnThere() throws IOException {
    Fixtures.unpack(Path.of("src/test/fixtures/continued/0.1.0.zip"), folder);
    String old = Files.readString(folder.resolve("old")).strip();
    String successor = Files.readString(folder.resolve("new")).strip();
    await().atMost(Typed.PATIENCE).until(() -> Ports.areFree(CONTINUED_FIRST_PORT, PORTS));
    try (Ward ward = new Ward(folder)) {
      ward.onCluster("up", "--detach", "--no-demo").succeeds();

      for (String device : List.of("alice", "bob")) {
        Typed closed = ward.as(device, "read", old, "--json").exitsWith(Exit.PENDING);
        assertShownAs(device + ".old", closed.lines());
        assertShownAs(device + ".new", ward.read(device, successor));
      }
      for (String file : List.of("before.export", "after.export")) {
        assertThat(ward.onCluster("audit", file).succeeds().out()).contains("SOUND");
      }
      ward.as("bob", "send", "Ward 7", "after the upgrade").succeeds();
      ward.onCluster("cluster", "resume").succeeds();
      // One open shard is what three nodes are given anew, and none can ever be removed.
      assertThat(ward.status().get("shards")).hasSize(2);
      ward.as("alice", "send", "Ward 7", "after the resume").succeeds();

      assertThat(Ward.texts(ward.read("bob", "Ward 7")))
          .containsExactly("after the restore", "after the upgrade", "after the resume");
    }
  }

  /** No other device is running, so the history, its keys and its files all come from the relay. */
  private void aSpareKeyOpensWhatTheRelayKept(Ward ward, String chat, String lab)
      throws IOException {
    String home = "--home=" + ward.home("tablet");
    ward.onCluster("enroll", "bob", home).succeeds();
    ward.withPhrase(Files.readString(folder.resolve("phrase")).strip(), "recover", home).succeeds();

    List<JsonNode> history = ward.read("tablet", chat);
    assertShownAs("bob.ward", history);
    // Bob's old device also first read this after the erasure.
    assertShownAs("bob.lab", ward.read("tablet", lab));
    List<JsonNode> scans = history.stream().filter(message -> message.hasNonNull("file")).toList();
    assertThat(scans).hasSize(2);
    for (JsonNode scan : scans) {
      String part = scan.get("conversation").asText();
      ward.as("tablet", "save", part, scan.get("index").asText(), part).succeeds();
      assertThat(folder.resolve(part)).hasSameBinaryContentAs(folder.resolve("scan.bin"));
    }
  }

  private static void oldExportsAreSound(Ward ward) {
    for (String file : List.of("before.export", "after.export", "ward.extract")) {
      assertThat(ward.onCluster("audit", file, "--messages").succeeds().out())
          .contains("SOUND", "[file scan.bin, 3000 bytes]");
    }
  }

  private static void theRulesStillHold(Ward ward, String chat) {
    assertThat(ward.as("alice", "erase", chat, "--before=3").exitsWith(Exit.REFUSED).out())
        .contains("legal hold");
    ward.as("carol", "send", chat, "from a removed member").exitsWith(Exit.REFUSED);
    assertThat(ward.as("alice", "send", "Cardiology on call", "still in pain").succeeds().err())
        .contains("bob holds Cardiology on call, with dave as the backup");
  }

  /** A later release may add fields to a message, and may change none. */
  private void assertShownAs(String recording, List<JsonNode> now) throws IOException {
    List<ObjectNode> before =
        JSON.readerFor(ObjectNode.class)
            .<ObjectNode>readValues(folder.resolve("shown").resolve(recording).toFile())
            .readAll();
    assertThat(now).as(recording).isNotEmpty().hasSameSizeAs(before);
    for (int i = 0; i < before.size(); i++) {
      assertThat(now.get(i).properties()).as(recording).containsAll(before.get(i).properties());
    }
  }
}
