package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pipe's request that waits behind a file counts as of when it came. */
@Tag("release")
class HeldUpIT extends SharedWard {
  private Path slowFile;
  private String chat;
  private Typed pipe;

  @BeforeAll
  static void enroll() {
    ward.enroll("ada", "ben");
  }

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    slowFile = folder.resolve("chart");
    assertThat(new ProcessBuilder("mkfifo", slowFile.toString()).start().waitFor()).isZero();
    chat = ward.create("ada", "Bed 4", "ben");
    pipe = ward.as("ada", "pipe");
    pipe.input(List.of(request("tag", "tag", "'patient':'Ann','patient_number':'H1'")));
    assertThat(outcomeOf("tag")).isEqualTo("saved");
  }

  @AfterEach
  void takeEveryoneOffline() {
    ward.killCommands();
  }

  @Test
  void anOrderIsNotGivenAPatientWhoWasTaggedMeanwhile() throws Exception {
    holdUp(request("send", "order", "'text':'give'"));
    ward.as("ada", "tag", chat, "--patient=Zed", "--patient-number=H2").succeeds();
    release();

    assertThat(answerTo("order").path("reason").asText()).isEqualTo("patient_changed");
  }

  @Test
  void aTagDoesNotOverwriteOneThatWasMadeMeanwhile() throws Exception {
    holdUp(request("tag", "stale", "'patient':'Bob','patient_number':'H3'"));
    ward.as("ada", "tag", chat, "--patient=Zed", "--patient-number=H2").succeeds();
    release();

    assertThat(answerTo("stale").toString()).contains("Nothing was done");
    long index =
        ward.as("ada", "send", chat, "give", "--json")
            .succeeds()
            .lines()
            .getFirst()
            .get("index")
            .asLong();
    assertThat(ward.read("ben", chat))
        .filteredOn(it -> it.path("index").asLong() == index)
        .singleElement()
        .satisfies(it -> assertThat(it.path("text").asText()).contains("Zed"));
  }

  @Test
  void twoTagsThatWaitTogetherAreBothSaved() throws Exception {
    holdUp(
        request("tag", "first", "'patient':'Bob','patient_number':'H3'"),
        request("tag", "second", "'patient':'Zed','patient_number':'H2'"));
    release();

    assertThat(Stream.of("first", "second").map(this::outcomeOf)).containsOnly("saved");
  }

  @Test
  void itIsGivenOneWhomAnEarlierRequestTags() throws Exception {
    holdUp(
        request("tag", "again", "'patient':'Zed','patient_number':'H2'"),
        request("send", "order", "'text':'give'"));
    release();

    assertThat(asRead("order").path("text").asText()).contains("Zed");
  }

  @Test
  void itIsMarkedIfItLandsAfterItsAuthorsLaterWords() throws Exception {
    Path note = Files.writeString(slowFile.resolveSibling("note.txt"), "a note");
    String file = "'text':'give','file':'%s'".formatted(note);
    holdUp(
        request("send", "words", "'text':'give'"),
        request("send", "file", file),
        request("send", "feed", "'text':'give','feed':true"),
        request("send", "both", file + ",'feed':true"));
    long stop =
        ward.as("ada", "send", chat, "STOP", "--json")
            .succeeds()
            .lines()
            .getFirst()
            .get("index")
            .asLong();
    pipe.input(List.of(request("send", "after", "'text':'and note it'")));
    release();

    assertThat(Stream.of("words", "file", "feed", "both"))
        .allSatisfy(it -> assertThat(asRead(it).path("overtaken_by").asLong()).isEqualTo(stop));
    assertThat(asRead("after").has("overtaken_by")).isFalse();
  }

  @Test
  void itCrossesWhatItsUserReadMeanwhile() throws Exception {
    holdUp(request("send", "order", "'text':'give'"));
    ward.as("ben", "send", chat, "allergic").succeeds();
    ward.as("ada", "read", chat).succeeds();
    release();

    assertThat(asRead("order").path("crossed").asBoolean()).isTrue();
  }

  @Test
  void aWithdrawalKeepsItsPlaceAmongTheVersions() throws Exception {
    pipe.input(
        List.of(request("send", "one", "'text':'5000'"), request("send", "two", "'text':'50'")));
    long one = answerTo("one").get("index").asLong();
    long two = answerTo("two").get("index").asLong();
    holdUp(
        request("withdraw", "stale", "'index':" + one),
        request("withdraw", "first", "'index':" + two),
        request("send", "second", "'text':'5','correct':" + two));
    ward.as("ada", "send", chat, "1000", "--correct=" + one).succeeds();
    release();

    assertThat(answerTo("stale").path("reason").asText()).isEqualTo("corrected_since");
    assertThat(Stream.of("first", "second").map(this::outcomeOf)).containsOnly("saved");
  }

  /** The pause makes what follows later by more than dates can differ by chance. */
  private void holdUp(String... requests) throws InterruptedException {
    String slow = request("send", "slow", "'text':'chart','file':'%s'".formatted(slowFile));
    pipe.input(Stream.concat(Stream.of(slow), Stream.of(requests)).toList());
    Thread.sleep(3000);
  }

  private void release() throws Exception {
    Files.writeString(slowFile, "a chart");
  }

  private JsonNode asRead(String ref) {
    assertThat(outcomeOf(ref)).isEqualTo("saved");
    long index = answerTo(ref).get("index").asLong();
    return ward.read("ben", chat).stream()
        .filter(it -> it.path("index").asLong() == index)
        .findAny()
        .orElseThrow();
  }

  private String outcomeOf(String ref) {
    return answerTo(ref).path("outcome").asText();
  }

  private JsonNode answerTo(String ref) {
    return await()
        .atMost(Typed.PATIENCE)
        .until(
            () -> pipe.lines().stream().filter(it -> it.path("ref").asText().equals(ref)).toList(),
            answers -> !answers.isEmpty())
        .getFirst();
  }

  private String request(String op, String ref, String fields) {
    return "{'op':'%s','ref':'%s','conversation':'%s',%s}"
        .formatted(op, ref, chat, fields)
        .replace('\'', '"');
  }
}
