package org.chainmail.lab.bench.worker;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.chainmail.lab.bench.control.Fates;
import org.chainmail.lab.bench.control.Fates.Standing;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.Latencies;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.control.Violation;
import org.chainmail.lab.workload.Workload;

/**
 * Turns a worker's ledger into samples and violations, once the fate of each send is known. The
 * chain says who is owed a message and who must not read it. The schedule says who is timed.
 */
final class Judge {
  /** One return of a device, and how long it took to have all that was saved before it. */
  static final class CatchUp {
    final long atMicros;
    int tookMicros;

    CatchUp(long atMicros, int tookMicros) {
      this.atMicros = atMicros;
      this.tookMicros = tookMicros;
    }
  }

  private final Workload workload;
  private final DeliveryBook ledger;
  private final Attendance attendance;
  private final Fates fates;
  private final long stopMicros;
  private final Memberships memberships;

  /** {@code fates} has one item for each message of the ledger. */
  Judge(Workload workload, Script script, Fates fates, long stopMicros) {
    this.workload = workload;
    this.ledger = script.ledger();
    this.attendance = script.attendance();
    this.fates = fates;
    this.stopMicros = stopMicros;
    this.memberships = new Memberships(script, fates.getLandingsList());
  }

  /** Records delivery samples, and each message's slowest. */
  void timeDeliveries(Cohorts cohorts, Figures figures, Tally.Builder tally) {
    for (int message = 0; message < ledger.messages(); message++) {
      List<Latencies> homes = homesOf(message, figures);
      int slowest = Latencies.NONE;
      for (int slot = ledger.firstSlot(message); slot < ledger.firstSlot(message + 1); slot++) {
        int sample = sample(message, slot);
        slowest = Math.max(slowest, sample);
        homes.forEach(home -> home.record(sample));
        if (!homes.isEmpty()) {
          timeApart(cohorts, message, ledger.device(slot), sample, figures);
        }
      }
      tally.addSlowestMicros(slowest);
    }
  }

  interface DeliveryVisitor {
    void visit(int send, int device, long atMicros, int tookMicros);
  }

  /** Those of some sends that came, and that count in {@link Figures#DELIVERY}. */
  void forEachHeadlineDelivery(IntPredicate ofSend, DeliveryVisitor visitor) {
    for (int message = 0; message < ledger.messages(); message++) {
      long at = ledger.atMicros(message);
      if (ofSend.test(ledger.number(message))
          && ledger.kind(message) != DeliveryBook.RACE
          && workload.isMeasured(at)) {
        for (int slot = ledger.firstSlot(message); slot < ledger.firstSlot(message + 1); slot++) {
          int took = sample(message, slot);
          if (took != Latencies.NONE && took != Latencies.INFINITE) {
            visitor.visit(ledger.number(message), ledger.device(slot), at, took);
          }
        }
      }
    }
  }

  /** Counts the measured deliveries that never came. {@code troubleOf} says what ailed a device. */
  void explainUndelivered(IntFunction<Optional<String>> troubleOf, Tally.Builder tally) {
    for (int message = 0; message < ledger.messages(); message++) {
      for (int slot = ledger.firstSlot(message); slot < ledger.firstSlot(message + 1); slot++) {
        if (ledger.turn(slot) == 0
            && workload.isMeasured(ledger.atMicros(message))
            && sample(message, slot) == Latencies.INFINITE) {
          String cause = causeOfAbsence(message, ledger.device(slot), troubleOf);
          tally.putUndelivered(cause, tally.getUndeliveredOrDefault(cause, 0) + 1);
        }
      }
    }
  }

  private String causeOfAbsence(int message, int device, IntFunction<Optional<String>> troubleOf) {
    if (fates.getStanding(message) == Standing.REFUSED) {
      return "the send was refused";
    }
    if (placeOf(message) == Place.UNKNOWN) {
      return "the send was never saved";
    }
    if (ledger.wasLocked(device, placeOf(message))) {
      return "the recipient never got the key";
    }
    // Devices run on for a while after the end, and say what ails them only then.
    if (ledger.wasTooLate(device, placeOf(message))) {
      return "it was shown only after the run had ended";
    }
    return troubleOf.apply(device).orElse("the recipient thought itself up to date");
  }

