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
import org.chainmail.connectors.operations.Exit;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.io.TempDir;

/** Checks a hospital that an earlier release ran and restored, as a script in fixtures left it. */
abstract class RecordedHospital {
  static final int PORTS = 15;
  private static final ObjectMapper JSON = new ObjectMapper();

  @TempDir Path folder;

  void everythingIsShownAsBeforeAndCarriesOn(String release, int firstPort) throws IOException {
    Fixtures.unpack(Path.of("src/test/fixtures/restored", release + ".zip"), folder);
    String chat = Files.readString(folder.resolve("ward")).strip();
    String lab = Files.readString(folder.resolve("lab")).strip();
    await().atMost(Typed.PATIENCE).until(() -> Ports.areFree(firstPort, PORTS));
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
  void assertShownAs(String recording, List<JsonNode> now) throws IOException {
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
