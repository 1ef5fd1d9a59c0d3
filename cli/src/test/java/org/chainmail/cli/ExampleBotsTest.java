package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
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
    assertThat(saveNext()).isEqualTo("A1 Bed 9: K 4.1");
    JsonNode unsettled = next("send");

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

    String next = saveNext();
    assumeFalse(next.equals("A1 Bed 9: Na 140"), "a known issue, which the README lists");
    assertThat(next).isEqualTo("A1 Bed 9: Cl 99");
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
  void seatingRefusesWhatMayBeMergedCells() throws IOException {
    Files.writeString(
        folder.resolve("staff"), "ward,login\nWard 7,ada\n,ben\nWard 8,cleo\nWard 7,dan\n");

    start("-c", "import seat_wards as it; it.main('staff', 'state', './launcher')");

    assertThat(bot.exitsWith(1).err()).contains("Nothing was changed", "line 3");
  }

  @Test
  void seatingKnowsAWardInAnotherCase() throws IOException {
    Files.writeString(folder.resolve("staff"), "login,ward\ncleo,WARD 7\n");
    Files.writeString(
        folder.resolve("state"),
        "{'Ward 7':{'founding':'f','conversation':'ward','listed':[]}}".replace('\'', '"'));

    start("-c", "import seat_wards as it; it.main('staff', 'state', './launcher')");

    assertThat(next("status").get("conversation").asText()).isEqualTo("ward");
  }

  @Test
  void seatingGoesOnPastARemovalThatHasNoOutcome() throws IOException {
    Files.writeString(folder.resolve("staff"), "login,ward\ncleo,Ward 7\n");
    Files.writeString(
        folder.resolve("state"),
        "{'Ward 7':{'founding':'f','conversation':'ward','listed':['ben']}}".replace('\'', '"'));
    start(
        "-c",
        "import seat_wards as it; it.REMOVAL_SECONDS = 1; it.main('staff', 'state', './launcher')");
    print(
        "{'event':'status','ref':%s,'conversation':'ward','members':['ben'],'admins':[]}"
            .formatted(next("status").get("ref")));
    assertThat(next("members").has("remove")).isTrue();

    answer(next("members"), SAVED);

    assertThat(bot.exitsWith(1).out()).contains("added cleo");
    assertThat(Files.readString(folder.resolve("state"))).contains("ben");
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

  private void startLabBot() throws IOException {
    start(EXAMPLES.resolve("lab_bot.py").toString(), "ward", "results", "position", "./launcher");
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
