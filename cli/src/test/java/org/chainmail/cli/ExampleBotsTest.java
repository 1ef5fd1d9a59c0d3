package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The Python examples, with the test in the pipe's place, so that it can give rare outcomes. */
class ExampleBotsTest {
  private static final Path EXAMPLES = Path.of("../examples").toAbsolutePath();
  private static final String UNKNOWN = "'outcome':'pending','fate_unknown':true";
  private static final String SAVED = "'outcome':'saved'";
  private static final String HIGH = "A1|Bed 9|K 6.4|critical\n";
  private static final String NORMAL = "A1|Bed 9|K 4.1|\n";
  private static final Charset POLISH = Charset.forName("windows-1250");

  @TempDir Path folder;
  private Typed bot;
  private int taken;

  /** It adds its input to one file, and prints what is added to another. */
  @BeforeEach
  void writeTheLauncher() throws IOException {
    Path launcher = folder.resolve("launcher");
    Files.writeString(launcher, "#!/bin/sh\ntail -n +1 -f events &\ncat >> requests\nkill $!\n");
    Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
  }

  @AfterEach
  void stop() {
    bot.kill();
  }

  @Test
  void aResultOfUnknownFateIsPostedAnewOnlyIfItIsStillUnknownAtTheNextStart() throws IOException {
    Files.writeString(folder.resolve("results"), HIGH);
    startLabBot();
    JsonNode first = next("send");
    answer(first, UNKNOWN);
    await().atMost(Typed.PATIENCE).until(() -> bot.err().contains("result A1"));

    bot.kill();
    startLabBot();
    assertThat(next("send").get("id")).isEqualTo(first.get("id"));
    answer(first, UNKNOWN);
    assertThat(next("send").get("id")).isNotEqualTo(first.get("id"));
  }

  @Test
  void aResultOfUnknownFateIsAskedAboutAndPostedAnewWithoutARestart() throws IOException {
    Files.writeString(folder.resolve("results"), HIGH);
    start(
        "-c",
        "import lab_bot as it; it.RETRY_SECONDS = 0; it.main('ward', 'results', 'position', './launcher')");
    JsonNode first = next("send");
    answer(first, UNKNOWN);

    assertThat(next("send").get("id")).isEqualTo(first.get("id"));
    answer(first, UNKNOWN);
    JsonNode anew = next("send");
    assertThat(anew.get("id")).isNotEqualTo(first.get("id"));

    bot.kill();
    startLabBot();
    JsonNode asked = next("send");
    answer(asked, UNKNOWN);
    assertThat(next("send").get("id")).isEqualTo(anew.get("id"));
  }

  @Test
  void aWriterThatStallsUnseenBeforeAnAmendmentDoesNotBringBackTheResult() throws IOException {
    postAResultAndItsAmendment();

    replaceWithWhatWasWrittenLongAgo(HIGH);
    JsonNode doubt = next("send");
    assertThat(doubt.get("text").asText()).startsWith("A1 is uncertain").contains("6.4", "4.1");
    assertThat(doubt.get("urgent").asBoolean()).isTrue();

    bot.kill();
    startLabBot();
    assertThat(next("send").get("id")).isEqualTo(doubt.get("id"));
    answer(doubt, SAVED);
    Files.writeString(folder.resolve("results"), NORMAL, StandardOpenOption.APPEND);
    assertThat(saveNext()).isEqualTo("A1 Bed 9: K 4.1");
  }

  @Test
  void norDoesOneThatStallsWithinItsFlag() throws IOException {
    postAResultAndItsAmendment();

    replaceWithWhatWasWrittenLongAgo("A1|Bed 9|K 6.4|cri");

    assertThat(saveNext()).startsWith("A1 is uncertain");
  }

  @Test
  void aResultThatComesBackBeforeAnotherOfItsSampleIsPosted() throws IOException {
    String sodium = "A1|Bed 9|Na 140|\n";
    Files.writeString(folder.resolve("results"), HIGH + sodium);
    startLabBot();
    assertThat(List.of(saveNext(), saveNext())).startsWith("A1 Bed 9: K 6.4");
    replaceWithWhatWasWrittenLongAgo(NORMAL + sodium);
    JsonNode unsettled = next("send");
    assertThat(unsettled.get("text").asText()).isEqualTo("A1 Bed 9: K 4.1");

    bot.kill();
    replaceWithWhatWasWrittenLongAgo(HIGH + sodium + "B1|Bed 2|Na 135|\n");
    startLabBot();
    assertThat(next("send").get("id")).isEqualTo(unsettled.get("id"));
    assertThat(saveNext()).isEqualTo("B1 Bed 2: Na 135");
    answer(unsettled, SAVED);

    assertThat(saveNext()).isEqualTo("A1 Bed 9: K 6.4");
  }

