package org.chainmail.device.sending;

import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.link.Liveness;
import org.chainmail.device.link.Requests;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Offer;
import org.chainmail.wire.relay.Rejected;
import org.jspecify.annotations.Nullable;

/** A run on its way: signed for the head, signed again for each offer, and repeated on silence. */
final class Flight {
  private static final long DRAINING = Long.MAX_VALUE;
  private static final long UNTIL_REPEATED = DRAINING;
  private static final int MOST_DOUBLINGS = 10;
  private static final long REJECTED_MILLIS = 50;
  private static final long LONGEST_WAIT_MILLIS = 5000;

  /** About 10 KB, which is little enough to send again on a guess. */
  private static final int FEW_WRAPS = 64;

  /** A run of several messages that fails after this long, or this often, is tried in halves. */
  private static final long SLOW_TRY_MILLIS = 1000;

  private static final int TRIES_AT_ONE_LENGTH = 4;

  final Run run;
  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final RunWindow window;
  private final SendOutcomes outcomes;
  private final Arming arming;
  private final ConditionCheck conditions;

  /** The head for which the run is to be signed, once its conditions are known to hold there. */
  private @Nullable Head awaited;

  private @Nullable Append signed;
  private Head signedAfter = Head.NONE;
  private long firstTriedAfter;
  private long sentAtMillis;
  private long dueMillis;
  private int transmissions;
  private int setbacks;
  private boolean unanswered;
  private boolean unprompted;
  private boolean givenUp;

  /**
   * What broke the run is nearly always pushed at about the same time. Asking for it too would
   * bring each voided racer a second copy of all that the others have saved.
   */
  private boolean awaitsCause;

  private Failure.Reason rejectedAs = Failure.Reason.UNSPECIFIED;

  Flight(
      Run run,
      ConversationState state,
      Task task,
      Gap gap,
      SendOutcomes outcomes,
      RunWindow window,
      ConditionCheck conditions) {
    this.conditions = conditions;
    this.run = run;
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.outcomes = outcomes;
    this.window = window;
    arming = outcomes.armingOf(run);
  }

  /** Signs and sends the run, if it is time to. */
  void transmitIfDue() {
    if (!state.relay().isOnline()) {
      return;
    }
    long now = state.steps().nowMillis();
    if (now >= dueMillis && unanswered) {
      awaitDraining();
    } else if (now >= dueMillis) {
      if (awaitsCause) {
        awaitsCause = false;
        gap.refresh();
      }
      if (!arming.mayLeave(gap) || !window.admits(state.id(), now)) {
        return;
      }
      Head head = state.view().head();
      // An offer that is still ahead of the chain may still stand.
      transmit(signedAfter.index() > head.index() ? signedAfter : head);
      setbacks++;
    } else if (awaited != null) {
      transmit(awaited.index() > state.view().head().index() ? awaited : state.view().head());
    } else if (hasJustLost()) {
      // The offer is on its way, and most often names this very head.
      transmit(state.view().head(), true);
    }
    if (dueMillis != DRAINING) {
      task.at(dueMillis);
    }
  }

  /** Whether it has yet to leave for the first time. */
  boolean isHeld() {
    return signed == null;
  }

  /**
   * In favour of a shorter or a newer run. That has the same first seq, so only one of them can
   * land.
   */
  boolean isGivenUp() {
    return givenUp;
  }

  private boolean isTooLong() {
    if (run.onlyRotates) {
      return transmissions > 1 && state.steps().nowMillis() - sentAtMillis > SLOW_TRY_MILLIS;
    }
    return transmissions > 0
        && run.sends.size() > 1
        && run.sends.getLast().intent() instanceof Outgoing.Post
        && run.bytes() > RunSize.LEAST_BYTES + Sealer.MESSAGE_OVERHEAD_BYTES
        && (transmissions >= TRIES_AT_ONE_LENGTH
            || state.steps().nowMillis() - sentAtMillis > SLOW_TRY_MILLIS);
  }

  /** It may quote a word of the authority that the device has since ceased to believe. */
  private boolean isChoreTurnedAway() {
    return transmissions >= TRIES_AT_ONE_LENGTH
        && run.sends.isEmpty()
        && run.opens == null
        && (rejectedAs == Failure.Reason.UNAVAILABLE || rejectedAs == Failure.Reason.MALFORMED);
  }

