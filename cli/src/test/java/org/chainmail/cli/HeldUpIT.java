package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Strings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pipe's request that waits behind a file counts as of when it came. */
@Tag("release")
class HeldUpIT extends SharedWard {
  private Path slowFile;
  private String chat;
  private Typed pipe;

  @BeforeAll
  static void enroll() {
    ward.enroll("ada", "ben", "cy", "dan", "eve");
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
  void goingOffDutyDoesNotUndoAReturnThatWasMadeMeanwhile() throws Exception {
    holdUp(json("{'op':'on_duty','ref':'on'}"), offDuty("off"));
    ward.as("ada", "duty", "--on").succeeds();
    release();

    assertThat(answerTo("on").path("event").asText()).isEqualTo("duty");
    assertThat(answerTo("off").toString()).contains("Nothing was done");
    assertThat(ward.as("ada", "duty").succeeds().out()).contains("not off duty");
  }

  @Test
  void aMuteDoesNotUndoAnUnmutingThatWasMadeMeanwhile() throws Exception {
    holdUp(json("{'op':'mute','ref':'mute','conversation':'%s'}", chat));
    ward.as("ada", "mute", chat, "--off").succeeds();
    release();

    assertThat(answerTo("mute").toString()).contains("Nothing was done");
    assertThat(ward.as("ada", "mute", "--json").succeeds().out()).doesNotContain(chat);
  }

  @Test
  void changesOfDutyThatWaitedFollowEarlierOnesAndEachOther() throws Exception {
    ward.as("ada", "duty", "--on").succeeds();
    holdUp(offDuty("first"), offDuty("second"), json("{'op':'on_duty','ref':'on'}"));
    release();

    for (String ref : List.of("first", "second", "on")) {
      assertThat(answerTo(ref).path("event").asText()).isEqualTo("duty");
    }
  }

  private static String offDuty(String ref) {
    String until = LocalDate.now(ZoneOffset.UTC).plusDays(3) + " 08:00";
    return json("{'op':'off_duty','ref':'%s','until':'%s'}", ref, until);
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

  @Test
  void aStrictSendIsRefusedAfterItsAuthorsLaterWords() throws Exception {
    String elsewhere = ward.create("ada", "Bed 5", "ben");
    String quiet = ward.create("ada", "Bed 6", "ben");
    String order = "{'op':'send','ref':'%s','conversation':'%s','text':'give','strict':true}";
    holdUp(json(order, "stopped", elsewhere), json(order, "alone", quiet));
    ward.as("ada", "send", elsewhere, "STOP").succeeds();
    release();

    assertThat(answerTo("stopped").path("reason").asText()).isEqualTo("position_taken");
    assertThat(outcomeOf("alone")).isEqualTo("saved");
    assertThat(Ward.texts(ward.read("ben", elsewhere))).containsExactly("STOP");
  }

  @Test
  void aChangeOfMembersUndoesNoLaterOne() throws Exception {
    ward.as("ada", "add", chat, "ben", "--admin").succeeds();
    ward.as("ada", "add", chat, "cy").succeeds();
    holdUp(
        request("members", "promote", "'add':['cy'],'admin':true"),
        request("members", "seat", "'add':['dan']"),
        request("members", "unseat", "'remove':['eve']"));
    ward.as("ada", "remove", chat, "cy").succeeds();
    ward.read("ben", chat);
    ward.as("ben", "add", chat, "dan", "eve").succeeds();
    ward.as("ben", "remove", chat, "dan").succeeds();
    release();

    assertThat(Stream.of("promote", "seat", "unseat"))
        .allSatisfy(it -> assertThat(answerTo(it).toString()).contains("Nothing was done"));
    assertThat(members()).containsExactlyInAnyOrder("ada", "ben", "eve");
  }

  @Test
  void aRemovalIsNotRefusedForTheAdditionBesideIt() throws Exception {
    ward.as("ada", "add", chat, "cy", "dan").succeeds();
    holdUp(request("members", "swap", "'remove':['cy'],'add':['dan']"));
    ward.as("ada", "remove", chat, "dan").succeeds();
    release();

    assertThat(outcomeOf("swap")).isEqualTo("saved");
    assertThat(members()).doesNotContain("cy");
  }

  @Test
  void changesThatWaitTogetherAreAllSaved() throws Exception {
    holdUp(
        request("members", "in", "'add':['cy','dan']"),
        request("members", "out", "'remove':['cy']"),
        request("members", "back", "'add':['cy']"));
    ward.as("ada", "add", chat, "dan", "eve").succeeds();
    release();

    assertThat(Stream.of("in", "out", "back").map(this::outcomeOf)).containsOnly("saved");
    assertThat(members()).containsExactlyInAnyOrder("ada", "ben", "cy", "dan", "eve");
  }

  @Test
  void aChangeUndoesOneThatWasMadeWhileItsDeviceWasOff() throws Exception {
    ward.as("ada", "add", chat, "ben", "cy", "--admin").succeeds();
    pipe.succeeds();
    ward.read("ben", chat);
    ward.as("ben", "remove", chat, "cy").succeeds();
    pipe = ward.as("ada", "pipe");
    holdUp(request("members", "back", "'add':['cy']"));
    release();

    assertThat(outcomeOf("back")).isEqualTo("saved");
  }

  @ParameterizedTest
  @CsvSource({"user,cy,cy", "role,Airway,dan"})
  void itCrossesThatHoweverItIsAddressed(String field, String name, String reader)
      throws Exception {
    ward.onCluster("authority", "role", "Airway", "--people=dan").succeeds();
    String send = "{'op':'send','ref':'%s','%s':'%s','text':'give'}";
    pipe.input(List.of(json(send, "first", field, name)));
    String theirs = answerTo("first").get("conversation").asText();
    warn(reader, theirs);
    holdUp(json(send, "informed", field, name));
    release();
    assertThat(asRead("informed", reader).path("crossed").asBoolean()).isFalse();

    holdUp(json(send, "order", field, name));
    warn(reader, theirs);
    release();
    assertThat(asRead("order", reader).path("crossed").asBoolean()).isTrue();
  }

  @Test
  void itCrossesAChatThatBeganMeanwhile() throws Exception {
    holdUp(json("{'op':'send','ref':'order','user':'eve','text':'give'}"));
    Typed eve =
        ward.as("eve", "pipe").input(List.of(json("{'op':'send','user':'ada','text':'allergic'}")));
    ward.read("ada", eve.succeeds().line().get("conversation").asText());
    release();

    assertThat(asRead("order", "eve").path("crossed").asBoolean()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"'patient':'Bob','patient_number':''", "'patient':'Bob','number':'H3'"})
  void anOrderIsNotGivenThePatientWhomAFailedTagWasToReplace(String fields) {
    pipe.input(List.of(request("tag", "bad", fields), request("send", "order", "'text':'give'")));
    assertThat(answerTo("bad").path("event").asText()).isEqualTo("error");
    pipe.input(
        List.of(
            request("send", "late", "'text':'give'"),
            request("send", "feed", "'text':'give','feed':true"),
            request("send", "named", "'text':'give','patient':'Ann','patient_number':'H1'"),
            request("tag", "good", "'patient':'Bob','patient_number':'H3'"),
            request("send", "again", "'text':'give'")));

    assertThat(Stream.of("order", "late", "feed").map(it -> answerTo(it).path("reason").asText()))
        .containsOnly("patient_changed");
    assertThat(outcomeOf("named")).isEqualTo("saved");
    assertThat(asRead("again").path("patient").asText()).isEqualTo("Bob");
  }

  @Test
  void aPatientWhomItsTagReplacedCanComeBack() {
    pipe.input(List.of(request("tag", "bob", "'patient':'Bob','patient_number':'H3'")));
    assertThat(outcomeOf("bob")).isEqualTo("saved");
    ward.as("ada", "tag", chat, "--patient=Ann", "--patient-number=H1").succeeds();
    pipe.input(List.of(request("send", "order", "'text':'give'")));

    assertThat(asRead("order").path("patient").asText()).isEqualTo("Ann");
  }

  @Test
  void aTagDoesNotOverwriteOneThatAColleagueMadeMeanwhile() throws Exception {
    ward.as("ada", "add", chat, "ben", "--admin").succeeds();
    holdUp(request("tag", "stale", "'patient':'Bob','patient_number':'H3'"));
    ward.read("ben", chat);
    ward.as("ben", "tag", chat, "--patient=Zed", "--patient-number=H2").succeeds();
    release();

    assertThat(answerTo("stale").toString()).contains("Nothing was done");
  }

  @Test
  void anEarlierTeamCallIsNotTakenForLaterWords() throws Exception {
    ward.onCluster("authority", "role", "Cardio", "--people=ben").succeeds();
    holdUp(
        json("{'op':'team_call','ref':'call','roles':['Cardio'],'text':'give'}"),
        json("{'op':'send','ref':'stop','role':'Cardio','text':'STOP'}"));
    release();

    assertThat(asRead("stop").has("overtaken_by")).isFalse();
  }

  @Test
  void aTeamCallIsMarkedIfItLandsAfterItsAuthorsLaterWords() throws Exception {
    ward.onCluster("authority", "role", "Renal", "--people=ben").succeeds();
    JsonNode hello = ward.as("ada", "send", "Renal", "hello", "--json").succeeds().line();
    String call = hello.get("conversation").asText();
    holdUp(json("{'op':'team_call','ref':'call','roles':['Renal'],'text':'give'}"));
    JsonNode stop = ward.as("ada", "send", call, "STOP", "--json").succeeds().line();
    release();

    await()
        .atMost(Typed.PATIENCE)
        .until(
            () ->
                pipe.lines().stream()
                    .anyMatch(it -> it.path("event").asText().equals("team_called")));
    assertThat(ward.read("ben", call))
        .filteredOn(it -> it.path("body").asText().equals("give"))
        .singleElement()
        .satisfies(
            it ->
                assertThat(it.path("overtaken_by").asLong()).isEqualTo(stop.get("index").asLong()));
  }

  private static void warn(String author, String conversation) {
    ward.read(author, conversation);
    ward.as(author, "send", conversation, "allergic").succeeds();
    assertThat(Ward.texts(ward.read("ada", conversation))).endsWith("allergic");
  }

  private List<String> members() {
    pipe.input(List.of(json("{'op':'status','ref':'status','conversation':'%s'}", chat)));
    return answerTo("status").get("members").valueStream().map(JsonNode::asText).toList();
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
    return asRead(ref, "ben");
  }

  private JsonNode asRead(String ref, String reader) {
    assertThat(outcomeOf(ref)).isEqualTo("saved");
    long index = answerTo(ref).get("index").asLong();
    return ward.read(reader, answerTo(ref).get("conversation").asText()).stream()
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
    return json("{'op':'%s','ref':'%s','conversation':'%s',%s}", op, ref, chat, fields);
  }

  private static String json(String form, String... values) {
    return Strings.lenientFormat(form, (Object[]) values).replace('\'', '"');
  }
}