  @Test
  void anUnchangedLineAfterAChangedOneIsPostedOnce() throws IOException {
    String sodium = "A1|Bed 9|Na 140|\n";
    Files.writeString(folder.resolve("results"), HIGH + sodium);
    startLabBot();
    assertThat(List.of(saveNext(), saveNext())).endsWith("A1 Bed 9: Na 140");

    replaceWithWhatWasWrittenLongAgo(NORMAL + sodium);
    assertThat(saveNext()).isEqualTo("A1 Bed 9: K 4.1");
    Files.writeString(folder.resolve("results"), "A1|Bed 9|Cl 99|\n", StandardOpenOption.APPEND);

    assertThat(saveNext()).isEqualTo("A1 Bed 9: Cl 99");
  }

  @Test
  void anAmendmentStillComesLastWhenTheLineThatItAmendsIsChanged() throws IOException {
    postAResultAndItsAmendment();

    replaceWithWhatWasWrittenLongAgo("A1|Bed 9|K 6.5|critical\n" + NORMAL);

    assertThat(List.of(saveNext(), saveNext()))
        .containsExactly("A1 Bed 9: K 6.5", "A1 Bed 9: K 4.1");
  }

  @Test
  void aFileThatWasMovedAwayIsReadToItsEnd() throws IOException {
    postAResultAndItsAmendment();

    Path moved = Files.move(folder.resolve("results"), folder.resolve("archived"));
    Files.writeString(moved, "B1|Bed 2|K 6.8|critical\n", StandardOpenOption.APPEND);
    Files.writeString(folder.resolve("results"), "B1|Bed 2|K 4.0|\n");
    assertThat(List.of(saveNext(), saveNext()))
        .containsExactly("B1 Bed 2: K 6.8", "B1 Bed 2: K 4.0");

    Files.writeString(moved, "C1|Bed 3|Na 118|critical\n", StandardOpenOption.APPEND);
    assertThat(saveNext()).isEqualTo("C1 Bed 3: Na 118");
  }

  @Test
  void filesThatWereRotatedWhileTheBotWasDownArePostedInOrder() throws IOException {
    Files.writeString(folder.resolve("results.9"), "A1|Bed 9|from before the bot|\n");
    Files.setLastModifiedTime(folder.resolve("results.9"), FileTime.fromMillis(0));
    Files.writeString(folder.resolve("results"), HIGH);
    startLabBot();
    JsonNode first = next("send");
    bot.kill();

    try (var zipped = new GZIPOutputStream(Files.newOutputStream(folder.resolve("results.2.gz")))) {
      zipped.write((HIGH + "A1|Bed 9|K 5.9|\n").getBytes(UTF_8));
    }
    Files.writeString(folder.resolve("results.1"), "A1|Bed 9|K 5.0|");
    Files.writeString(folder.resolve("results"), NORMAL);
    startLabBot();

    assertThat(next("send").get("id")).isEqualTo(first.get("id"));
    answer(first, SAVED);
    for (String value : List.of("5.9", "5.0", "4.1")) {
      assertThat(saveNext()).isEqualTo("A1 Bed 9: K " + value);
    }
    Files.move(folder.resolve("results.1"), folder.resolve("results.3"));
    Files.writeString(folder.resolve("results"), "A1|Bed 9|K 4.0|\n", StandardOpenOption.APPEND);
    assertThat(saveNext()).isEqualTo("A1 Bed 9: K 4.0");
  }

  @Test
  void resultsAreReadInUnicodeOrInTheEncodingThatIsNamed() throws IOException {
    Files.writeString(folder.resolve("results"), "A1|Łóżko 9|K 4.1|\r\n", POLISH);
    startLabBot();
    await().atMost(Typed.PATIENCE).until(() -> bot.err().contains("line 1"));
    assertThat(bot.err()).contains("--encoding");
    bot.kill();

    startLabBot("--encoding", "cp1250");
    assertThat(saveNext()).isEqualTo("A1 Łóżko 9: K 4.1");
    Files.writeString(folder.resolve("results"), "\uFEFFB1|Łóżko 2|K 4.0|\r\n", UTF_16LE);
    assertThat(saveNext()).isEqualTo("B1 Łóżko 2: K 4.0");
  }

  @Test
  void aFurtherLineWithNoFlagAndNoNewlineIsNotUrgent() throws IOException {
    postAResultAndItsAmendment();

    replaceWithWhatWasWrittenLongAgo(HIGH + NORMAL + "A1|Bed 9|K 6.4|");

    assertThat(next("send").get("urgent").asBoolean()).isFalse();
  }

  @Test
  void anAnswerOfUnknownFateIsGivenAgainUnderANewId() throws IOException {
    Files.writeString(folder.resolve("results"), "");
    startLabBot();
    print(
        "{'event':'message','conversation':'ward','index':4,'hash':'h','body':'result A1','corrected_by':null}");
    JsonNode first = next("send");
    answer(first, UNKNOWN);

    JsonNode second = next("send");
    assertThat(second.get("id")).isNotEqualTo(first.get("id"));
    answer(second, SAVED);
    await()
        .atMost(Typed.PATIENCE)
        .until(() -> Files.readString(folder.resolve("position")).strip().equals("5"));
  }

