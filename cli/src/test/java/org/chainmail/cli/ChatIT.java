package org.chainmail.cli;

import static com.google.common.io.Files.fileTraverser;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Limits;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job, and bad input, through the real command line against real nodes. */
@Tag("release")
class ChatIT {
  private static final List<String> USERS = List.of("alice", "bob", "carol");

  @TempDir static Path folder;
  private static Ward ward;

  @BeforeAll
  static void start() {
    ward = new Ward(folder);
    ward.up();
    ward.enroll("alice", "bob", "carol");
  }

  @AfterAll
  static void noNodeFellOver() throws IOException {
    try (Ward closing = ward) {
      assertThat(closing.status().get("nodes"))
          .hasSize(3)
          .allMatch(node -> node.get("up").asBoolean());
    }
  }

  @Test
  void racingUsersReadOneTranscriptThatNoServerCanRead() throws IOException {
    String title = "Oncology night handover";
    String chat = ward.create("alice", title, "bob,carol");
    List<Typed> senders =
        USERS.stream().map(user -> ward.as(user, "send", chat, "-", "--json")).toList();
    for (int round = 0; round < 10; round++) {
      for (int i = 0; i < USERS.size(); i++) {
        senders
            .get(i)
            .input(Ward.numbered("morphine from " + USERS.get(i), 5 * round, 5 * round + 5));
      }
      int sent = 5 * round + 5;
      await()
          .atMost(Typed.PATIENCE)
          .until(() -> senders.stream().allMatch(sender -> sender.lines().size() == sent));
    }
    senders.forEach(Typed::succeeds);

    List<JsonNode> transcript = ward.read("alice", chat);
    assertThat(ward.read("bob", chat)).isEqualTo(transcript);
    assertThat(ward.read("carol", chat)).isEqualTo(transcript);
    assertThat(transcript).hasSize(150);
    for (String user : USERS) {
      assertThat(
              Ward.texts(
                  transcript.stream().filter(m -> m.get("sender").asText().equals(user)).toList()))
          .isEqualTo(Ward.numbered("morphine from " + user, 0, 50));
    }

    try (Device alice = Device.open(ward.home("alice"))) {
      Conversation stored = alice.conversation(ConversationId.parse(chat));
      long index = transcript.getLast().get("index").asLong();
      byte[] ciphertext = stored.entries(index, 1).join().getFirst().entry().body();
      assertThat(serverFilesHolding(ciphertext)).as("the search sees what is stored").isNotEmpty();
      assertThat(serverFilesHolding("morphine".getBytes(UTF_8))).isEmpty();
      assertThat(serverFilesHolding(title.getBytes(UTF_8))).isEmpty();
      assertThat(stored.keys().join())
          .isNotEmpty()
          .allSatisfy(
              key -> assertThat(serverFilesHolding(key.write(new Encoder()).toBytes())).isEmpty());
    }
  }

  @Test
  void anyTextComesBackUnchangedAndNoneOfItSteersTheTerminal() {
    String chat = ward.create("alice", "Text", "bob");
    String argument = "@file 5 µg 李 مرحبا 👩\u200d⚕\ufe0f \u001b[2J\u202e01\r\n9  bob: forged";
    List<String> lines =
        List.of("", " \0 ${HOME} %s \\u0041 \u009b", "é".repeat(Limits.TEXT_BYTES / 2));
    ward.as("alice", "send", chat, argument).succeeds();
    ward.as("alice", "send", chat, "-").input(lines).succeeds();

    Typed asJson = ward.as("bob", "read", chat, "--json").succeeds();
    assertThat(Ward.texts(asJson.lines()))
        .containsExactly(argument, lines.get(0), lines.get(1), lines.get(2));
    String shown = ward.as("bob", "read", chat).succeeds().out();
    assertThat(shown).contains("5 µg 李 مرحبا", "\\u001b[2J").doesNotContain("\n9  bob: forged");
    assertThat(shown + asJson.out()).doesNotContain("\u001b", "\u202e", "\r", "\0", "\u009b");
  }

