package org.chainmail.lab.bench.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.lab.bench.control.Fates;
import org.chainmail.lab.bench.control.Fates.Standing;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Landing;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.control.Victim;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.workload.Event;
import org.chainmail.lab.workload.Population;
import org.chainmail.lab.workload.Workload;
import org.chainmail.lab.workload.Workloads;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;

/** Each test writes a small ledger by hand, and looks at the verdict. */
class JudgeTest {
  private static final long T = 20_000_000; // In the measured phase.
  private static final long STOP = 60_000_000;
  private static final int CONVERSATION = 7;
  private static final int FULL = 50;
  private static final int HIT = 60;

  private final Workload workload = Workloads.named("dense");
  private final Attendance attendance = new Attendance(new Population(workload));
  private final DeliveryBook.Builder addressed = new DeliveryBook.Builder();
  private final Fates.Builder fates = Fates.newBuilder();
  private final Map<Integer, Integer> turns = new HashMap<>();
  private final Figures figures = new Figures();
  private final Tally.Builder tally = Tally.newBuilder();
  private final List<Event.Replace> changes = new ArrayList<>();
  private DeliveryBook ledger;

  private static long place(int index) {
    return Place.of(index, Hash.digest(new byte[] {(byte) index}));
  }

  /** Send number n is saved at index 10 (n + 1), 20 ms after its moment. Device d is user d's. */
  private void send(long atMicros, Standing standing, int... devices) {
    send(atMicros, standing, devices, new int[0]);
  }

  private void send(long atMicros, Standing standing, int[] devices, int[] unscheduled) {
    int number = fates.getPlaceCount();
    addressed.add(
        new Event.Send(
            atMicros, 0, number, 0, CONVERSATION, devices, 1, false, Event.Send.NO_RACE, 0),
        devices,
        unscheduled);
    fates
        .addHit(0)
        .addReturning(false)
        .addStanding(standing)
        .addSavedMicros(20_000)
        .addPlace(place(10 * (number + 1)));
  }

  /** A send at whose moment the schedule does not count the device's user as a member. */
  private void sendPast(long atMicros, int device) {
    send(atMicros, Standing.TIMED, new int[0], new int[] {device});
  }

  private int replace(long atMicros, int removed, int added) {
    changes.add(new Event.Replace(atMicros, 0, changes.size(), CONVERSATION, removed, added));
    attendance.note(changes.getLast());
    return changes.size() - 1;
  }

  private void land(int change, long index, long knownMicros) {
    fates.addLandings(
        Landing.newBuilder().setChange(change).setIndex(index).setKnownMicros(knownMicros));
  }

  private Violation show(int number, int device, long atMicros) {
    return show(number, device, atMicros, place(10 * (number + 1)));
  }

  private Violation show(int number, int device, long atMicros, long place) {
    ledger = ledger == null ? new DeliveryBook(addressed) : ledger;
    return ledger.record(number, device, place, turns.merge(device, 1, Integer::sum), atMicros);
  }

  private Judge judge() {
    ledger = ledger == null ? new DeliveryBook(addressed) : ledger;
    Script script = new Script(List.of(), ledger, attendance, changes, 0);
    Judge judge = new Judge(workload, script, fates.build(), STOP);
    Findings findings = new Findings();
    judge.timeDeliveries(
        new Cohorts(
            d -> d == FULL, List.of(Victim.newBuilder().addUsers(HIT).build()), workload.users()),
        figures,
        tally);
    judge.checkOrder(findings);
    judge.checkReaders(findings);
    findings.writeTo(tally);
    return judge;
  }

  @Test
  void missingDeliveryIsInfinitelyLateButNoViolation() {
    send(T, Standing.TIMED, 1, 2);
    show(0, 1, T + 1000);
    judge();
    assertThat(figures.get(Figures.DELIVERY).percentile(50)).isEqualTo(1000);
    assertThat(figures.get(Figures.DELIVERY).percentile(99)).isInfinite();
    assertThat(tally.getSlowestMicrosList()).containsExactly(Latencies.INFINITE);
    assertThat(tally.getViolationsMap()).isEmpty();
  }

  @Test
  void aMessageThatIsShownAfterTheEndIsNotTakenForALostPush() {
    send(T, Standing.TIMED, 1, 2);
    show(0, 2, T + 1000);
    ledger.recordTooLate(1, place(10));

    judge().explainUndelivered(_ -> Optional.empty(), tally);

    assertThat(tally.getUndeliveredMap())
        .isEqualTo(Map.of("it was shown only after the run had ended", 1L));
  }