  private boolean hasJustLost() {
    return transmissions == 1
        && unanswered
        && !run.strict
        && !window.isCrowded(state.id())
        && run.wraps.size() < FEW_WRAPS
        && state.view().head().index() > signedAfter.index();
  }

  /** The run is repeated only once the node is known to have had it for a while. */
  private void awaitDraining() {
    dueMillis = DRAINING;
    int sentBefore = transmissions;
    state
        .requests()
        .afterDraining(
            () -> {
              if (dueMillis == DRAINING && transmissions == sentBefore) {
                unanswered = false;
                dueMillis = state.steps().nowMillis() + patienceMillis(setbacks - 1);
                task.soon();
              }
            });
  }

  private long patienceMillis(int setbacks) {
    return state.steps().jittered(Requests.SERVING_MILLIS << Math.clamp(setbacks, 0, 3));
  }

  /** Whether a delivery after this head is, byte for byte, what the device last signed. */
  boolean isEchoedBy(Delivery delivery, Head previous) {
    return signed != null
        && previous.equals(signedAfter)
        && delivery.getIndex() == signed.getIndex()
        && delivery.getEntriesList().equals(signed.getEntriesList());
  }

  /** By the relay's word, which refuses nothing. */
  boolean isFrozen() {
    return rejectedAs == Failure.Reason.FROZEN;
  }

  /**
   * Whether it is a sole founding, and the relay has named one that came first, or has added shards
   * in which one may have. This device must have heard of those before it can look there.
   */
  boolean cameSecond() {
    return switch (rejectedAs) {
      case FOUNDED_ALREADY -> SoleFoundings.rivalOf(state.id(), state.store()).isPresent();
      case OUTGROWN ->
          SoleFoundings.onTheWire(state.id(), state.store())
              .filter(sole -> !state.relay().lacksShard(sole.getShards()))
              .isPresent();
      default -> false;
    };
  }

  boolean lacksItsFile() {
    return rejectedAs == Failure.Reason.FILE_GONE;
  }

  boolean isOverBudget() {
    return rejectedAs == Failure.Reason.OVER_BUDGET;
  }

  boolean lacksDiskSpace() {
    return isOverBudget() || rejectedAs == Failure.Reason.DISK_FULL;
  }

  void repeat() {
    dueMillis = state.steps().nowMillis();
    unanswered = false;
    setbacks = 0;
  }

  void onOffer(Offer offer) {
    if (offer.getSeq() != run.firstSeq() || run.strict) {
      return;
    }
    onAnswer();
    Head offered = Protos.headBefore(offer.getIndex(), offer.getPrevious());
    Head head = state.view().head();
    window.onLostTo(state.id(), offered.index() - firstTriedAfter);
    boolean foreseen = unprompted && offered.equals(signedAfter);
    unprompted = false;
    if (foreseen) {
      return;
    }
    if (offered.index() > head.index() || offered.equals(head)) {
      setbacks = 0;
      transmit(offered);
    } else if (!signedAfter.equals(head)) {
      transmit(head); // Deliveries overtook the offer.
    } else if (transmissions % 4 == 1) {
      state.showReceipt(); // The relay is behind the device, or on another branch.
      gap.refresh();
    }
  }

  void onRejected(Rejected rejected) {
    if (rejected.getSeq() != run.firstSeq() || isOfVoidedRun(rejected)) {
      return;
    }
    Failure failure = rejected.getFailure();
    if (failure.getReason() == Failure.Reason.FOUNDED_ALREADY
        && run.baseIndex() < 0
        && SoleFoundings.onTheWire(state.id(), state.store()).isPresent()) {
      SoleFoundings.putRival(state.id(), Protos.conversation(failure.getFirst()), state.store());
    }
    long pause =
        Math.min(REJECTED_MILLIS << Math.min(setbacks, MOST_DOUBLINGS), LONGEST_WAIT_MILLIS);
    boolean isHopeless =
        failure.getReason() == Failure.Reason.FROZEN
            && setbacks > MOST_DOUBLINGS
            && hasOutlivedItsSends();
    dueMillis =
        isHopeless
            ? UNTIL_REPEATED
            : state.steps().nowMillis()
                + state.steps().jittered(Math.max(pause, Requests.retryAfterMillis(failure)));
    signedAfter = signedAfter.equals(state.view().head()) ? signedAfter : Head.NONE;
    unanswered = false;
    rejectedAs = failure.getReason();
    if (isFrozen() || lacksDiskSpace()) {
      state.markChanged();
    }
    switch (failure.getReason()) {
      case BUSY, UNAVAILABLE -> {} // It keeps its place, so that no more follow it.
      case OVER_BUDGET, DISK_FULL -> window.onEnded(state.id(), state.steps().nowMillis());
      case BREAKS_RULES -> {
        window.onEnded(state.id(), state.steps().nowMillis());
        awaitsCause = true;
      }
      default -> {
        window.onEnded(state.id(), state.steps().nowMillis());
        gap.refresh();
      }
    }
  }