  @Test
  void aQuestionMayEndWithPunctuation() throws IOException {
    postAResultAndItsAmendment();

    print(
        "{'event':'message','conversation':'ward','index':4,'hash':'h','body':'Result A1?','corrected_by':null}");

    assertThat(saveNext()).isEqualTo("A1 Bed 9: K 4.1");
  }

  @Test
  void aLineThatCameAgainAndWasRotatedAwayWhileTheBotWasDownIsNotDroppedInSilence()
      throws IOException {
    postAResultAndItsAmendment();
    await()
        .atMost(Typed.PATIENCE)
        .until(() -> Files.readAllLines(folder.resolve("position.outcomes")).size() == 2);
    bot.kill();
    Files.setLastModifiedTime(folder.resolve("position.posted"), FileTime.fromMillis(0));
    Files.writeString(folder.resolve("results.1"), HIGH);
    Files.writeString(folder.resolve("results"), "");

    startLabBot();

    assertThat(saveNext()).contains("A1 is uncertain", "K 6.4", "K 4.1");
  }

  @Test
  void aFlagIsShownAndAnAnswerTakesNoPatientFromItsQuestion() throws IOException {
    Files.writeString(folder.resolve("results"), "A1|Bed 9|K 6.4|HH\n");
    startLabBot();
    JsonNode first = next("send");
    assertThat(first.get("text").asText()).isEqualTo("A1 Bed 9: K 6.4 (HH)");
    assertThat(first.get("urgent").asBoolean()).isTrue();
    bot.kill();
    startLabBot();
    assertThat(next("send")).isEqualTo(first);

    print(
        "{'event':'message','conversation':'ward','index':4,'hash':'h','body':'result A1','corrected_by':null}");

    JsonNode answer = next("send");
    assertThat(answer.get("text")).isEqualTo(first.get("text"));
    assertThat(answer.path("feed").asBoolean()).isTrue();
  }

  @Test
  void aFlagThatIsRaisedInPlaceIsPosted() throws IOException {
    Files.writeString(folder.resolve("results"), "A1|Bed 9|K 6.4|H\n");
    startLabBot();
    assertThat(saveNext()).endsWith("(H)");

    replaceWithWhatWasWrittenLongAgo("A1|Bed 9|K 6.4|HH\n");

    assertThat(saveNext()).endsWith("(HH)");
  }

  @Test
  void aResultGoesAgainIfItsConversationHasAnotherPatient() throws IOException {
    Files.writeString(folder.resolve("results"), HIGH);
    startLabBot();
    JsonNode first = next("send");
    String refused = "'outcome':'refused','reason':'patient_changed'";

    answer(first, refused);
    answer(next("send"), refused);

    assertThat(next("send").get("id")).isNotEqualTo(first.get("id"));
  }

  private void postAResultAndItsAmendment() throws IOException {
    Files.writeString(folder.resolve("results"), HIGH + NORMAL);
    startLabBot();
    assertThat(List.of(saveNext(), saveNext()))
        .containsExactly("A1 Bed 9: K 6.4", "A1 Bed 9: K 4.1");
  }

  private void replaceWithWhatWasWrittenLongAgo(String lines) throws IOException {
    Path anew = Files.writeString(folder.resolve("results.new"), lines);
    Files.setLastModifiedTime(anew, FileTime.fromMillis(0));
    Files.move(anew, folder.resolve("results"), StandardCopyOption.ATOMIC_MOVE);
  }

  private String saveNext() throws IOException {
    JsonNode send = next("send");
    answer(send, SAVED);
    return send.get("text").asText();
  }

  private void startLabBot(String... options) throws IOException {
    startExample("lab_bot.py", options, "ward", "results", "position", "./launcher");
  }

  private void startExample(String name, String[] options, String... words) throws IOException {
    String script = EXAMPLES.resolve(name).toString();
    start(ObjectArrays.concat(script, ObjectArrays.concat(options, words, String.class)));
  }

  private void start(String... words) throws IOException {
    for (String name : List.of("requests", "events")) {
      Files.deleteIfExists(folder.resolve(name));
      Files.createFile(folder.resolve(name));
    }
    taken = 0;
    ProcessBuilder command = new ProcessBuilder("python3", "-B").directory(folder.toFile());
    command.command().addAll(List.of(words));
    command.environment().put("PYTHONPATH", EXAMPLES.toString());
    bot = new Typed(command, folder);
  }

  private JsonNode next(String op) throws IOException {
    while (true) {
      String text =
          await()
              .atMost(Typed.PATIENCE)
              .until(
                  () -> Files.readString(folder.resolve("requests")),
                  it -> it.chars().filter(c -> c == '\n').count() > taken);
      JsonNode request = new ObjectMapper().readTree(text.lines().toList().get(taken++));
      if (request.get("op").asText().equals(op)) {
        return request;
      }
    }
  }

  private void answer(JsonNode request, String fields) throws IOException {
    print("{'event':'outcome','ref':%s,%s}".formatted(request.get("ref"), fields));
  }

  private void print(String event) throws IOException {
    Files.writeString(
        folder.resolve("events"), event.replace('\'', '"') + "\n", StandardOpenOption.APPEND);
  }
}