  private void timeApart(Cohorts cohorts, int message, int device, int sample, Figures figures) {
    long at = ledger.atMicros(message);
    if (cohorts.isFullDevice(device) && workload.isMeasured(at)) {
      figures.get(Figures.DELIVERY_FULL_DEVICES).record(sample);
    }
    if (!fates.getReturning(message)
        && !attendance.hasJustReturned(device, at)
        && workload.isMeasured(at)) {
      figures.get(Figures.DELIVERY_CONNECTED).record(sample);
    }
    int victims = fates.getHit(message) | cohorts.victimsOfUser(attendance.owner(device));
    if (victims != 0 && workload.isMeasured(at)) {
      figures.get(Figures.DELIVERY_HIT).record(sample);
    }
    for (; victims != 0; victims &= victims - 1) {
      int victim = Integer.numberOfTrailingZeros(victims);
      figures.hitInSecond(victim, (int) (at / 1_000_000)).record(sample);
    }
  }

  private List<Latencies> homesOf(int message, Figures figures) {
    long at = ledger.atMicros(message);
    int phase = workload.phaseAt(at);
    if (ledger.kind(message) == DeliveryBook.RACE || phase < 0) {
      return List.of();
    }
    Latencies second = figures.deliveryInSecond((int) (at / 1_000_000));
    return workload.isMeasured(at)
        ? List.of(
            second,
            figures.deliveryInPhase(phase),
            figures.get(Figures.DELIVERY),
            figures.deliveryOfKind(ledger.kind(message)))
        : List.of(second, figures.deliveryInPhase(phase));
  }

  /** There is one only if the device was an online member from the send until it had it. */
  private int sample(int message, int slot) {
    Standing standing = fates.getStanding(message);
    if (standing == Standing.SENDER_DROPPED
        || standing == Standing.NOT_A_MEMBER
        || !isRecipient(message, slot)) {
      return Latencies.NONE;
    }
    long at = ledger.atMicros(message);
    int took = ledger.tookMicros(slot);
    long waitedUntil = took == Latencies.INFINITE ? Math.max(at, stopMicros) : at + took;
    long recipientUntil =
        Math.min(attendance.onlineUntil(ledger.device(slot), at), removedMicros(message, slot));
    return waitedUntil < recipientUntil ? took : Latencies.NONE;
  }

  /** Whoever is added too late for a message may still be shown it, and has then waited for it. */
  private boolean isRecipient(int message, int slot) {
    return ledger.isScheduled(slot)
        && (isMember(message, slot)
            || (ledger.turn(slot) != 0
                && memberships.isAdmittedAfter(
                    seat(message, slot), indexOf(message), ledger.atMicros(message))));
  }

  private boolean isMember(int message, int slot) {
    return memberships.isMemberAt(seat(message, slot), indexOf(message));
  }

  private long removedMicros(int message, int slot) {
    return memberships.removedMicros(seat(message, slot), indexOf(message));
  }

  private Seat seat(int message, int slot) {
    return new Seat(ledger.conversation(message), attendance.owner(ledger.device(slot)));
  }

  /** A device's word that it has caught up is checked against what it had been shown by then. */
  void timeCatchUps(Map<Integer, List<CatchUp>> byDevice, Figures figures) {
    for (int message = 0; message < ledger.messages(); message++) {
      for (int slot = ledger.firstSlot(message); slot < ledger.firstSlot(message + 1); slot++) {
        for (CatchUp catchUp : byDevice.getOrDefault(ledger.device(slot), List.of())) {
          catchUp.tookMicros = Math.max(catchUp.tookMicros, neededFor(catchUp, message, slot));
        }
      }
    }
    byDevice.forEach(
        (device, catchUps) -> {
          for (CatchUp catchUp : catchUps) {
            long waitedUntil = Math.min(stopMicros, catchUp.atMicros + catchUp.tookMicros);
            if (workload.isMeasured(catchUp.atMicros)
                && waitedUntil < attendance.onlineUntil(device, catchUp.atMicros)) {
              figures.get(Figures.CATCH_UP).record(catchUp.tookMicros);
            }
          }
        });
  }