  /** The device saw what voided that run before the relay did, and has sealed this one since. */
  private boolean isOfVoidedRun(Rejected rejected) {
    return rejected.getFailure().getReason() == Failure.Reason.BREAKS_RULES
        && rejected.hasBase()
        && rejected.getBase() < run.baseIndex();
  }

  /** A founding that has left cannot stop, though the relay may turn it away for ever. */
  private boolean hasOutlivedItsSends() {
    return !run.sends.isEmpty()
        && run.sends.getLast().expiresAtMillis() < state.steps().wallMillis();
  }

  void onLanded() {
    onAnswer();
    long tookMillis = state.steps().nowMillis() - sentAtMillis;
    if (run.firstForItsSeq
        && tookMillis < (transmissions == 1 ? LONGEST_WAIT_MILLIS : SLOW_TRY_MILLIS)) {
      window.size.onLandedReadily(run.bytes());
    }
  }

  /** The relay answered, by an offer or by delivering the run. */
  private void onAnswer() {
    if (transmissions == 1 && run.firstForItsSeq) {
      state.relay().liveness().onAnswer(state.steps().nowMillis() - sentAtMillis);
    }
  }

  /**
   * While a large conversation's entry waits, so do all its members, and more of them race it.
   * While a removal does, whom it removes can read.
   */
  private boolean isPressing() {
    return transmissions > 0
        || run.removes()
        || state.view().chain().access().members().size() >= Limits.HURRIED_MEMBERS;
  }

  /** An offered head may never come to exist, so the run then tries for the verified one. */
  private void await(Head previous) {
    long now = state.steps().nowMillis();
    if (awaited == null || now >= dueMillis) {
      dueMillis = now + patienceMillis(0);
    }
    awaited = previous;
    unanswered = false;
    window.onEnded(state.id(), now);
  }

  private void transmit(Head previous) {
    transmit(previous, false);
  }

  private void transmit(Head previous, boolean beforeOffer) {
    if (isChoreTurnedAway()) {
      givenUp = true;
      return;
    }
    if (isTooLong()) {
      window.size.onTooLong(run.bytes());
      givenUp = true;
      return;
    }
    if ((signed == null || !previous.equals(signedAfter)) && !conditions.maySign(run, previous)) {
      await(previous);
      return;
    }
    awaited = null;
    unprompted = beforeOffer;
    if (transmissions == 0) {
      firstTriedAfter = previous.index();
      outcomes.expose(run);
    }
    if (signed == null || !previous.equals(signedAfter)) {
      signed = run.signedAfter(previous, state.relay().roundTripMillis());
      signedAfter = previous;
      outcomes.onSigned(run, previous);
    }
    Append.Builder append = signed.toBuilder().setUnprompted(beforeOffer);
    if (run.baseIndex() < 0) {
      SoleFoundings.onTheWire(state.id(), state.store()).ifPresent(append::setSole);
    }
    state.relay().send(DeviceFrame.newBuilder().setAppend(append).setHurried(isPressing()));
    transmissions++;
    unanswered = true;
    sentAtMillis = state.steps().nowMillis();
    window.onSent(state.id(), sentAtMillis);
    long travel =
        4 * state.relay().roundTripMillis() + Liveness.slowestMillis(signed.getSerializedSize());
    dueMillis = sentAtMillis + patienceMillis(setbacks) + travel;
  }
}