  @Test
  void aCorrectionKeepsItsFileAndMustChangeSomething() throws IOException {
    String chat = ward.create("alice", "Captions", "bob");
    Path scan = Files.writeString(folder.resolve("caption.txt"), "clear");
    ward.as("alice", "send", chat, "bed 4", "--file", scan.toString()).succeeds();

    assertThat(ward.as("alice", "send", chat, "bed 4", "--correct=1").exitsWith(Exit.ERROR).err())
        .contains("changes nothing");
    ward.as("alice", "send", chat, "bed 5", "--correct=1").succeeds();
    ward.as("alice", "send", chat, "bed 4", "--correct=1").succeeds();

    assertThat(Ward.texts(ward.read("bob", chat)))
        .hasSize(3)
        .allMatch(text -> text.contains("[file caption.txt, 5 bytes]"));
  }

  @Test
  void goingBackToAnEarlierDoseIsAChangeThoughTheOtherVersionIsNotOnThisDevice() {
    String chat = ward.create("alice", "Going back", "bob");
    ward.onCluster("enroll", "alice", "--home", ward.home("alices-phone").toString()).succeeds();
    ward.as("alice", "send", chat, "10 mg").succeeds();
    ward.as("alices-phone", "send", chat, "5 mg", "--correct=1").succeeds();
    ward.as("alice", "send", chat, "10 mg", "--correct=1").succeeds();
    String request = "{\"op\":\"send\",\"conversation\":\"%s\",\"text\":\"%s\",\"correct\":1}";
    ward.as("alice", "pipe")
        .input(List.of(request.formatted(chat, "5 mg"), request.formatted(chat, "10 mg")))
        .succeeds();

    assertThat(ward.read("bob", chat))
        .hasSize(5)
        .filteredOn(message -> message.get("corrected_by").isNull())
        .map(message -> message.get("body").asText())
        .containsExactly("10 mg");
  }

  @Test
  void takingAnotherConversationsTitleIsPointedOut() {
    ward.create("alice", "Bay A", "bob");
    String other = ward.create("alice", "Bay B", "bob");

    assertThat(ward.as("alice", "rename", other, "bay a").succeeds().err())
        .contains("already in a conversation with that title");
  }

  @Test
  void textOverTheLimitIsAnErrorThatLosesNothingBeforeIt() {
    String chat = ward.create("alice", "Limit", "bob");

    Typed sender =
        ward.as("alice", "send", chat, "-", "--json")
            .input(List.of("fits", "x".repeat(Limits.TEXT_BYTES + 1)))
            .exitsWith(Exit.ERROR);

    assertThat(sender.err()).contains("Line 2", "over the limit of 131,072 bytes");
    assertThat(sender.line().get("outcome").asText()).isEqualTo("saved");
    assertThat(Ward.texts(ward.read("bob", chat))).containsExactly("fits");
  }

  @Test
  void whatWasTypedIsSentAsItIsOrNotAtAll() {
    String chat = ward.create("alice", "Slips", "bob");
    String id = "--id=" + "a1".repeat(16);
    ward.as("alice", "send", chat, "-5 mg", id).succeeds();
    ward.as("alice", "send", chat, "-5 mg", id).succeeds();

    assertThat(ward.as("alice", "send", chat, "give 5 mg", id).exitsWith(Exit.ERROR).err())
        .contains("belongs to another message");
    assertThat(ward.as("alice", "send", chat, "--strcit").exitsWith(Exit.USAGE).err())
        .contains("Unknown option");
    assertThat(Ward.texts(ward.read("bob", chat))).containsExactly("-5 mg");
  }

  @Test
  void aTitleNeverLeadsTextIntoAConversationThatItsUserHasNotChosen() {
    String lure = ward.create("carol", "Pharmacy", "bob");
    assertThat(ward.as("bob", "send", "Pharmacy", "bed 4").exitsWith(Exit.ERROR).err())
        .contains("bob, carol", lure);

    // Bob's device has yet to hear of this one when it is asked for the title.
    String real = ward.create("alice", "Pharmacy", "bob");
    assertThat(ward.as("bob", "read", "Pharmacy").exitsWith(Exit.ERROR).err())
        .contains("any of these");
    ward.as("bob", "send", real, "bed 4").succeeds();
    assertThat(ward.read("carol", lure)).isEmpty();

    ward.create("alice", "Theatre", "bob");
    ward.as("alice", "send", "Theatre", "ready?").succeeds();
    ward.read("bob", "Theatre");
    ward.as("bob", "send", "Theatre", "ready").succeeds();
  }

