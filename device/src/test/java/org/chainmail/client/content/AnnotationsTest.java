package org.chainmail.client.content;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import com.google.common.primitives.Longs;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.client.Arrival;
import org.chainmail.client.Letter;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.device.TestAuthority;
import org.chainmail.device.content.RecentMessages;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnnotationsTest {
  private static final TestAuthority AUTHORITY = new TestAuthority();
  private static final Patient JANE = new Patient("Jane Doe", "4711");
  private static final long NOW = 100 * RecentMessages.SHIFT.toMillis();
  private static final long LAST_WEEK = NOW - 14 * RecentMessages.SHIFT.toMillis();

  private final Map<Long, Message> chain = new HashMap<>();
  private final Map<UserId, Access.Member> members = new HashMap<>();
  private final Annotations annotations = fresh();
  private boolean disowning;

  @Test
  void oneVersionStandsHoweverCorrectionsChainAndBranchAndInWhateverOrderTheyAreRead() {
    Message order = message(1, "doctor", Content.of("5000 units"));
    Message second = message(2, "doctor", correcting(order, "2500 units"));
    Message third = message(3, "doctor", correcting(second, "2000 units"));
    Message last = message(4, "doctor", correcting(order, "1000 units"));
    Message forged = message(5, "porter", correcting(last, "9000 units"));

    for (List<Message> read : Collections2.permutations(List.of(second, third, last, forged))) {
      Annotations all = fresh();
      read.forEach(all::add);
      assertThat(List.of(order, second, third))
          .allSatisfy(old -> assertThat(all.successorOf(old)).contains(last));
      assertThat(all.successorOf(last)).isEmpty();
      assertThat(all.predecessorOf(last)).contains(third);
    }
  }

  @Test
  void onlyItsAuthorsSoundDeviceMarksAReportAndNoneIsStruckOut() {
    ReportLabel first = new ReportLabel(ReportLabel.Status.FINAL, "2027-01-08 09:10");
    ReportLabel second = new ReportLabel(ReportLabel.Status.CORRECTED, "2027-01-08 10:40");
    Message old =
        add(
            1,
            "lab",
            Content.of("K: 6.4")
                .listing(List.of(new OtherReport(first, second, false, Optional.empty()))));
    Content next =
        Content.of("K: 4.1")
            .listing(
                List.of(
                    new OtherReport(
                        second, first, false, Optional.of(OtherReport.Posted.of(old)))));
    add(2, "porter", next);
    disowning = true;
    add(3, "lab", next);
    disowning = false;
    assertThat(Caveats.of(old, annotations, _ -> ""))
        .containsExactly(
            "The laboratory sent a CORRECTED report at 2027-01-08 10:40. It is not in this conversation");

    Message corrected = add(4, "lab", next);

    assertThat(Caveats.of(old, annotations, _ -> ""))
        .containsExactly("The laboratory sent a CORRECTED report at 2027-01-08 10:40: see #4");
    assertThat(Caveats.of(corrected, annotations, _ -> ""))
        .containsExactly("The laboratory sent a FINAL report earlier, at 2027-01-08 09:10: see #1");
    assertThat(annotations.successorOf(old)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "FINAL, 2027-01-08 09:10, CORRECTED, 2027-01-08 10:40, false",
    "PRELIMINARY, 2027-01-07 23:10, FINAL, 2027-01-08 10:40, false",
    "FINAL, 2027-01-08 10:41, FINAL, 2027-01-08 10:40, true",
    "FINAL, 2027-01-08 10:40, FINAL, 2027-01-08 10:40, true",
    "FINAL, 2027-01-08 09:10, PRELIMINARY, 2027-01-08 10:40, true",
    "CORRECTED, 2027-01-08 09:10, FINAL, 2027-01-08 10:40, true",
    "CANCELLED, 2027-01-08 09:10, FINAL, 2027-01-08 10:40, true",
    "FINAL, 2027-01-08 10:10 +0000, FINAL, 2027-01-08 10:40 +0100, true",
    "FINAL, 2027-10-31 01:10, FINAL, 2027-10-31 01:50, true",
    "FINAL, 2027-10-31 01:10 +0000, FINAL, 2027-10-31 01:50 +0000, false",
    "FINAL, 2027-10-31 03:50, FINAL, 2027-10-31 04:00, false",
    "FINAL, 2027-10-30 23:50, FINAL, 2027-10-31 00:10, false",
    "FINAL, 2027-01-08, FINAL, 2027-01-08 10:40, true",
    "FINAL, '', FINAL, 2027-01-08 10:40, true"
  })
  void aMarkWarnsUnlessTheOtherReportIsPlainlyTheEarlier(
      ReportLabel.Status others, String then, ReportLabel.Status own, String now, boolean warns) {
    var mark =
        new OtherReport(
            new ReportLabel(own, now), new ReportLabel(others, then), false, Optional.empty());

    assertThat(mark.warns()).isEqualTo(warns);
  }

  /** The clocks went back, or the laboratory's was put right, or a report was held up. */
  @ParameterizedTest
  @CsvSource({"01:50, 01:10", "01:10, 01:50", "10:50, 10:10"})
  void neitherReportIsCalledEarlierIfTimesAndArrivalLeaveDoubt(String first, String second) {
    ReportLabel one = new ReportLabel(ReportLabel.Status.FINAL, "2027-10-31 " + first);
    ReportLabel two = new ReportLabel(ReportLabel.Status.FINAL, "2027-10-31 " + second);
    Message old = add(1, "lab", Content.of("K: 4.1"));
    var listed = new OtherReport(two, one, false, Optional.of(OtherReport.Posted.of(old)));
    Message next = add(2, "lab", Content.of("K: 6.9").listing(List.of(listed)));

    for (Message report : List.of(old, next)) {
      List<OtherReport> marks = annotations.otherReportsOf(report);
      assertThat(marks)
          .singleElement()
          .matches(it -> it.warns() && !it.words().contains("earlier"));
      assertThat(Content.of("in an extract").listing(marks).otherReports()).isEqualTo(marks);
    }
  }

  @Test
  void noTimeThatComesTwiceInAnyZoneIsDatedBeforeAnotherThatDoes() {
    Instant from = Instant.parse("2027-06-01T00:00:00Z");
    List<ZoneOffsetTransition> setBacks =
        ZoneId.getAvailableZoneIds().stream()
            .map(zone -> ZoneId.of(zone).getRules())
            .flatMap(
                rules ->
                    Stream.iterate(
                            rules.nextTransition(from),
                            Objects::nonNull,
                            it -> rules.nextTransition(it.getInstant()))
                        .limit(2))
            .filter(ZoneOffsetTransition::isOverlap)
            .toList();

    assertThat(setBacks)
        .isNotEmpty()
        .noneMatch(
            it ->
                finalAt(it.getDateTimeAfter())
                    .isDatedBefore(finalAt(it.getDateTimeBefore().minusMinutes(1))));
  }

  private static ReportLabel finalAt(LocalDateTime time) {
    return new ReportLabel(ReportLabel.Status.FINAL, time.toString().replace('T', ' '));
  }

  @Test
  void aListOfReportsThatDoesNotParseMarksItsMessageAsIncomplete() {
    Message odd =
        add(1, "lab", Content.of("K: 4.1").with(Extension.of("reports", new byte[3]).asCritical()));

    assertThat(Caution.allOf(odd, annotations)).containsExactly(Caution.Plain.INCOMPLETE);
  }

  @Test
  void whateverItsAuthorPostsThatCannotBeReadMayCorrectAnOrder() {
    Message order = message(1, "doctor", Content.of("10 mg"));
    byte[] correction = Content.of("5 mg").correcting(order).toPayload().bytes();
    byte[] longer = Arrays.copyOf(correction, correction.length + 1);

    assertThat(putsInDoubt(order, Optional.of(new Payload("post/2", longer)))).isTrue();
    assertThat(putsInDoubt(order, Optional.of(new Payload("post/x", correction)))).isTrue();
    assertThat(putsInDoubt(order, Optional.empty())).isTrue();
    assertThat(putsInDoubt(order, Optional.of(new Payload("vitals", correction)))).isFalse();
  }

  @Test
  void aCorrectionOfTheLargestSizeStillKeepsAFileThatItDidNotKnowOf() {
    Message order = add(1, "doctor", Content.of("10 mg"));
    Encoder label = new Encoder().name("chart.pdf").name("").u32(1).raw(new byte[32]);
    Attachment chart =
        Decoder.whole(label.hashes(List.of(Hash.ZERO)).toBytes(), "file", Attachment::read);
    add(2, "doctor", Content.of("5 mg").with(chart).correcting(order));
    int room = Limits.TEXT_BYTES - Content.of("").correcting(order).toPayload().bytes().length;
    Message last = add(3, "doctor", Content.of("x".repeat(room)).correcting(order));

    assertThat(annotations.completed(last).content().flatMap(Content::file).map(Attachment::name))
        .contains("chart.pdf");
  }

  @Test
  void noVersionKeepsAPatientFromBeforeAWithdrawal() {
    Message order = add(1, "doctor", Content.of("10 mg").about(JANE));
    Message withdrawal = add(2, "doctor", Content.withdrawing(order));
    Message unaware = add(3, "doctor", Content.of("5 mg").correcting(order));
    Message tagged = add(4, "doctor", Content.of("2 mg").about(JANE).correcting(order));

    assertThat(annotations.completed(unaware).content().flatMap(Content::patient)).isEmpty();
    assertThat(withdrawal.content().flatMap(Content::patient)).isEmpty();
    assertThat(annotations.completed(tagged).content().flatMap(Content::patient)).contains(JANE);
  }

  @Test
  void anExcerptOfAnyLengthNamesItsPatientOnce() {
    for (int chars = 1; chars < 700; chars++) {
      Message note = message(1, "doctor", Content.of("x".repeat(chars)).about(JANE));
      assertThat(Excerpt.of(note)).startsWith(JANE.label()).containsOnlyOnce("4711");
    }
  }

  private boolean putsInDoubt(Message order, Optional<Payload> payload) {
    Annotations reader = fresh();
    reader.add(
        new Message(
            order.conversation(),
            2,
            Hash.ZERO,
            order.sender(),
            payload.isPresent() ? Message.Legibility.READABLE : Message.Legibility.UNREADABLE,
            payload.map(it -> new Letter(SendId.random(), NOW, 1, it)),
            false,
            false,
            false,
            false,
            Optional.empty()));
    return reader.mayBeCorrected(order);
  }

  @Test
  void anUrgentMessageIsAwaitedUntilEveryoneHasAcknowledgedThatVeryMessage() {
    admit(0, "doctor", "ann", "ben");
    Message urgent = add(1, "doctor", Content.of("bed 4").asUrgent());
    add(2, "doctor", Content.acknowledging(urgent));
    add(3, "ben", Content.of("").citing(new Citation(Citation.Kind.ACKNOWLEDGEMENT, 1, Hash.ZERO)));
    Message anns = add(4, "ann", Content.acknowledging(urgent));
    add(5, "ann", Content.acknowledging(urgent));

    assertThat(annotations.acknowledgementsOf(urgent))
        .isEqualTo(new Acknowledgements(List.of(anns), List.of(new UserId("ben")), List.of()));
    assertThat(annotations.awaitedBy(urgent.author())).containsExactly(urgent);
    assertThat(annotations.owedBy(new UserId("ann"))).isEmpty();
    assertThat(annotations.owedBy(new UserId("ben"))).containsExactly(urgent);

    add(6, "ben", Content.acknowledging(urgent));
    assertThat(annotations.awaitedBy(urgent.author())).isEmpty();
  }

  @Test
  void aNewMemberOwesWhatWasUnansweredWhenTheyCameAndNobodyOwesWhatWasCorrected() {
    admit(0, "doctor", "ann");
    Message answered = add(1, "doctor", Content.of("bed 1").asUrgent());
    add(2, "ann", Content.acknowledging(answered));
    Message open = add(3, "doctor", Content.of("bed 2").asUrgent());
    Message withdrawn = add(4, "doctor", Content.of("bed 3").asUrgent());
    add(5, "doctor", correcting(withdrawn, "never mind"));
    admit(6, "cleo");
    add(7, "ann", Content.acknowledging(open));

    assertThat(annotations.owedBy(new UserId("cleo"))).containsExactly(open);
    assertThat(annotations.acknowledgementsOf(withdrawn).outstanding()).isEmpty();
  }

  @Test
  void aSilentMembersLeavingExcusesNobodyWhoCameWhileTheyWereAwaited() {
    admit(0, "doctor", "ben", "cleo");
    Message urgent = add(1, "doctor", Content.of("bed 4").asUrgent());
    Message bens = add(2, "ben", Content.acknowledging(urgent));
    admit(3, "eve");
    change(4, users(), users("cleo"), users("cleo"));
    remove(5, "cleo");
    admit(6, "fay");
    assertThat(annotations.acknowledgementsOf(urgent))
        .isEqualTo(new Acknowledgements(List.of(bens), users("eve", "fay"), users("cleo")));
    assertThat(annotations.awaitedBy(urgent.author())).containsExactly(urgent);

    add(7, "eve", Content.acknowledging(urgent));
    add(8, "fay", Content.acknowledging(urgent));
    assertThat(annotations.awaitedBy(urgent.author())).isEmpty();
    assertThat(Caveats.of(urgent, annotations, Long::toString))
        .containsExactly("acknowledged by 3 of 4, not by cleo (no longer a member)");
  }

  @Test
  void whoeverTakesASilentMembersPlaceOwesTheAnswer() {
    admit(0, "doctor", "ben", "cleo");
    Message urgent = add(1, "doctor", Content.of("bed 4").asUrgent());
    add(2, "ben", Content.acknowledging(urgent));
    change(3, users("cleo"), users("eve"), users());
    assertThat(annotations.owedBy(new UserId("eve"))).containsExactly(urgent);
  }

  @Test
  void comingAndGoingNeverReopensWhatEveryoneHadAcknowledged() {
    admit(0, "doctor", "ben");
    Message urgent = add(1, "doctor", Content.of("bed 4").asUrgent());
    Message bens = add(2, "ben", Content.acknowledging(urgent));
    admit(3, "dan");
    admit(4, "eve");
    remove(5, "dan");
    remove(6, "ben");
    assertThat(annotations.acknowledgementsOf(urgent))
        .isEqualTo(new Acknowledgements(List.of(bens), users(), users()));
  }

  @Test
  void aDisownedMessageSaysSoAndNeitherCorrectsNorAcknowledgesNorAlarms() {
    admit(0, "doctor", "ann");
    Message order = add(1, "doctor", Content.of("5 mg").asUrgent());
    disowning = true;
    Message forged = add(2, "doctor", correcting(order, "50 mg").asUrgent());
    add(3, "ann", Content.acknowledging(order));

    assertThat(annotations.successorOf(order)).isEmpty();
    assertThat(annotations.owedBy(new UserId("ann"))).containsExactly(order);
    assertThat(forged.text()).contains("[" + Message.DISOWNED + "] [replies to #1] 50 mg");
  }

  @Test
  void noOneSendersClockMakesAMessageOld() {
    RecentMessages roll = new RecentMessages(new UserId("me"));
    roll.add(message(1, "slow", Content.of("a"), LAST_WEEK));
    roll.add(message(2, "slow", Content.of("b"), LAST_WEEK));
    assertThat(roll.oldThrough(NOW)).isEqualTo(-1);

    roll.add(message(3, "ann", Content.of("c"), LAST_WEEK));
    assertThat(roll.oldThrough(NOW)).isEqualTo(2);

    roll.add(message(4, "fast", Content.of("d"), 2 * NOW));
    assertThat(roll.oldThrough(NOW + RecentMessages.SHIFT.toMillis() + 1)).isEqualTo(4);
  }

  @Test
  void anAnswerToACorrectedCallIsNotCountedAsEveryonesAnswer() {
    admit(0, "doctor", "ann", "ben", "cleo");
    Message call = add(1, "doctor", Content.of("5000 units").asUrgent());
    add(2, "ben", Content.acknowledging(call));
    add(3, "doctor", correcting(call, "1000 units"));

    assertThat(Caveats.of(call, annotations, Long::toString))
        .containsExactly("CORRECTED: #3 stands instead", "acknowledged by ben");
  }

  private Annotations fresh() {
    return new Annotations(index -> Optional.ofNullable(chain.get(index)));
  }

  private void admit(long index, String... users) {
    change(index, users(), users(users), users());
  }

  private void remove(long index, String user) {
    change(index, users(user), users(), users());
  }

  private void change(long index, List<UserId> removed, List<UserId> seated, List<UserId> staying) {
    removed.forEach(members::remove);
    seated.forEach(user -> members.putIfAbsent(user, new Access.Member(false, index)));
    annotations.add(
        new MembershipChange(
            new ConversationId(0, Hash.ZERO),
            index,
            Hash.ZERO,
            deviceOf("doctor"),
            removed,
            seated.stream().map(user -> new Control.Seat(user, false)).toList(),
            staying,
            MembershipChange.Cause.CHOSEN,
            ""));
    annotations.update(members, -1);
  }

  private static List<UserId> users(String... names) {
    return Stream.of(names).map(UserId::new).toList();
  }

  private static Certificate deviceOf(String user) {
    return AUTHORITY.certify(
        new Certificate.Claims(Role.DEVICE, new UserId(user), user, new byte[32], new byte[32]));
  }

  private static Content correcting(Message original, String text) {
    return Content.of(text).citing(Citation.of(Citation.Kind.CORRECTION, original));
  }

  private Message add(long index, String author, Content content) {
    Message message = message(index, author, content);
    annotations.add(message);
    return message;
  }

  private Message message(long index, String author, Content content) {
    return message(index, author, content, NOW);
  }

  private Message message(long index, String author, Content content, long writtenAtMillis) {

    Message message =
        new Message(
            new ConversationId(0, Hash.ZERO),
            index,
            Hash.digest(Longs.toByteArray(index)),
            deviceOf(author),
            Message.Legibility.READABLE,
            Optional.of(
                new Letter(SendId.random(), writtenAtMillis, index - 1, content.toPayload())),
            false,
            false,
            false,
            disowning,
            Optional.of(new Arrival(NOW, false)).filter(it -> !it.bearsOut(writtenAtMillis)));
    chain.put(index, message);
    return message;
  }
}
