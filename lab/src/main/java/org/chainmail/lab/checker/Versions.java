package org.chainmail.lab.checker;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.lab.checker.Observation.Claim;
import org.chainmail.lab.checker.Observation.Revising;
import org.chainmail.lab.checker.Observation.Sending;

/** The other versions of the message that one send corrects. All name the same patient, or none. */
final class Versions {
  private enum State {
    PLAIN,
    ABOUT_THE_PATIENT,
    WITHDRAWN
  }

  private final EventIndex ledger;
  private final Sending sending;
  private final Map<String, Revising> bySend;

  Versions(EventIndex ledger, Sending sending) {
    this.ledger = ledger;
    this.sending = sending;
    bySend = Maps.uniqueIndex(ledger.all(Revising.class).toList(), Revising::send);
  }

  /**
   * Whether by then it had been withdrawn, or had another patient than its author took it to have.
   * Neither stops a withdrawal, or a correction by an author who knew of the withdrawal.
   */
  boolean changedUnseen(long by) {
    Revising own = bySend.get(sending.send());
    if (own == null || own.corrects().isEmpty() || own.withdraws()) {
      return false;
    }
    List<Revising> others =
        ledger
            .all(Revising.class)
            .filter(it -> !it.equals(own) && firstOf(it.send()).equals(firstOf(own.send())))
            .toList();
    List<Revising> landed =
        others.stream()
            .filter(it -> hadLanded(it, by))
            .sorted(
                Comparator.comparingInt((Revising it) -> depthOf(placeOf(it).conversation()))
                    .thenComparingLong(it -> placeOf(it).index()))
            .toList();
    List<Revising> known =
        Stream.concat(
                landed.stream().filter(this::wasSeen),
                others.stream().filter(it -> !wasSeen(it) && wasInTheOutbox(it)))
            .toList();
    State assumed = stateAfter(known);
    int leastJudged = known.stream().mapToInt(landed::indexOf).max().orElse(-1) + 1;
    return assumed != State.WITHDRAWN
        && IntStream.rangeClosed(leastJudged, landed.size())
            .anyMatch(count -> stateAfter(landed.subList(0, count)) != assumed);
  }

  /** They count in their order of writing, whichever landed first. */
  private static State stateAfter(List<Revising> versions) {
    State state = State.PLAIN;
    for (Revising each :
        versions.stream().sorted(Comparator.comparingLong(Revising::at)).toList()) {
      if (each.withdraws()) {
        state = State.WITHDRAWN;
      } else if (each.namesPatient()) {
        state = State.ABOUT_THE_PATIENT;
      } else if (state == State.WITHDRAWN) {
        state = State.PLAIN;
      }
    }
    return state;
  }

  private String firstOf(String send) {
    Revising version = bySend.get(send);
    return version == null || version.corrects().isEmpty() ? send : firstOf(version.corrects());
  }

  private boolean hadLanded(Revising version, long by) {
    return ledger
        .landing(version.send())
        .filter(it -> it.index() <= ledger.newestBy(it.conversation(), by))
        .isPresent();
  }

  private boolean wasSeen(Revising version) {
    return ledger
        .landing(version.send())
        .filter(
            it ->
                it.conversation().equals(sending.conversation())
                    ? it.index() <= sending.seen()
                    : depthOf(it.conversation()) < depthOf(sending.conversation()))
        .isPresent();
  }

  private boolean wasInTheOutbox(Revising version) {
    return ledger.sends().stream()
            .takeWhile(it -> !it.equals(sending))
            .anyMatch(
                it -> it.send().equals(version.send()) && it.device().equals(sending.device()))
        && !ledger.wasDecidedBefore(version.send(), sending.at());
  }

  private Claim placeOf(Revising landed) {
    return ledger.landing(landed.send()).orElseThrow();
  }

  private int depthOf(String part) {
    return ledger.partsThrough(part).size();
  }
}