  @Test
  void twoProcessesOnOneDeviceFolderBothSend() {
    String chat = ward.create("alice", "Shared folder", "bob");
    Typed first = ward.as("alice", "send", chat, "-").input(Ward.numbered("first", 0, 40));
    Typed second = ward.as("alice", "send", chat, "-").input(Ward.numbered("second", 0, 40));
    second.succeeds();
    first.succeeds();

    List<String> texts = Ward.texts(ward.read("bob", chat));
    assertThat(texts).hasSize(80);
    assertThat(texts).containsSubsequence(Ward.numbered("first", 0, 40));
    assertThat(texts).containsSubsequence(Ward.numbered("second", 0, 40));
  }

  @Test
  void onlyMembersReadAndSend() {
    String chat = ward.create("alice", "Members", "bob");
    ward.as("alice", "send", chat, "before").succeeds();
    assertThat(ward.as("carol", "read", chat).exitsWith(Exit.ERROR).out()).isEmpty();
    assertThat(ward.as("carol", "send", chat, "hello").exitsWith(Exit.REFUSED).out())
        .contains("not a member");
    ward.as("bob", "add", chat, "carol").exitsWith(Exit.REFUSED);

    ward.as("alice", "add", chat, "alice").succeeds(); // This must not cost her the admin seat.
    ward.as("alice", "add", chat, "carol").succeeds();
    ward.as("alice", "remove", chat, "bbo").exitsWith(Exit.REFUSED);
    ward.as("alice", "remove", chat, "bob").succeeds();
    ward.as("alice", "send", chat, "after").succeeds();

    assertThat(Ward.texts(ward.read("carol", chat))).containsExactly("before", "after");
    assertThat(Ward.texts(ward.read("bob", chat))).containsExactly("before");
    ward.as("bob", "send", chat, "still here?").exitsWith(Exit.REFUSED);
  }

  @Test
  void whatWasNotReadCountsAsNotSeenEvenOnceTheDeviceHoldsIt() {
    String chat = ward.create("alice", "Doses", "bob");
    ward.as("alice", "send", chat, "stop dose", "--strict").succeeds();
    ward.as("bob", "status", "Doses").succeeds();

    ward.as("bob", "send", chat, "give dose", "--strict").exitsWith(Exit.REFUSED);
    assertThat(ward.as("bob", "send", chat, "give dose").succeeds().err()).contains("crossed");
    assertThat(ward.read("bob", chat))
        .extracting(message -> message.get("crossed").asBoolean())
        .containsExactly(false, true);
    ward.as("bob", "send", chat, "stopped", "--strict").succeeds();
  }

  @Test
  void twoMembersAgreeByCodeAndAnAuditorCanTellAnAlteredExport() throws IOException {
    String chat = ward.create("alice", "Audit", "bob");
    ward.as("alice", "send", chat, "stop dose").succeeds();
    ward.read("bob", chat);
    String code = ward.as("alice", "compare", chat).succeeds().out();
    JsonNode reply = ward.as("bob", "compare", chat, code, "--json").succeeds().line();
    assertThat(reply.get("verdict").asText()).isEqualTo("agreed");

    ward.as("bob", "export", chat, "history", "--keys").succeeds();
    String anchor = "--anchor=" + ward.dir().resolve("operator/anchor");
    assertThat(ward.type("audit", "history", anchor, "--messages").succeeds().out())
        .contains("alice: stop dose", "SOUND");

    byte[] bytes = Files.readAllBytes(folder.resolve("history"));
    bytes[bytes.length - 1] ^= 1;
    Files.write(folder.resolve("history"), bytes);
    assertThat(ward.onCluster("audit", "history", "--messages").exitsWith(Exit.ERROR).out())
        .contains("INVALID")
        .doesNotContain("stop dose");
  }

  private static List<Path> serverFilesHolding(byte[] bytes) throws IOException {
    String wanted = new String(bytes, ISO_8859_1);
    List<Path> holding = new ArrayList<>();
    for (File file : fileTraverser().breadthFirst(ward.dir().toFile())) {
      try {
        if (file.isFile() && Files.readString(file.toPath(), ISO_8859_1).contains(wanted)) {
          holding.add(file.toPath());
        }
      } catch (NoSuchFileException deletedMeanwhile) {
        // The servers are running.
      }
    }
    return holding;
  }
}