  private int neededFor(CatchUp catchUp, int message, int slot) {
    long at = ledger.atMicros(message);
    int saved = fates.getSavedMicros(message);
    if (saved == Latencies.NONE
        || at + saved > catchUp.atMicros
        || !memberships.staysFrom(seat(message, slot), indexOf(message))) {
      return 0;
    }
    int took = ledger.tookMicros(slot);
    return took == Latencies.INFINITE ? took : Latencies.between(catchUp.atMicros, at + took);
  }

  /** Each device must have been shown each conversation in its senders' order, without a gap. */
  void checkOrder(Findings findings) {
    long[] byConversation =
        IntStream.range(0, ledger.messages())
            .filter(message -> placeOf(message) != Place.UNKNOWN)
            .mapToLong(message -> (long) ledger.conversation(message) << 32 | message)
            .sorted()
            .toArray();
    List<Integer> messages = new ArrayList<>();
    for (int i = 0; i < byConversation.length; i++) {
      messages.add((int) byConversation[i]);
      if (i + 1 == byConversation.length
          || byConversation[i + 1] >>> 32 != byConversation[i] >>> 32) {
        messages.sort(Comparator.comparingLong(this::placeOf).reversed());
        checkConversation(messages, findings);
        messages.clear();
      }
    }
  }

  private void checkConversation(List<Integer> newestFirst, Findings findings) {
    Map<Integer, Integer> nextTurns = new HashMap<>();
    long nextIndex = -1;
    for (int message : newestFirst) {
      long index = Place.index(placeOf(message));
      long seen = ledger.place(message);
      if (index == nextIndex || (seen != Place.UNKNOWN && seen != placeOf(message))) {
        findings.add(
            Violation.ORDER_DISAGREEMENTS, describe(message) + " is not where its sender put it");
      }
      nextIndex = index;
      for (int slot = ledger.firstSlot(message); slot < ledger.firstSlot(message + 1); slot++) {
        int device = ledger.device(slot);
        int turn = ledger.turn(slot);
        Integer nextTurn = turn == 0 ? nextTurns.get(device) : nextTurns.put(device, turn);
        if (nextTurn != null && turn > nextTurn) {
          findings.add(
              Violation.ORDER_DISAGREEMENTS,
              "device " + device + " showed " + describe(message) + " after a later one");
        } else if (nextTurn != null && turn == 0 && isOwed(message, slot)) {
          findings.add(Violation.LOST, "device " + device + " passed over " + describe(message));
        }
      }
    }
  }

  /** A joiner may start after messages that came while it was not yet online. */
  private boolean isOwed(int message, int slot) {
    return isMember(message, slot)
        && !ledger.wasLocked(ledger.device(slot), placeOf(message))
        && !attendance.isJoining(ledger.device(slot), ledger.atMicros(message));
  }

  /** Whoever is added may read all history, but not before someone has set out to add them. */
  void checkReaders(Findings findings) {
    for (int message = 0; message < ledger.messages(); message++) {
      for (int slot = ledger.firstSlot(message); slot < ledger.firstSlot(message + 1); slot++) {
        if (ledger.turn(slot) != 0
            && !isMember(message, slot)
            && !memberships.isAdmittedAfter(
                seat(message, slot),
                indexOf(message),
                ledger.atMicros(message) + ledger.tookMicros(slot))) {
          findings.add(
              Violation.READ_AFTER_REMOVAL,
              "device " + ledger.device(slot) + " of a non-member read " + describe(message));
        }
      }
    }
  }

  private long indexOf(int message) {
    return Place.indexOrEnd(placeOf(message));
  }

  private long placeOf(int message) {
    long saved = fates.getPlace(message);
    return saved != Place.UNKNOWN ? saved : ledger.place(message);
  }

  private String describe(int message) {
    return "send %d (entry %d of conversation %d)"
        .formatted(
            ledger.number(message), Place.index(placeOf(message)), ledger.conversation(message));
  }
}
