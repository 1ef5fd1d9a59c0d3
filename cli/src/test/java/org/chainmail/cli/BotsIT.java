package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Urgent messages, corrections and files, for a person at a terminal and for a program. */
@Tag("release")
class BotsIT extends SharedWard {
  private static final String LAB_BOT =
      Path.of("../examples/lab_bot.py").toAbsolutePath().toString();

  @BeforeAll
  static void enroll() {
    ward.onCluster("enroll", "bob", "--home", ward.home("tablet").toString()).succeeds();
    ward.enroll("alice", "bob", "lab");
  }

  /** A reader that was left running would hand out keys in the next test. */
  @AfterEach
  void takeEveryoneOffline() {
    ward.killCommands();
  }

  @Test
  void theTerminalAndTheTranscriptShowWhatStandsWhatWasSkippedAndWhoIsOutstanding()
      throws IOException {
    String chat = ward.create("alice", "Doses", "bob,lab");
    Path scan = Files.writeString(folder.resolve("scan.txt"), "clear");
    ward.as("alice", "send", chat, "5000 units", "--urgent").succeeds();
    ward.as("alice", "send", chat, "2500 units", "--correct=1").succeeds();
    ward.as("alice", "send", chat, "1000 units", "--correct=1", "--file", scan.toString())
        .succeeds();

    assertThat(ward.as("bob", "read", chat, "--last=1").succeeds().err()).contains("URGENT", "#3");
    ward.as("bob", "acknowledge", chat, "3").succeeds();
    ward.as("bob", "send", chat, "no", "--correct=3").exitsWith(Exit.ERROR);
    assertThat(ward.as("bob", "send", chat, "given", "--reply=3").succeeds().err())
        .contains("crossed");
    ward.as("bob", "save", chat, "3", "copy.txt").succeeds();
    ward.as("alice", "export", chat, "ward.txt", "--transcript").succeeds();
    ward.as("alice", "export", chat, "ward.cmex", "--keys").succeeds();
    assertThat(ward.onCluster("audit", "ward.cmex", "--messages").succeeds().out())
        .contains(
            "1  alice (CORRECTED: #3 stands instead): [urgent] 5000 units",
            "2  alice (CORRECTED: #3 stands instead): ",
            "3  alice: ");

    assertThat(folder.resolve("copy.txt")).hasContent("clear");
    for (String shown :
        List.of(
            ward.as("alice", "read", chat).succeeds().out(),
            Files.readString(folder.resolve("ward.txt")))) {
      assertThat(shown.replace("@", ""))
          .containsSubsequence(
              "started this conversation with bob, lab",
              "CORRECTED: #3",
              "5000 units",
              "CORRECTED: #3",
              "2500 units",
              "acknowledged by 1 of 2, not by lab",
              "1000 units",
              "and not #1-2",
              "given");
    }
    List<JsonNode> read = ward.as("lab", "read", chat, "--json", "--from=2").succeeds().lines();
    assertThat(read.getFirst().get("corrected_by").asLong()).isEqualTo(3);
    assertThat(read.get(1).toString())
        .contains("\"kind\":\"correction\",\"body\":\"1000 units\",\"urgent\":true,\"cites\":1")
        .contains("\"name\":\"scan.txt\"", "\"outstanding\":[\"lab\"]");
  }

  @Test
  void whatWasReadOnOneDeviceCountsOnTheOther() {
    String chat = ward.create("alice", "Shared", "bob");
    ward.as("alice", "send", chat, "stop dose").succeeds();
    ward.as("bob", "read", chat).succeeds();

    assertThat(ward.as("tablet", "read", chat, "--last=0").succeeds().out()).isEmpty();
    ward.as("tablet", "send", chat, "stopped", "--strict").succeeds();
  }

  @Test
  void aMessageWhoseKeyComesLateIsGivenAgain() {
    String chat = ward.create("alice", "Late", "bob");
    ward.as("alice", "send", chat, "result A1").succeeds();
    ward.onCluster("enroll", "bob", "--home", ward.home("new").toString()).succeeds();
    ward.as("new", "send", chat, "anybody there?", "--wait=60").succeeds();
    Typed pipe = ward.as("new", "pipe");
    pipe.input(List.of("{\"op\":\"follow\",\"conversation\":\"" + chat + "\",\"from\":0}"));
    await().atMost(Typed.PATIENCE).until(() -> pipe.out().contains("awaiting_key"));

    ward.as("alice", "read", chat, "--follow");

    await().atMost(Typed.PATIENCE).until(() -> pipe.out().contains("result A1"));
    assertThat(pipe.succeeds().lines())
        .filteredOn(it -> it.path("index").asLong() == 1)
        .extracting(it -> it.get("event").asText())
        .containsExactly("message", "unlocked");
  }

