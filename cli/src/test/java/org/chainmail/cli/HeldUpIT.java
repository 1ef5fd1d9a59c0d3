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
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.connectors.operations.Exit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pipe's request that waits behind a file keeps its place, and what its author knew. */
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
  void anOrderIsNotGivenAPatientWhomAnotherCommandTagsMeanwhile() throws Exception {
    holdUp(request("send", "order", "'text':'give'"));
    ward.as("ada", "tag", chat, "--patient=Zed", "--patient-number=H2").succeeds();

    assertThat(asRead("order").path("patient").asText()).isEqualTo("Ann");
    assertThat(answerTo("slow").path("text").asText()).contains("could not be read in time");
  }

  @Test
  void norOneWhomAColleagueTagsMeanwhile() throws Exception {
    ward.as("ada", "add", chat, "ben", "--admin").succeeds();
    holdUp(
        request("send", "order", "'text':'give'"),
        request("send", "feed", "'text':'give','feed':true"));
    ward.as("ben", "tag", chat, "--patient=Zed", "--patient-number=H2").succeeds();
    ward.read("ada", chat);
    release();

    assertThat(Stream.of("slow", "order", "feed").map(it -> answerTo(it).path("reason").asText()))
        .containsOnly("patient_changed");
  }

  @Test
  void goingOffDutyDoesNotUndoAReturnThatWasMadeMeanwhile() throws Exception {
    holdUp(json("{'op':'on_duty','ref':'on'}"), offDuty("off"));
    answerTo("off"); // It waits for no file.
    ward.as("ada", "duty", "--on").succeeds();
    release();

    assertThat(answerTo("on").path("event").asText()).isEqualTo("duty");
    assertThat(answerTo("off").path("event").asText()).isEqualTo("duty");
    assertThat(ward.as("ada", "duty").succeeds().out()).contains("not off duty");
  }

  @Test
  void aMuteDoesNotUndoAnUnmutingThatWasMadeMeanwhile() throws Exception {
    holdUp(json("{'op':'mute','ref':'mute','conversation':'%s'}", chat));
    assertThat(answerTo("mute").path("event").asText()).isEqualTo("muted");
    ward.as("ada", "mute", chat, "--off").succeeds();
    release();

    assertThat(outcomeOf("slow")).isEqualTo("saved");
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

    assertThat(outcomeOf("stale")).isEqualTo("saved");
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
  void itLandsBeforeItsAuthorsLaterWords() throws Exception {
    Path note = Files.writeString(slowFile.resolveSibling("note.txt"), "a note");
    String file = "'file':'%s'".formatted(note);
    holdUp(
        request("send", "words", "'text':'words'"),
        request("send", "file", "'text':'file'," + file),
        request("send", "feed", "'text':'feed','feed':true"),
        request("send", "both", "'text':'both','feed':true," + file));
    ward.as("ada", "send", chat, "STOP").succeeds();

    assertThat(ward.read("ben", chat))
        .filteredOn(it -> it.has("body"))
        .noneMatch(it -> it.has("overtaken_by"))
        .map(it -> it.get("body").asText())
        .containsExactly("words", "file", "feed", "both", "STOP");
  }

  @Test
  void whatAKilledPipeHadBehindItsFileDoesNotGetAheadOfTheRepeat() throws Exception {
    String first = "'text':'first','id':'%s','file':'%s'".formatted("1a".repeat(16), slowFile);
    List<String> both =
        List.of(
            request("send", "first", first),
            request("send", "second", "'text':'second','id':'%s'".formatted("2b".repeat(16))));
    pipe.input(both);
    await().atMost(Typed.PATIENCE).until(() -> outbox().contains("second"));
    pipe.kill();
    await().atMost(Typed.PATIENCE).until(() -> !outbox().contains("second"));
    Files.delete(slowFile);
    Files.writeString(slowFile, "a chart");
    pipe = ward.as("ada", "pipe").input(both);

    assertThat(asRead("first").get("index").asLong())
        .isLessThan(asRead("second").get("index").asLong());
    assertThat(ward.as("ada", "outbox", chat).succeeds().err()).doesNotContain("NOT SENT");
  }

  @Test
  void whatIsCancelledWhileItWaitsNeverLands() throws Exception {
    holdUp(request("send", "order", "'text':'give'"));
    Typed outbox = ward.as("ada", "outbox", chat, "--cancel").exitsWith(Exit.REFUSED);
    release();

    assertThat(outbox.out()).contains("give").doesNotContainIgnoringCase("pending");
    assertThat(outbox.err()).contains("NOT SENT");
    assertThat(answerTo("order").path("reason").asText()).isEqualTo("cancelled");
    assertThat(answerTo("slow").path("event").asText()).isEqualTo("error");
    assertThat(Ward.texts(ward.read("ben", chat))).isEmpty();
  }

  private String outbox() {
    Typed outbox = ward.as("ada", "outbox", chat, "--wait=1");
    outbox.exitStatus();
    return outbox.out();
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
    JsonNode later =
        ward.as("ada", "send", chat, "1000", "--correct=" + one, "--json").succeeds().line();

    assertThat(Stream.of("stale", "first", "second").map(this::outcomeOf)).containsOnly("saved");
    assertThat(ward.read("ben", chat))
        .filteredOn(it -> Set.of(one, two).contains(it.path("index").asLong()))
        .map(it -> it.path("corrected_by").asLong())
        .containsExactly(later.get("index").asLong(), answerTo("second").get("index").asLong());
  }

  @Test
  void aFileHoldsUpNoOtherConversation() throws Exception {
    String elsewhere = ward.create("ada", "Bed 5", "ben");
    holdUp(
        json(
            "{'op':'send','ref':'order','conversation':'%s','text':'give','strict':true}",
            elsewhere));
    assertThat(outcomeOf("order")).isEqualTo("saved");
    ward.as("ada", "send", elsewhere, "STOP").succeeds();
    release();

    assertThat(outcomeOf("slow")).isEqualTo("saved");
    assertThat(Ward.texts(ward.read("ben", elsewhere))).containsExactly("give", "STOP");
  }

  @Test
  void aChangeOfMembersUndoesNoLaterOne() throws Exception {
    ward.as("ada", "add", chat, "ben", "--admin").succeeds();
    ward.as("ada", "add", chat, "cy").succeeds();
    ward.read("ben", chat);
    holdUp(
        request("members", "promote", "'add':['cy'],'admin':true"),
        request("members", "seat", "'add':['dan']"),
        request("members", "unseat", "'remove':['eve']"));
    ward.as("ben", "remove", chat, "cy").succeeds();
    ward.as("ben", "add", chat, "dan", "eve").succeeds();
    ward.as("ben", "remove", chat, "dan").succeeds();
    release();

    assertThat(Stream.of("promote", "seat", "unseat"))
        .allSatisfy(
            it -> assertThat(answerTo(it).path("reason").asText()).isEqualTo("changed_since"));
    assertThat(members()).containsExactlyInAnyOrder("ada", "ben", "eve");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ada", "ben"})
  void aRemovalIsSavedAndTheAdditionBesideItUndoesNoLaterRemoval(String remover) throws Exception {
    ward.as("ada", "add", chat, "cy", "dan").succeeds();
    ward.as("ada", "add", chat, "ben", "--admin").succeeds();
    holdUp(request("members", "swap", "'remove':['cy'],'add':['dan']"));
    ward.as(remover, "remove", chat, "dan").succeeds();
    release();

    assertThat(outcomeOf("swap")).isEqualTo("saved");
    assertThat(members()).containsExactlyInAnyOrder("ada", "ben");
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
    holdUpIn(theirs, json(send, "informed", field, name));
    release();
    assertThat(asRead("informed", reader).path("crossed").asBoolean()).isFalse();

    holdUpIn(theirs, json(send, "order", field, name));
    warn(reader, theirs);
    release();
    assertThat(asRead("order", reader).path("crossed").asBoolean()).isTrue();
  }

  @Test
  void itCrossesAChatThatItsDeviceHadYetToHearOf() throws Exception {
    pipe.succeeds();
    ward.as("eve", "pipe")
        .input(List.of(json("{'op':'send','user':'ada','text':'allergic'}")))
        .succeeds();
    pipe = ward.as("ada", "pipe");
    pipe.input(List.of(json("{'op':'send','ref':'order','user':'eve','text':'give'}")));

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

    assertThat(answerTo("stale").path("reason").asText()).isEqualTo("changed_since");
  }

  @Test
  void anEarlierTeamCallIsNotTakenForLaterWords() throws Exception {
    ward.onCluster("authority", "role", "Cardio", "--people=ben").succeeds();
    holdUp(
        json("{'op':'team_call','ref':'call','roles':['Cardio'],'text':'give'}"),
        json("{'op':'send','ref':'stop','role':'Cardio','text':'STOP'}"));
    release();

    assertThat(asRead("stop").has("overtaken_by")).isFalse();
    assertThat(Ward.texts(ward.read("ben", answerTo("stop").get("conversation").asText())))
        .containsExactly("[urgent] give", "STOP");
  }

  @Test
  void aTeamCallLandsBeforeItsAuthorsLaterWords() throws Exception {
    ward.onCluster("authority", "role", "Renal", "--people=ben").succeeds();
    JsonNode hello = ward.as("ada", "send", "Renal", "hello", "--json").succeeds().line();
    String call = hello.get("conversation").asText();
    holdUpIn(call, json("{'op':'team_call','ref':'call','roles':['Renal'],'text':'give'}"));
    ward.as("ada", "send", call, "STOP").succeeds();

    assertThat(Ward.texts(ward.read("ben", call)))
        .containsExactly("hello", "[urgent] give", "STOP");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOrderIsNotGivenThePatientWhomAFailedTagOfARoleWasToReplace(boolean usedId) {
    String role = usedId ? "Liver" : "Lungs";
    ward.onCluster("authority", "role", role, "--people=ben").succeeds();
    String id = "'id':'%s'".formatted((usedId ? "3c" : "4d").repeat(16));
    String form = "{'op':'%s','ref':'%s','role':'" + role + "',%s}";
    pipe.input(
        List.of(
            json(form, "send", "hello", "'text':'hello'," + id),
            json(form, "tag", "ann", "'patient':'Ann','patient_number':'H1'")));
    assertThat(outcomeOf("ann")).isEqualTo("saved");
    String bob = usedId ? "'patient_number':'H2'," + id : "'patient_number':''";
    pipe.input(
        List.of(
            json(form, "tag", "bob", "'patient':'Bob'," + bob),
            json(form, "send", "order", "'text':'give'")));
    assertThat(answerTo("bob").path("event").asText()).isEqualTo("error");
    pipe.input(List.of(json(form, "send", "late", "'text':'give'")));

    assertThat(Stream.of("order", "late").map(it -> answerTo(it).path("reason").asText()))
        .containsOnly("patient_changed");
  }

  @Test
  void aTagReplacesOneThatWasMadeWhileItsDeviceWasOff() {
    ward.as("ada", "add", chat, "ben", "--admin").succeeds();
    pipe.succeeds();
    ward.as("ben", "tag", chat, "--patient=Zed", "--patient-number=H2").succeeds();
    pipe = ward.as("ada", "pipe");
    pipe.input(List.of(request("tag", "bob", "'patient':'Bob','patient_number':'H3'")));

    assertThat(outcomeOf("bob")).isEqualTo("saved");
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
    holdUpIn(chat, requests);
  }

  private void holdUpIn(String conversation, String... requests) throws InterruptedException {
    String slow =
        json(
            "{'op':'send','ref':'slow','conversation':'%s','text':'chart','file':'%s'}",
            conversation, slowFile.toString());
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