  @Test
  void everyDeliveryThatNeverCameIsExplained() {
    send(T, Standing.TIMED, 1, 2, 3, 4);
    send(T, Standing.REFUSED, 1);
    send(T, Standing.TIMED, 1, 2);
    fates.setPlace(1, Place.UNKNOWN).setPlace(2, Place.UNKNOWN);
    show(0, 1, T + 1000);
    ledger.recordLocked(2, place(10));

    judge().explainUndelivered(device -> Optional.of("offline").filter(_ -> device == 3), tally);

    assertThat(figures.get(Figures.DELIVERY).infinite()).isEqualTo(6);
    assertThat(tally.getUndeliveredMap())
        .isEqualTo(
            Map.of(
                "the recipient never got the key",
                1L,
                "offline",
                1L,
                "the recipient thought itself up to date",
                1L,
                "the send was refused",
                1L,
                "the send was never saved",
                2L));
  }

  @Test
  void joinerIsExcusedOnlyIfItsUserWasOutAfterItBegan() {
    land(replace(T + 10, 1, 8), 11, T + 900);
    land(replace(T - 900, 2, 9), 5, T - 800);
    land(replace(T - 700, 9, 2), 6, T - 600);
    replace(T + 10, 3, 7); // It never lands.
    Memberships memberships =
        new Memberships(
            new Script(List.of(), new DeliveryBook(addressed), attendance, changes, 0),
            fates.getLandingsList());

    assertThat(
            IntStream.of(1, 2, 3, 4, 7, 8)
                .filter(user -> memberships.wasOutSince(new Seat(CONVERSATION, user), T)))
        .containsExactly(1, 7, 8);
  }

  @Test
  void onlyOnlineMembersAreRecipients() {
    attendance.note(new Event.Drop(T - 1, 1));
    attendance.note(new Event.Return(T + 10, 1));
    attendance.note(new Event.Drop(T + 500, 2));
    attendance.note(new Event.Drop(T + 1500, 3));
    replace(T - 6_000_000, 8, 5); // It never lands.
    land(replace(T + 10, 4, 9), 11, T + 900);
    send(T, Standing.TIMED, 1, 2, 3, 4, 5);
    send(T, Standing.SENDER_DROPPED, 3);
    show(0, 1, T + 1000);
    show(0, 3, T + 1000);
    show(1, 3, T + 1000);
    judge();
    assertThat(figures.get(Figures.DELIVERY).count()).isEqualTo(1);
    assertThat(tally.getSlowestMicrosList()).containsExactly(1000, Latencies.NONE);
  }

  @Test
  void fullDevicesAndThoseThatAFailureHitsAreAlsoTimedApart() {
    send(T, Standing.TIMED, 1, FULL, HIT);
    send(T, Standing.TIMED, 1);
    fates.setHit(1, 0b10);
    show(0, 1, T + 100);
    show(0, FULL, T + 200);
    show(0, HIT, T + 300);
    show(1, 1, T + 400);

    judge();

    assertThat(figures.get(Figures.DELIVERY).count()).isEqualTo(4);
    assertThat(figures.get(Figures.DELIVERY_FULL_DEVICES).percentile(1)).isEqualTo(200);
    assertThat(figures.get(Figures.DELIVERY_FULL_DEVICES).count()).isEqualTo(1);
    assertThat(figures.hitInSecond(0, 20).percentile(100)).isEqualTo(300);
    assertThat(figures.hitInSecond(1, 20).percentile(1)).isEqualTo(400);
    assertThat(figures.get(Figures.DELIVERY_HIT).count()).isEqualTo(2);
  }

  @Test
  void thoseWhoStayedConnectedAreAlsoTimedApart() {
    attendance.note(new Event.Drop(T - 20, 1));
    attendance.note(new Event.Return(T - 10, 1));
    send(T, Standing.TIMED, 1, 2);
    send(T, Standing.TIMED, 2);
    fates.setReturning(1, true);
    show(0, 1, T + 900);
    show(0, 2, T + 100);
    show(1, 2, T + 800);

    judge();

    assertThat(figures.get(Figures.DELIVERY).count()).isEqualTo(3);
    assertThat(figures.get(Figures.DELIVERY_CONNECTED).percentile(100)).isEqualTo(100);
  }

  @Test
  void warmUpIsTimedApart() {
    send(1_000_000, Standing.TIMED, 1);
    show(0, 1, 1_001_000);
    judge();
    assertThat(figures.get(Figures.DELIVERY).count()).isZero();
    assertThat(figures.deliveryInPhase(0).count()).isEqualTo(1);
    assertThat(figures.deliveryInSecond(1).count()).isEqualTo(1);
  }

  @Test
  void repeatAndSecondPlaceAreCaughtAtOnce() {
    send(T, Standing.TIMED, 1, 2);
    assertThat(show(0, 1, T)).isNull();
    assertThat(show(0, 1, T)).isEqualTo(Violation.DUPLICATES);
    assertThat(show(0, 2, T, place(9))).isEqualTo(Violation.ORDER_DISAGREEMENTS);
  }