  @Test
  void aBadRequestIsAnsweredAndStopsNothing() {
    String chat = ward.create("lab", "Requests", "bob");
    String send = "{\"op\":\"send\",\"conversation\":\"" + chat + "\",";

    List<JsonNode> answers =
        ward.as("lab", "pipe")
            .input(
                List.of(
                    "not json",
                    "null",
                    send + "\"ref\":\"typo\",\"text\":\"a\",\"urgnet\":true}",
                    send + "\"ref\":\"nowhere\",\"text\":\"b\",\"reply\":7}",
                    send + "\"ref\":\"good\",\"text\":\"c\"}"))
            .succeeds()
            .lines();

    assertThat(answers)
        .extracting(it -> it.get("event").asText())
        .containsExactly("error", "error", "error", "error", "outcome");
    assertThat(answers.get(2).get("text").asText()).contains("urgnet");
    assertThat(answers.getLast().get("index").asLong()).isEqualTo(1);
  }

  @Test
  void thePythonBotPostsAndAnswersEverythingOnceHoweverOftenItIsKilled() throws IOException {
    String chat = ward.create("alice", "Results", "lab");
    int count = 60;
    Path results =
        Files.write(
            folder.resolve("results"),
            IntStream.range(0, count)
                .mapToObj(i -> "A%d|Bed %d|K 4.1|normal".formatted(i, i))
                .toList());
    String[] bot = {"python3", LAB_BOT, chat, results.toString(), "position"};
    Typed reader = ward.as("alice", "read", chat, "--follow", "--json");
    Typed asker = ward.as("alice", "send", chat, "-");

    for (int round = 0; round < 3; round++) {
      asker.input(
          IntStream.range(round * 20, round * 20 + 20).mapToObj(i -> "result A" + i).toList());
      int before = round == 0 ? 0 : ofBot(reader, "reply").size();
      Typed running = ward.bot("lab", bot);
      String awaited = round == 0 ? "message" : "reply";
      await().atMost(Typed.PATIENCE).until(() -> ofBot(reader, awaited).size() > before);
      running.kill();
    }
    asker.input(List.of("result LAST")).succeeds();
    ward.bot("lab", bot);
    await().atMost(Typed.PATIENCE).until(() -> reader.out().contains("No result yet for LAST"));

    List<Long> questions =
        reader.lines().stream()
            .filter(it -> it.get("sender").asText().equals("alice"))
            .map(it -> it.get("index").asLong())
            .toList();
    assertThat(ofBot(reader, "reply"))
        .extracting(it -> it.get("cites").asLong())
        .hasSize(count + 1)
        .isEqualTo(questions);
    assertThat(ofBot(reader, "message"))
        .hasSize(count)
        .noneMatch(it -> it.get("crossed").asBoolean());
    assertThat(Ward.texts(ofBot(reader, "message"))).doesNotHaveDuplicates();
  }

  @Test
  void thePythonBotPostsEveryAmendmentHoweverTheFileChanges() throws IOException {
    String chat = ward.create("alice", "Cultures", "lab");
    String negative = "C1|Bed 2|negative|normal\n";
    Path results =
        Files.writeString(
            folder.resolve("cultures"), negative + "C1|Bed 2|POSITIVE|normal\n" + negative);
    String[] bot = {"python3", LAB_BOT, chat, results.toString(), "cultures-position"};
    Typed reader = ward.as("alice", "read", chat, "--follow", "--json");
    Typed running = ward.bot("lab", bot);
    await().atMost(Typed.PATIENCE).until(() -> reader.lines().size() == 3);
    Files.writeString(results, "nonsense\nC1|Bed 2|negative|critical", StandardOpenOption.APPEND);
    await()
        .atMost(Typed.PATIENCE)
        .until(() -> Files.readAllLines(folder.resolve("cultures-position.posted")).size() == 4);
    running.kill();
    Files.writeString(results, negative);
    ward.bot("lab", bot);
    await().atMost(Typed.PATIENCE).until(() -> reader.lines().size() == 5);

    assertThat(running.err()).contains("line 4 of");
    assertThat(Ward.texts(reader.lines()))
        .containsExactly(
            "C1 Bed 2: negative",
            "C1 Bed 2: POSITIVE",
            "C1 Bed 2: negative",
            "[urgent] C1 Bed 2: negative",
            "[urgent] C1 is uncertain: ask the laboratory. Its file has lost \"[critical] C1 Bed 2:"
                + " negative\" and now ends with the earlier \"C1 Bed 2: negative\", but may be half"
                + " written.");
  }

  private static List<JsonNode> ofBot(Typed reader, String kind) {
    return reader.lines().stream()
        .filter(
            it -> it.get("sender").asText().equals("lab") && it.get("kind").asText().equals(kind))
        .toList();
  }
}
