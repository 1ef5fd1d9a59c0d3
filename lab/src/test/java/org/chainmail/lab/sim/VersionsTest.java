package org.chainmail.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.client.content.Patient;
import org.chainmail.client.content.ReadMark;
import org.chainmail.client.content.Sight;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.evidence.Audit;
import org.chainmail.protocol.evidence.Extent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message has one line of versions, and one reading spans all the parts of a conversation. */
class VersionsTest extends RestorableWard {
  private static final Patient ADA = new Patient("Ada Osei", "123");

  VersionsTest() {
    super(1);
  }

  @Test
  void aCorrectionKeepsTheFileUrgencyAndQuotationOfTheVersionThatStood() {
    post(nurse, Content.of("which chart?"));
    Citation question = Citation.of(Citation.Kind.REPLY, held(doctor, "which chart?"));
    post(doctor, Content.of("this one").citing(question).with(file("wrong")));
    Message first = held(doctor, "this one");
    post(doctor, Content.of("no, this").with(file("right")).asUrgent().correcting(first));
    post(doctor, Content.of("no, this one").correcting(first));

    assertThat(held(nurse, "no, this one").text())
        .contains("[urgent] [corrects #2] [replies to #1] [file right, 1 bytes] no, this one");
  }

  @Test
  void aReplyInAnUntaggedWardIsAboutThePatientOfItsQuestion() {
    post(nurse, Content.of("insulin?").about(ADA));

    post(
        doctor,
        Content.of("10 units").citing(Citation.of(Citation.Kind.REPLY, held(doctor, "insulin?"))));

    assertThat(held(nurse, "10 units").content().flatMap(Content::patient)).contains(ADA);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsRefusedIfThatWasChangedUnseen(boolean offline) {
    post(nurse, Content.of("insulin?").about(ADA));
    Message question = held(doctor, "insulin?");
    if (offline) {
      doctor.run(DeviceCore::suspend);
    }
    post(nurse, Content.of("insulin?").about(new Patient("Bo Lind", "456")).correcting(question));

    post(
        doctor,
        ward,
        Content.of("10 units").citing(Citation.of(Citation.Kind.REPLY, question)),
        PATIENT.withSeen(question.index()));
    doctor.run(DeviceCore::resume);
    settle();

    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.CORRECTED_SINCE));
  }

  @Test
  void itGoesByTheLastVersionThatWasRead() {
    Patient bo = new Patient("Bo Lind", "456");
    post(nurse, Content.of("insulin?").about(ADA));
    Message question = held(doctor, "insulin?");
    post(nurse, Content.of("for Bo").about(bo).correcting(question));
    post(nurse, Content.of("for Bo, now").correcting(question));

    post(
        doctor,
        ward,
        Content.of("10 units").citing(Citation.of(Citation.Kind.REPLY, question)),
        PATIENT.withSeen(question.index() + 1));

    assertThat(held(nurse, "10 units").content().flatMap(Content::patient)).contains(bo);
  }

  @Test
  void theLongestTextGoesThoughItLeavesNoRoomToNameThePatient() {
    sister.run(it -> it.conversation(ward).tag(Optional.of(ADA), it.newSendId(), SendWatcher.NONE));
    settle();

    send(doctor, "x".repeat(Limits.TEXT_BYTES));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionHasTheFileOfItsBoxThoughThatIsStillUploading(boolean cancelsTheOther)
      throws IOException {
    post(doctor, Content.of("10 mg"));
    long first = held(doctor, "10 mg").index();
    SimulatedPage page = new SimulatedPage(doctor);
    String at = "conversations/" + ward + "/";
    Map<String, ?> scan = Map.of("key", "scan", "name", "scan", "type", "", "size", 10);

    for (List<?> files : List.of(List.of(scan), List.of())) {
      JsonNode box = page.get(at + "latest?index=" + first);
      Map<String, ?> cites =
          Map.of("kind", "correction", "index", first, "after", box.get("after"));
      page.post(
          at + "send",
          Map.of("text", files.size() + 1 + " mg", "files", files, "cites", cites, "seen", first));
    }
    if (cancelsTheOther) {
      JsonNode other = page.get(at + "latest?index=" + first).get("after").get(0);
      page.post(at + "cancel", Map.of("send", other));
    }
    page.post("file-piece?key=scan&offset=0", new byte[10]);
    settle();

    assertThat(held(nurse))
        .filteredOn(it -> it.index() > first)
        .as("versions without the file that their box showed")
        .allMatch(it -> it.content().flatMap(Content::file).isPresent())
        .map(RestorableWard::words)
        .isEqualTo(cancelsTheOther ? List.of("1 mg") : List.of("2 mg", "1 mg"));
  }

  @Test
  void theLastWrittenStandsThoughAnEarlierOneLandsAfterIt() {
    SimulatedDevice phone = enrol("doctor");
    post(doctor, Content.of("10 mg").with(file("wrong")));
    Attachment right = file("right");
    Message first = held(phone, "10 mg");
    phone.run(DeviceCore::suspend);
    post(phone, Content.of("5 mg").with(right).asUrgent().correcting(first));
    post(doctor, Content.of("2 mg").correcting(first));
    phone.run(DeviceCore::resume);
    settle();

    Message late = held(nurse, "5 mg");
    Annotations said = from(late, nurse);
    assertThat(said.successorOf(late).flatMap(Message::text))
        .contains("[urgent] [corrects #1] [file right, 1 bytes] 2 mg");
    assertThat(from(first, nurse).owedBy(nurse.user()))
        .map(it -> words(it))
        .containsExactly("2 mg");
  }

  @Test
  void wordsThatLandAfterTheirAuthorsLaterOnesFromAnotherDeviceAreMarked() {
    SimulatedDevice phone = enrol("doctor");
    post(phone, Content.of("good morning"));
    phone.run(DeviceCore::suspend);
    post(phone, Content.of("give X"));
    post(phone, Content.of("and Y"));
    post(doctor, Content.of("give nothing"));
    phone.run(DeviceCore::resume);
    settle();
    post(phone, Content.of("as I said"));

    assertThat(held(nurse))
        .map(it -> it.overtakenBy().orElse(-1))
        .containsExactly(-1L, -1L, 2L, 2L, -1L);
    Optional<Message> alone = now(nurse, it -> it.conversation(ward).history().messageAt(4));
    assertThat(alone.orElseThrow().overtakenBy()).hasValue(2);
  }

  @Test
  void theyAreMarkedThoughTheyAlsoCrossSomeoneElses() {
    SimulatedDevice phone = enrol("doctor");
    post(phone, Content.of("good morning"));
    phone.run(DeviceCore::suspend);
    post(phone, Content.of("give X"));
    post(doctor, Content.of("ignore that"));
    post(sister, Content.of("lunch?"));
    phone.run(DeviceCore::resume);
    settle();

    Message late = held(nurse, "give X");
    assertThat(late.crossed()).isTrue();
    assertThat(late.overtakenBy()).hasValue(held(nurse, "ignore that").index());
    Optional<Message> alone =
        now(nurse, it -> it.conversation(ward).history().messageAt(late.index()));
    assertThat(alone.orElseThrow().overtakenBy()).isEqualTo(late.overtakenBy());
  }

  @Test
  void aCorrectionThatWouldKeepAnErasedFileIsRefused() {
    post(doctor, Content.of("care plna").with(file("plan")));
    Message first = held(doctor, "care plna");
    change(sister, new Control.Erase(first.index() + 1));

    Payload correction = Content.of("care plan").correcting(first).toPayload();
    Throwable refusal =
        now(
            doctor,
            it ->
                catchThrowable(
                    () -> it.conversation(ward).send(correction, PATIENT, SendWatcher.NONE)));

    assertThat(refusal).hasMessageContaining("attach the file again");
    post(doctor, Content.of("care plan").with(file("plan")).correcting(first));
    assertThat(outcomes).hasSize(2).hasOnlyElementsOfType(Outcome.Saved.class);
  }

  @Test
  void aCorrectionWhoseFileWasErasedWhileItWaitedHoldsUpNothingElse() {
    post(doctor, Content.of("10 mg").with(file("chart")));
    Message first = held(doctor, "10 mg");
    doctor.run(DeviceCore::suspend);
    change(sister, new Control.Erase(first.index() + 1));
    outcomes.clear();
    post(doctor, Content.of("before"));
    post(doctor, Content.of("5 mg").correcting(first));
    post(doctor, Content.of("stop dose").asUrgent());

    doctor.run(DeviceCore::resume);
    settle();

    assertThat(outcomes).hasSize(3).contains(new Outcome.Refused(Refusal.FILE_GONE));
    assertThat(held(nurse)).map(RestorableWard::words).endsWith("before", "stop dose");
  }

  @Test
  void oneVersionStandsOnADeviceThatLacksThoseBetween() {
    branchAfterALongTime(Content::correcting);
    SimulatedDevice tablet = joiner();

    Message withdrawn = held(tablet, "20 mg");
    assertThat(from(withdrawn, tablet).successorOf(withdrawn).map(it -> words(it)))
        .contains("2 mg");
  }

  @Test
  void aDeviceThatCannotJoinCorrectionsOfAnEarlierReleaseSaysSo() {
    branchAfterALongTime((next, old) -> next.citing(Citation.of(Citation.Kind.CORRECTION, old)));
    SimulatedDevice tablet = joiner();

    Message withdrawn = held(tablet, "20 mg");
    Message standing = held(tablet, "2 mg");
    assertThat(from(withdrawn, tablet).mayBeCorrected(withdrawn)).isTrue();
    assertThat(from(withdrawn, tablet).mayBeCorrected(standing)).isFalse();
    messagesOn(tablet);
    assertThat(from(withdrawn, tablet).successorOf(withdrawn)).contains(standing);
  }

  private void branchAfterALongTime(BiFunction<Content, Message, Content> correcting) {
    post(doctor, Content.of("10 mg"));
    Message first = held(doctor, "10 mg");
    post(doctor, correcting.apply(Content.of("5 mg"), first));
    Message second = held(doctor, "5 mg");
    fill();
    post(doctor, correcting.apply(Content.of("20 mg"), first));
    post(doctor, correcting.apply(Content.of("2 mg"), second));
  }

  @Test
  void versionsOnEverySideOfTwoRestoresAreOneLine() throws IOException {
    post(doctor, Content.of("10 mg"));
    Message first = held(doctor, "10 mg");
    post(doctor, Content.of("5 mg").correcting(first));
    restoreAndGoOn();
    restoreAndGoOn();
    post(doctor, Content.of("2 mg").correcting(first));

    Message last = held(nurse, "2 mg");
    assertThat(partsOn(nurse)).hasSize(3);
    assertThat(last.text()).contains("[corrects #1] 2 mg");
    assertThat(List.of(first, held(nurse, "5 mg")))
        .allSatisfy(old -> assertThat(from(old, nurse).successorOf(old)).contains(last));
    byte[] extract = whole(nurse, it -> it.conversation(ward).extract(0, Long.MAX_VALUE));
    Audit audit = new Audit(site.authority().trust(), _ -> false);
    assertThat(audit.check(new ByteArrayInputStream(extract), (_, _, _) -> {}))
        .isInstanceOfSatisfying(
            Audit.SoundExtract.class,
            sound ->
                assertThat(sound.extent().correctedLater())
                    .containsExactly(
                        new Extent.Correction(1, last.index(), Optional.of(last.conversation())),
                        new Extent.Correction(2, last.index(), Optional.of(last.conversation()))));
  }

  @Test
  void aNewDeviceShowsNoOldMessageAsStandingBeforeItHasAllOfALongSuccessor() {
    post(doctor, Content.of("10 mg"));
    Message first = held(doctor, "10 mg");
    restoreAndGoOn();
    post(doctor, Content.of("5 mg").correcting(first));
    fill();
    SimulatedDevice tablet = joiner();
    tablet.run(DeviceCore::suspend);

    assertThat(from(first, tablet).mayBeCorrected(first)).isTrue();
    tablet.run(DeviceCore::resume);
    settle();
    assertThat(
            new String(
                whole(tablet, it -> it.conversation(ward).history().transcript(Long::toString)),
                UTF_8))
        .contains("CORRECTED: #2 of part " + partsOn(tablet).getLast() + " stands instead");
  }

  @Test
  void aCorrectionIsErasedOnlyAfterWhatItReplacedInAnEarlierPart() {
    post(doctor, Content.of("5000 units"));
    Message first = held(doctor, "5000 units");
    restoreAndGoOn();
    post(doctor, Content.of("1000 units").correcting(first));
    Message second = held(sister, "1000 units");

    assertThat(erasureThrough(second)).isEqualTo(new Outcome.Refused(Refusal.ERASES_TOO_MUCH));
    assertThat(erasureThrough(first)).isInstanceOf(Outcome.Saved.class);
    assertThat(erasureThrough(second)).isInstanceOf(Outcome.Saved.class);
  }

  private Outcome erasureThrough(Message last) {
    SendId order = now(sister, DeviceCore::newSendId);
    sister.run(
        it ->
            it.conversation(last.conversation())
                .change(new Control.Erase(last.index() + 1), order, SendWatcher.NONE));
    settle();
    return now(sister, it -> it.outcome(order).orElseThrow());
  }

  @Test
  void aReplyIsRefusedIfItsAuthorSkippedTheChangeOfItsQuestionsPatient() {
    post(nurse, Content.of("insulin?").about(ADA));
    Message question = held(doctor, "insulin?");
    post(nurse, Content.of("for Bo").about(new Patient("Bo Lind", "456")).correcting(question));
    post(nurse, Content.of("the lifts are out"));
    long change = question.index() + 1;

    post(
        doctor,
        ward,
        Content.of("10 units").citing(Citation.of(Citation.Kind.REPLY, question)),
        PATIENT.withSeen(change + 1).withSkipped(Spans.of(change, change)));

    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.CORRECTED_SINCE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesItGoIfSheMayHaveMissedThatBeforeARestore(boolean missed) {
    post(nurse, Content.of("insulin?").about(ADA));
    Message question = held(doctor, "insulin?");
    post(nurse, Content.of("for Bo").about(new Patient("Bo Lind", "456")).correcting(question));
    restoreAndGoOn();

    post(
        doctor,
        partsOn(doctor).getLast(),
        Content.of("10 units").citing(Citation.of(Citation.Kind.REPLY, question)),
        PATIENT.withMissedBeforeRestore(missed));

    if (missed) {
      assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.CORRECTED_SINCE));
    } else {
      assertThat(held(nurse, "10 units").text().orElseThrow()).contains("Bo Lind");
    }
  }

  @Test
  void norIfWhatSheSawCountsInAPartBeforeTheChange() {
    post(nurse, Content.of("insulin?").about(ADA));
    Message question = held(doctor, "insulin?");
    restoreAndGoOn();
    post(nurse, Content.of("for Bo").about(new Patient("Bo Lind", "456")).correcting(question));

    post(
        doctor,
        ward,
        Content.of("10 units").citing(Citation.of(Citation.Kind.REPLY, question)),
        PATIENT.withSeen(question.index()));

    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.CORRECTED_SINCE));
  }

  @Test
  void theTitleThatAnAuthorKnowsIsNotMovedByARestoreOrAMessageThatNamesNobody() {
    tag(ADA);
    post(nurse, Content.of("insulin?"));
    Spans throughQuestion = Spans.of(0, held(doctor, "insulin?").index());
    tag(new Patient("Bo Lind", "456"));
    restoreAndGoOn();
    ConversationId next = partsOn(doctor).getLast();
    post(nurse, next, Content.of("the lifts are out"), PATIENT.asFeed());
    Map<ConversationId, Spans> given =
        Map.of(
            ward, throughQuestion, next, Spans.of(held(doctor, "the lifts are out").index(), 100));

    assertThat(titleKnownFrom(given)).contains("Ada Osei");
    post(nurse, next, Content.of("fluids?").about(new Patient("Bo Lind", "456")), PATIENT);
    assertThat(titleKnownFrom(given)).contains("Bo Lind");
  }

  @Test
  void aProgramThatDeclaresWhatItSawIsNotGivenAPatientWhomNoMessageNamed() {
    tag(ADA);
    post(nurse, Content.of("insulin?"));
    tag(new Patient("Bo Lind", "456"));
    post(nurse, ward, Content.of("the lifts are out"), PATIENT.asFeed());
    long last = held(doctor, "the lifts are out").index();

    post(doctor, ward, Content.of("10 units"), PATIENT.withSeen(last));

    assertThat(outcomes.getLast())
        .as("the order of a program that was given only messages")
        .isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"missed", "missed nothing", "told since"})
  void norOneWhomOnlyAMessageThatItMayHaveMissedBeforeARestoreNamed(String how) {
    Patient bo = new Patient("Bo Lind", "456");
    tag(ADA);
    post(nurse, Content.of("insulin?"));
    tag(bo);
    post(nurse, Content.of("admitted").about(bo));
    restoreAndGoOn();
    ConversationId next = partsOn(doctor).getLast();
    if (how.equals("told since")) {
      post(nurse, next, Content.of("fluids?").about(bo), PATIENT);
    }

    post(
        doctor,
        next,
        Content.of("10 units"),
        PATIENT
            .withSeen(how.equals("told since") ? held(doctor, "fluids?").index() : 0)
            .withMissedBeforeRestore(!how.equals("missed nothing")));

    if (how.equals("missed")) {
      assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
    } else {
      assertThat(held(nurse, "10 units").content().flatMap(Content::patient)).contains(bo);
    }
  }

  @Test
  void aCorrectionThatWaitedDoesNotReplaceOneThatWasWrittenAMomentAfterIt() {
    post(doctor, Content.of("5000 units"));
    Message order = held(doctor, "5000 units");
    long began = world.millis();
    world.runFor(Duration.ofMillis(200));
    post(doctor, Content.of("1000 units").correcting(order));

    post(
        doctor,
        ward,
        Content.of("2000 units").with(file("chart")).correcting(order),
        PATIENT.withSeen(order.index()).withAge(Duration.ofMillis(world.millis() - began)));

    assertThat(outcomes.getLast())
        .as("the correction that was written first")
        .isEqualTo(new Outcome.Refused(Refusal.CORRECTED_SINCE));
  }

  @Test
  void anOrderIsNotGivenAnotherPatientThanTheOneWhomItsAuthorTaggedAgain() {
    Optional<Patient> zed = Optional.of(new Patient("Zed", "9"));
    tag(ADA);
    post(nurse, Content.of("admitted"));
    long seen = held(doctor, "admitted").index();
    tag(zed.orElseThrow());
    doctor.run(it -> it.conversation(ward).tag(zed, it.newSendId(), SendWatcher.NONE));
    settle();
    tag(ADA);

    post(doctor, ward, Content.of("10 units"), PATIENT.withSeen(seen));

    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
    assertThat(titleKnownFrom(Map.of())).contains("Zed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatLandsAfterLaterWordsOfItsOwnDeviceIsMarked(boolean waited) {
    post(doctor, Content.of("admitted"));
    long seen = held(doctor, "admitted").index();
    post(doctor, Content.of("STOP insulin"));

    post(
        doctor,
        ward,
        Content.of("10 units").with(file("chart")),
        PATIENT.withSeen(seen).withAge(Duration.ofMinutes(waited ? 5 : 0)));

    assertThat(held(nurse, "10 units").overtakenBy())
        .isEqualTo(waited ? OptionalLong.of(seen + 1) : OptionalLong.empty());
  }

  @Test
  void soAreWordsThatWaitedWithNoFile() {
    assertMarkedAfterAStop(Content.of("10 units"), false);
  }

  @Test
  void soIsAFeedsFile() {
    assertMarkedAfterAStop(Content.of("10 units").with(file("chart")), true);
  }

  private void assertMarkedAfterAStop(Content late, boolean isAFeeds) {
    post(doctor, Content.of("admitted"));
    long seen = held(doctor, "admitted").index();
    post(doctor, Content.of("STOP insulin"));
    SendOptions options = isAFeeds ? PATIENT.asFeed() : PATIENT.withSeen(seen);

    post(doctor, ward, late, options.withAge(Duration.ofMinutes(5)));

    assertThat(held(nurse, "10 units").overtakenBy())
        .as("what overtook the words")
        .hasValue(seen + 1);
  }

  private void tag(Patient patient) {
    sister.run(
        it -> it.conversation(ward).tag(Optional.of(patient), it.newSendId(), SendWatcher.NONE));
    settle();
  }

  private String titleKnownFrom(Map<ConversationId, Spans> given) {
    return now(doctor, it -> it.conversation(ward).history().titleKnownFrom(Map.of(), given))
        .orElseThrow();
  }

  @Test
  void whatIsUnreadFromBeforeRestoresIsCrossed() {
    post(doctor, Content.of("stop dose"));
    restoreAndGoOn();
    restoreAndGoOn();
    List<ConversationId> parts = partsOn(nurse);
    parts.subList(1, 3).forEach(this::readAll);

    post(nurse, parts.getLast(), Content.of("strict"), sight().declareIn(PATIENT.withStrict(true)));
    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.POSITION_TAKEN));
    post(nurse, parts.getLast(), Content.of("give dose"), sight().declareIn(PATIENT));
    assertThat(held(doctor, "give dose").crossed()).isTrue();

    readAll(ward);
    post(nurse, parts.getLast(), Content.of("stopped"), sight().declareIn(PATIENT));
    assertThat(held(doctor, "stopped").crossed()).isFalse();
  }

  private void readAll(ConversationId part) {
    now(nurse, it -> reading(it, part).saw(Spans.of(0, 100)));
  }

  private Sight sight() {
    ConversationId newest = partsOn(nurse).getLast();
    return now(nurse, it -> reading(it, newest).sight(ReadMark.NONE, Long.MAX_VALUE));
  }

  private SimulatedDevice joiner() {
    SimulatedDevice tablet = enrol("nurse");
    settle();
    settle();
    ConversationId newest = partsOn(tablet).getLast();
    assertThat(tablet.view(newest).orElseThrow().origin().oldest()).isPositive();
    return tablet;
  }

  private Attachment file(String name) {
    OutgoingFile file = new OutgoingFile(name, "text/plain", new byte[1]);
    return await(doctor, (it, result) -> it.conversation(ward).chunks().upload(file, result));
  }
}