  @Test
  void placeThatDiffersFromTheSendersIsCaught() {
    send(T, Standing.TIMED, 1);
    show(0, 1, T, Place.of(10, Hash.ZERO));
    judge();
    assertThat(tally.getViolationsMap()).containsOnlyKeys("order_disagreements");
  }

  @Test
  void swapIsCaught() {
    send(T, Standing.TIMED, 1);
    send(T, Standing.TIMED, 1);
    show(1, 1, T);
    show(0, 1, T);
    judge();
    assertThat(tally.getViolationsMap()).containsOnlyKeys("order_disagreements");
  }

  @Test
  void messageThatWasPassedOverIsLost() {
    send(T, Standing.TIMED, 1);
    send(T, Standing.TIMED, 1);
    show(1, 1, T);
    judge();
    assertThat(tally.getViolationsMap()).containsOnlyKeys("lost");
  }

  @Test
  void messageFromBeforeALateAdditionIsNotOwed() {
    land(replace(T - 6_000_000, 8, 1), 15, T + 30_000);
    send(T, Standing.TIMED, 1);
    send(T, Standing.TIMED, 1);
    show(1, 1, T + 50_000);

    judge();

    assertThat(tally.getViolationsMap()).isEmpty();
    assertThat(tally.getSlowestMicrosList()).containsExactly(Latencies.NONE, 50_000);
  }

  @Test
  void waitForALateAdditionIsTimed() {
    land(replace(T - 6_000_000, 8, 1), 15, T + 900_000);
    send(T, Standing.TIMED, 1);
    show(0, 1, T + 950_000);

    judge();

    assertThat(tally.getViolationsMap()).isEmpty();
    assertThat(tally.getSlowestMicrosList()).containsExactly(950_000);
  }

  @Test
  void messageIsOwedFromTheAdditionsIndexOnButTimedOnlyByTheSchedule() {
    land(replace(T - 1_000_000, 8, 1), 5, T - 900_000);
    sendPast(T, 1);
    sendPast(T, 1);
    show(1, 1, T + 1000);

    judge();

    assertThat(tally.getViolationsMap()).isEqualTo(Map.of("lost", 1L));
    assertThat(figures.get(Figures.DELIVERY).count()).isZero();
  }

  @Test
  void messageIsOwedUntilTheRemovalsIndex() {
    land(replace(T - 1_000_000, 1, 8), 25, T + 30_000);
    sendPast(T, 1);
    sendPast(T, 1);
    sendPast(T, 1);
    show(1, 1, T + 1000);

    judge();

    assertThat(tally.getViolationsMap()).isEqualTo(Map.of("lost", 1L));
  }

  @Test
  void removalThatNeverLandsExcusesNothing() {
    replace(T + 10, 1, 8);
    send(T, Standing.TIMED, 1);

    judge();

    assertThat(tally.getSlowestMicrosList()).containsExactly(Latencies.INFINITE);
  }

  @Test
  void changesCountInTheOrderOfTheChain() {
    int removal = replace(T - 9_000_000, 1, 8);
    land(replace(T - 8_000_000, 9, 1), 5, T - 7_900_000);
    land(removal, 15, T + 30_000);
    send(T, Standing.TIMED, 1);
    send(T, Standing.TIMED, 1);
    show(0, 1, T + 1000);

    judge();

    assertThat(tally.getViolationsMap()).isEmpty();
    assertThat(tally.getSlowestMicrosList()).containsExactly(1000, Latencies.NONE);
  }

  @Test
  void readingPastTheRemovalsIndexIsALeakUntilSomeoneAddsTheUserAgain() {
    land(replace(T - 1_000_000, 1, 8), 5, T - 900_000);
    land(replace(T + 5_000_000, 9, 1), 25, T + 5_020_000);
    sendPast(T, 1);
    sendPast(T, 1);
    show(0, 1, T + 1000);
    show(1, 1, T + 5_100_000);

    judge();

    assertThat(tally.getViolationsMap()).isEqualTo(Map.of("read_after_removal", 1L));
  }

  @Test
  void readingWithoutEverBeingAddedIsALeak() {
    replace(T - 6_000_000, 8, 1);
    send(T, Standing.TIMED, 1);
    show(0, 1, T + 1000);

    judge();

    assertThat(tally.getViolationsMap()).isEqualTo(Map.of("read_after_removal", 1L));
  }

  @Test
  void catchUpLastsUntilEverythingSavedBeforeItIsShown() {
    long back = T + 100_000;
    attendance.note(new Event.Drop(T - 1, 1));
    attendance.note(new Event.Return(back, 1));
    send(T, Standing.TIMED, 1);
    send(back - 1000, Standing.TIMED, 1); // Saved only after the return.
    show(0, 1, back + 2000);
    show(1, 1, back + 900_000);
    judge().timeCatchUps(Map.of(1, List.of(new Judge.CatchUp(back, 1000))), figures);
    assertThat(figures.get(Figures.CATCH_UP).percentile(100)).isEqualTo(2000);
  }
}
