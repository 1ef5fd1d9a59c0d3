package org.chainmail.relay.contention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.relay.contention.SimulatedWard.quantileMs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.chainmail.protocol.Limits;
import org.chainmail.relay.contention.SimulatedWard.Habits;
import org.chainmail.relay.contention.SimulatedWard.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times here are simulated. */
class ContentionTest {
  private static final Map<Double, List<Member>> UNDISTURBED = new HashMap<>();

  @Test
  void everyRacerIsSavedExactlyOnce() {
    var ward = new SimulatedWard(1);
    List<Member> racers = ward.members.subList(0, 100);
    racers.forEach(Member::send);
    ward.runFor(30);
    assertThat(racers).allSatisfy(racer -> assertThat(racer.waitsMs).hasSize(1));
    assertThat(ward.state().head().index()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(doubles = {2, 20, 150})
  void aRaceTakesTwoRoundTripsAndTwoSignatures(double roundTripMs) {
    var ward = new SimulatedWard(2);
    List<Member> racers = ward.members.subList(0, 300);
    racers.forEach(racer -> racer.habits = new Habits(roundTripMs, 0, true));
    racers.forEach(Member::send);
    ward.runFor(1);
    assertThat(ward.state().head().index()).isEqualTo(300);
    assertThat(quantileMs(racers, 1)).isLessThan(2 * roundTripMs + 20);
    assertThat(racers).allSatisfy(racer -> assertThat(racer.signatures).isBetween(1, 2));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.2, 0.5, 1, 3})
  void aCrowdThatQueuesForItsOffersIsNotSentThroughTheQueueAgain(double millisEach) {
    var ward = new SimulatedWard(2);
    ward.narrowPath(millisEach);
    List<Member> racers = ward.members.subList(0, 300);
    racers.forEach(Member::send);
    ward.runFor(20);
    assertThat(ward.state().head().index()).isEqualTo(300);
    assertThat(quantileMs(racers, 1)).isLessThan(1.2 * 300 * millisEach + 60);
  }

  /** The ward's devices have no timer, so one whose repeat got no answer would never be saved. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 10, 15, 20, 25, 30, 35, 40, 50})
  void racersThatChangeConnectionAreOfferedTheirPlacesAgain(int afterMs) {
    var ward = new SimulatedWard(afterMs);
    List<Member> racers = ward.members.subList(0, 300);
    racers.forEach(Member::send);
    ward.runFor(afterMs / 1e3);
    IntStream.range(0, 50).forEach(i -> racers.get(6 * i).changeConnection());
    ward.runFor(1);
    assertThat(ward.state().head().index()).isEqualTo(300);
    assertThat(quantileMs(racers, 1)).isLessThan(150);
  }

  @Test
  void aLoneSendIsSignedOnce() {
    var ward = new SimulatedWard(3);
    ward.members.get(7).send();
    ward.runFor(0.035);
    assertThat(ward.members.get(7).waitsMs).hasSize(1);
    assertThat(ward.members.get(7).signatures).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void stalledAndVanishedRacersDoNotHoldUpTheRest(long seed) {
    var ward = new SimulatedWard(seed);
    List<Member> racers = ward.members.subList(0, 300);
    for (int i = 0; i < racers.size(); i++) {
      racers.get(i).habits = new Habits(20, 0.01, i % 50 != 0);
    }
    racers.forEach(Member::send);
    ward.runFor(1);
    assertThat(racers).filteredOn(r -> r.habits.signsOffers()).allMatch(r -> r.waitsMs.size() == 1);
  }

  @Test
  void aPlanAsksForTicksUntilItHasLetGoOfAVanishedSlowDevicesRun() {
    var ward = new SimulatedWard(4);
    ward.chatter(ward.members.subList(1, 400), 500, 1);
    ward.runFor(0.1);
    Member distant = ward.members.getFirst();
    distant.habits = new Habits(300, 0, true);
    distant.send();
    ward.runFor(0.5);
    distant.habits = new Habits(300, 0, false);
    ward.runFor(0.1);
    assertThat(ward.isIdle()).isFalse();
    ward.runFor(2);
    assertThat(ward.isIdle()).isTrue();
    assertThat(distant.waitsMs).isEmpty();
  }

  @Test
  void aDeviceThatIsFurtherThanItThinksDoesNotChaseItsOwnOffers() {
    var ward = new SimulatedWard(4);
    ward.chatter(ward.members.subList(1, 400), 50, 6);
    ward.runFor(1);
    Member distant = ward.members.getFirst();
    distant.habits = new Habits(400, 0, true);
    distant.claimedRoundTripMs = OptionalInt.of(40);
    distant.send();
    ward.runFor(0.2);
    distant.repeat();
    ward.runFor(4);
    assertThat(distant.waitsMs).hasSize(1);
  }

  @Test
  void aDistantDeviceGetsIntoAChannelThatNeverGoesQuiet() {
    var ward = new SimulatedWard(4);
    ward.chatter(ward.members.subList(1, 400), 500, 6);
    ward.runFor(1);
    Member distant = ward.members.getFirst();
    distant.habits = new Habits(400, 0, true);
    distant.send();
    ward.runFor(4);
    assertThat(distant.waitsMs).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"400, true", "690, true", "1100, true", "60, true", "400, false"})
  void insistentMembersDoNotKeepADistantDeviceOut(double roundTripMs, boolean signs) {
    var ward = new SimulatedWard(7);
    ward.chatter(ward.members.subList(6, 400), 60, 10);
    ward.members.subList(1, 6).forEach(m -> m.insist(new Habits(roundTripMs, 0, signs)));
    ward.runFor(5);
    Member distant = ward.members.getFirst();
    distant.habits = new Habits(400, 0, true);
    distant.send();
    ward.runFor(3);
    assertThat(distant.waitsMs).hasSize(1);
  }

  @Test
  void distantDevicesShareOneTurn() {
    var ward = new SimulatedWard(8);
    ward.chatter(ward.members.subList(10, 400), 300, 6);
    ward.runFor(1);
    List<Member> distant = ward.members.subList(0, 10);
    for (Member member : distant) {
      member.habits = new Habits(400, 0, true);
      member.send();
      ward.runFor(0.05);
    }
    ward.runFor(3);
    assertThat(distant).allSatisfy(member -> assertThat(member.waitsMs).hasSize(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowMembersWhoRaceFirstDoNotSetEverybodysPatience(boolean signs) {
    var ward = new SimulatedWard(9);
    ward.members.subList(0, 5).forEach(m -> m.insist(new Habits(1100, 0, signs)));
    ward.runFor(3);
    List<Member> honest = ward.members.subList(5, 400);
    ward.chatter(honest, 5, 10);
    ward.runFor(12);
    // Those who sign earn one rare turn, in which a handful of messages are sent.
    assertThat(honest.stream().flatMap(member -> member.waitsMs.stream()).filter(ms -> ms >= 100))
        .hasSizeLessThanOrEqualTo(signs ? 8 : 0)
        .allMatch(ms -> ms < 1250);
  }

  @Test
  void aStalledLeaderCutsNobodyWhoseAnswerIsWaitingForIt() {
    var ward = new SimulatedWard(10);
    List<Member> racers = ward.members.subList(0, 50);
    racers.forEach(Member::send);
    ward.runFor(0.02);
    ward.stallLeader(300);
    ward.runFor(1);
    assertThat(ward.state().head().index()).isEqualTo(50);
    assertThat(racers).allSatisfy(racer -> assertThat(racer.signatures).isBetween(1, 2));
  }

  @ParameterizedTest
  @CsvSource({
    "20, 1, 20, false",
    "20, 5, 20, false",
    "500, 1, 20, false",
    "500, 5, 20, false",
    "20, 5, 38, true",
    "500, 5, 38, true",
    "20, 5, 1100, false"
  })
  void hostileMembersWhoGetNoTurnRaiseTheOthersWaitByLessThanHalf(
      double perSecond, int hostile, double roundTripMs, boolean signs) {
    assertThat(quantileMs(beside(perSecond, hostile, new Habits(roundTripMs, 0, signs)), 0.99))
        .isLessThan(1.5 * quantileMs(undisturbed(perSecond), 0.99));
  }

  @ParameterizedTest
  @CsvSource({
    "20, 1, 400",
    "20, 5, 400",
    "500, 1, 400",
    "500, 5, 400",
    "20, 5, 60",
    "500, 5, 60",
    "20, 5, 150",
    "100, 5, 490",
    "100, 5, 690",
    "20, 5, 1100",
    "100, 30, 1100"
  })
  void membersWhoFeignDistanceCostTheOthersOneTurnAndMostOfThemNothing(
      double perSecond, int hostile, double roundTripMs) {
    List<Member> honest = beside(perSecond, hostile, new Habits(roundTripMs, 0, true));

    assertThat(quantileMs(honest, 0.99))
        .isLessThan(Math.min(600, roundTripMs + 1.5 * quantileMs(undisturbed(perSecond), 0.99)));
    assertThat(quantileMs(honest, 0.5)).isLessThan(1.5 * quantileMs(undisturbed(perSecond), 0.99));
  }

  @ParameterizedTest
  @CsvSource({"65, 1000", "400, 3000"})
  void noLinkClassStarvesInABusyWard(double roundTripMs, double limitMs) {
    var ward = new SimulatedWard(14);
    List<Member> slow = ward.members.subList(0, 8);
    slow.forEach(member -> member.habits = new Habits(roundTripMs, 0, true));
    ward.chatter(ward.members, 100, 30);
    ward.runFor(35);

    assertThat(slow).allMatch(member -> member.entry == null && !member.waitsMs.isEmpty());
    assertThat(quantileMs(slow, 1)).isLessThan(limitMs);
    assertThat(quantileMs(ward.members.subList(8, 400), 1)).isLessThan(600);
  }

  @ParameterizedTest
  @CsvSource({"600, 30", "800, 60", "1150, 110"})
  void aDeviceBehindASatelliteIsSavedAgainAndAgainBeforeItsSendsExpire(
      double roundTripMs, double limitSeconds) {
    var ward = new SimulatedWard(15);
    List<Member> others = ward.members.subList(1, 400);
    ward.chatter(others, 40, 1 + 2 * limitSeconds);
    ward.runFor(1);
    Member distant = ward.members.getFirst();
    distant.habits = new Habits(roundTripMs, 0, true);
    for (int sent = 1; sent <= 3; sent++) {
      distant.send();
      ward.runFor(sent == 1 ? 5 : limitSeconds - 3);
      assertThat(distant.waitsMs).hasSize(sent);
    }
    assertThat(quantileMs(others, 0.99)).isLessThan(600);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void noLinkClassStarvesWhileMembersAreReplacedThreeTimesASecond(long seed) {
    var ward = new SimulatedWard(seed);
    List<Member> senders = ward.members.subList(0, 340);
    List<Member> admins = ward.members.subList(340, 399);
    for (int i = 0; i < ward.members.size(); i++) {
      double roundTripMs = i % 20 < 3 ? 70 : i % 2 == 0 ? 10 : 25;
      ward.members.get(i).habits = new Habits(roundTripMs, 0, true);
    }
    ward.atRandom(senders, 60, 60, Member::sendThroughRekeying);
    ward.atRandom(admins, 3, 60, admin -> admin.removeAndRekey(ward.members.getLast()));
    ward.runFor(65);

    assertThat(ward.members).allMatch(member -> member.entry == null);
    List<Member> mobile = senders.stream().filter(m -> m.habits.roundTripMs() == 70).toList();
    assertThat(quantileMs(mobile, 0.99)).isLessThan(1000);
    assertThat(quantileMs(admins, 1)).isLessThan(2000);
  }

  @Test
  void fewMessagesAreVoidedTwiceThoughMembersAreReplacedFourTimesASecond() {
    var ward = new SimulatedWard(1);
    List<Member> senders = ward.members.subList(0, 340);
    List<Member> admins = ward.members.subList(340, 399);
    for (int i = 0; i < ward.members.size(); i++) {
      ward.members.get(i).habits = new Habits(i % 20 < 3 ? 70 : 20, 0, true);
    }
    List<Integer> sealings = new ArrayList<>();
    ward.atRandom(senders, 100, 30, member -> member.sendWithPushedKeys(1, sealings));
    ward.atRandom(admins, 4, 30, admin -> admin.removeAndRekey(ward.members.getLast()));
    ward.runFor(35);

    assertThat(ward.members).allMatch(member -> member.entry == null);
    assertThat(Collections.frequency(sealings, 3))
        .isLessThan(Collections.frequency(sealings, 2) / 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 12, 20})
  void phonesThatAreATenthOrFewerStillTakeTwoRoundTrips(int oneIn) {
    var ward = new SimulatedWard(16);
    List<Member> phones = ward.members.subList(0, ward.members.size() / oneIn);
    phones.forEach(phone -> phone.habits = new Habits(70, 0, true));
    ward.chatter(ward.members, 130, 25);
    ward.runFor(5);
    phones.forEach(phone -> phone.waitsMs.clear());
    ward.runFor(21);

    assertThat(quantileMs(phones, 1)).isLessThan(2 * 70 + 25);
  }

  @Test
  void aCrowdDoesNotWaitForAStragglerBehindIt() {
    var ward = new SimulatedWard(17);
    List<Member> racers = ward.members.subList(1, 300);
    ward.members.getFirst().habits = new Habits(44, 0, true);
    ward.members.getFirst().send();
    racers.forEach(Member::send);
    ward.runFor(1);

    assertThat(ward.state().head().index()).isEqualTo(300);
    assertThat(quantileMs(racers, 1)).isLessThan(2 * 20 + 20);
  }

  @Test
  void aRemovalDoesNotShutMessagesOutWhileASlowAnswerIsOpen() {
    var ward = new SimulatedWard(18);
    List<Member> phones = ward.members.subList(0, 100);
    phones.forEach(phone -> phone.habits = new Habits(80, 0, true));
    phones.forEach(Member::send);
    ward.runFor(1);
    phones.subList(0, 2).forEach(Member::send);
    ward.runFor(0.04);
    Member admin = ward.members.get(200);
    admin.removeAndRekey(ward.members.getLast());
    ward.runFor(0.01);
    Member nurse = ward.members.get(201);
    nurse.send();
    ward.runFor(0.3);

    assertThat(nurse.waitsMs).hasSize(1);
    assertThat(admin.waitsMs).hasSize(1);
  }

  @Test
  void nobodyIsCutBecauseTheirOfferCameBehindACrowdsMessages() {
    var ward = new SimulatedWard(19);
    for (Member member : ward.members) {
      member.padding = ByteString.copyFrom(new byte[1000]);
      member.deliveryMs = 0.6;
    }
    ward.members.get(203).deliveryMs = 0;
    ward.members.subList(0, 200).forEach(Member::send);
    ward.runFor(0.04);
    ward.members.subList(200, 203).forEach(Member::send);
    ward.runFor(0.01);
    ward.members.get(203).send();
    ward.runFor(1);

    assertThat(ward.members).allMatch(member -> member.entry == null && member.signatures <= 2);
  }

  @Test
  void aDeviceThatOverratesItsDistanceIsJudgedByItsLastAnswer() {
    var ward = new SimulatedWard(20);
    ward.chatter(ward.members.subList(1, 400), 200, 3);
    ward.runFor(0.5);
    Member modest = ward.members.getFirst();
    modest.claimedRoundTripMs = OptionalInt.of(200);
    modest.send();
    ward.runFor(1);
    modest.signatures = 0;
    modest.send();
    ward.runFor(1);

    assertThat(modest.signatures).isEqualTo(2);
  }

  @Test
  void aRemovalLetsACrowdFinish() {
    var ward = new SimulatedWard(21);
    List<Member> racers = ward.members.subList(1, 300);
    racers.subList(0, 100).forEach(Member::send);
    ward.runFor(0.006);
    ward.members.getFirst().removeAndRekey(ward.members.getLast());
    ward.runFor(0.006);
    racers.subList(100, racers.size()).forEach(Member::send);
    ward.runFor(0.3);

    assertThat(ward.members.subList(0, 300)).allMatch(member -> member.waitsMs.size() == 1);
  }

  private static List<Member> undisturbed(double perSecond) {
    return UNDISTURBED.computeIfAbsent(perSecond, rate -> beside(rate, 0, Habits.CLEAN));
  }

  /** The honest members, after a minute beside some others. */
  private static List<Member> beside(double perSecond, int hostile, Habits habits) {
    var ward = new SimulatedWard(5);
    List<Member> honest = ward.members.subList(Math.max(5, hostile), 400);
    ward.chatter(honest, perSecond, 60);
    ward.runFor(2);
    for (Member member : ward.members.subList(0, hostile)) {
      member.insist(habits);
      ward.runFor(0.7);
    }
    ward.runFor(60);
    return honest;
  }

  @ParameterizedTest
  @CsvSource({"800, true, 100", "300, true, 600", "20, false, 100"})
  void aMemberWhoSendsOnlyHugeRunsCannotKeepTheWardWaiting(
      double roundTripMs, boolean signs, double limitMs) {
    var ward = new SimulatedWard(12);
    List<Member> honest = ward.members.subList(1, 400);
    ward.chatter(honest, 20, 300);
    Member hostile = ward.members.getFirst();
    hostile.padding = ByteString.copyFrom(new byte[Limits.BODY_BYTES]);
    hostile.insist(new Habits(roundTripMs, 0, signs));
    ward.runFor(60);
    honest.forEach(member -> member.waitsMs.clear());
    ward.runFor(240);
    assertThat(quantileMs(honest, 0.98)).isLessThan(limitMs);
  }

  @Test
  void anOccasionalHugeRunOnASlowLinkIsWaitedFor() {
    var ward = new SimulatedWard(13);
    ward.chatter(ward.members.subList(1, 400), 100, 10);
    Member admin = ward.members.getFirst();
    admin.padding = ByteString.copyFrom(new byte[Limits.BODY_BYTES]);
    admin.habits = new Habits(800, 0, true);
    for (int sent = 1; sent <= 2; sent++) {
      admin.send();
      ward.runFor(4);
      assertThat(admin.waitsMs).hasSize(sent);
    }
  }

  @Test
  void aRacerWhoRelinksWithoutItsBodyIsTurnedAwayAndSpoilsNobodyBehindIt() {
    var ward = new SimulatedWard(11);
    List<Member> racers = ward.members.subList(1, 20);
    racers.forEach(Member::send);
    ward.runFor(0.005);
    Member hostile = ward.members.getFirst();
    hostile.send();
    hostile.entry = hostile.entry.withBodyErased(); // Its header and signature stay good.
    List<Member> behind = ward.members.subList(20, 40);
    ward.runFor(0.005);
    behind.forEach(Member::send);
    ward.runFor(0.3);
    assertThat(hostile.rejections).isOne();
    assertThat(ward.state().head().index()).isEqualTo(racers.size() + behind.size());
  }

  @Test
  void nobodyWaitsForAnEpochThatItsSenderDropsOnSeeingARivals() {
    var ward = new SimulatedWard(6);
    ward.members.getFirst().openEpoch();
    ward.runFor(0.005);
    Member rival = ward.members.getLast();
    rival.habits = new Habits(20, 0, false);
    rival.padding = ByteString.copyFrom(new byte[135_000]);
    rival.openEpoch();
    ward.runFor(0.005);
    List<Member> senders = ward.members.subList(1, 20);
    senders.forEach(Member::send);
    ward.runFor(1);
    assertThat(quantileMs(senders, 1)).isLessThan(60);
  }

  @Test
  void aRemovalInMidRaceTurnsAwayThoseBehindItAndStallsNobody() {
    var ward = new SimulatedWard(6);
    List<Member> racers = ward.members.subList(1, 200);
    racers.forEach(Member::send);
    ward.remove(ward.members.getFirst(), racers.getFirst());
    ward.runFor(0.2);
    assertThat(ward.state().access().members()).hasSize(399);
    assertThat(racers).allSatisfy(r -> assertThat(r.waitsMs.size() + r.rejections).isOne());
    assertThat(racers).anyMatch(r -> r.rejections == 1).anyMatch(r -> r.rejections == 0);
  }
}
