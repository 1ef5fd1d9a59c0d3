package org.chainmail.client.engine;

import org.chainmail.protocol.Head;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Append;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Offer;
import org.chainmail.wire.relay.Rejected;
import org.jspecify.annotations.Nullable;

/** A run on its way: signed for the head, signed again for each offer, and repeated on silence. */
final class Flight {
  private static final long SOUNDING = Long.MAX_VALUE;
  private static final long REJECTED_MILLIS = 50;
  private static final long LONGEST_WAIT_MILLIS = 5000;

  final Run run;
  private final Room room;
  private final Ledger ledger;
  private @Nullable Append signed;
  private Head signedAfter = Head.NONE;
  private long sentAtMillis;
  private long dueMillis = Steps.nowMillis();
  private int transmissions;
  private int setbacks;
  private boolean unanswered;
  private boolean unprompted;
  private Failure.Reason rejectedAs = Failure.Reason.UNSPECIFIED;

  Flight(Room room, Ledger ledger, Run run) {
    this.room = room;
    this.ledger = ledger;
    this.run = run;
  }

  void advance() {
    Engine engine = room.engine;
    if (!engine.uplink.isOnline()) {
      return;
    }
    long now = Steps.nowMillis();
    if (now >= dueMillis && unanswered) {
      sound();
    } else if (now >= dueMillis) {
      if (!engine.pacer.admits(room.id, now)) {
        return;
      }
      Head head = room.view().head();
      // An offer that is still ahead of the chain may still stand.
      transmit(signedAfter.index() > head.index() ? signedAfter : head);
      setbacks++;
    } else if (hasJustLost()) {
      // The offer is on its way, and most often names this very head.
      transmit(room.view().head(), true);
    }
    if (dueMillis != SOUNDING) {
      room.wakeup().at(dueMillis);
    }
  }

  private boolean hasJustLost() {
    return transmissions == 1
        && unanswered
        && !run.strict
        && run.wraps.isEmpty()
        && room.view().head().index() > signedAfter.index();
  }

  /** The run is repeated only once the node is known to have had it for a while. */
  private void sound() {
    dueMillis = SOUNDING;
    int sounded = transmissions;
    room.engine.requests.soundings.afterDraining(
        () -> {
          if (dueMillis == SOUNDING && transmissions == sounded) {
            unanswered = false;
            dueMillis = Steps.nowMillis() + patienceMillis(setbacks - 1);
            room.touch();
          }
        });
  }

  private static long patienceMillis(int setbacks) {
    return Backoff.jittered(Requests.SERVING_MILLIS << Math.clamp(setbacks, 0, 3));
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

  boolean isOverBudget() {
    return rejectedAs == Failure.Reason.OVER_BUDGET;
  }

  boolean lacksDiskSpace() {
    return isOverBudget() || rejectedAs == Failure.Reason.DISK_FULL;
  }

  void repeat() {
    dueMillis = Steps.nowMillis();
    unanswered = false;
    setbacks = 0;
  }

  void onOffer(Offer offer) {
    if (offer.getSeq() != run.firstSeq() || run.strict) {
      return;
    }
    onAnswer();
    Head offered = Protos.headBefore(offer.getIndex(), offer.getPrevious());
    Head head = room.view().head();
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
      room.showReceipt(); // The relay is behind the device, or on another branch.
      room.fetcher.refresh();
    }
  }

  void onRejected(Rejected rejected) {
    if (rejected.getSeq() != run.firstSeq()) {
      return;
    }
    Failure failure = rejected.getFailure();
    long pause = Math.min(REJECTED_MILLIS << Math.min(setbacks, 10), LONGEST_WAIT_MILLIS);
    dueMillis =
        Steps.nowMillis() + Backoff.jittered(Math.max(pause, Requests.retryAfterMillis(failure)));
    signedAfter = signedAfter.equals(room.view().head()) ? signedAfter : Head.NONE;
    unanswered = false;
    rejectedAs = failure.getReason();
    if (isFrozen() || lacksDiskSpace()) {
      room.markChanged();
    }
    switch (failure.getReason()) {
      case BUSY, UNAVAILABLE -> {} // It keeps its place, so that no more follow it.
      case OVER_BUDGET, DISK_FULL -> room.engine.pacer.onEnded(room.id, Steps.nowMillis());
      default -> {
        room.engine.pacer.onEnded(room.id, Steps.nowMillis());
        room.fetcher.refresh();
      }
    }
  }

  /** The relay answered, by an offer or by delivering the run. */
  void onAnswer() {
    if (transmissions == 1) {
      room.engine.uplink.liveness().onAnswer(Steps.nowMillis() - sentAtMillis);
    }
  }

  private void transmit(Head previous) {
    transmit(previous, false);
  }

  private void transmit(Head previous, boolean beforeOffer) {
    unprompted = beforeOffer;
    if (signed == null || !previous.equals(signedAfter)) {
      signed = run.signedAfter(previous);
      signedAfter = previous;
      run.sends.forEach(send -> ledger.countSignature(send.id()));
    }
    Uplink uplink = room.engine.uplink;
    uplink.send(DeviceFrame.newBuilder().setAppend(signed.toBuilder().setUnprompted(beforeOffer)));
    transmissions++;
    unanswered = true;
    sentAtMillis = Steps.nowMillis();
    room.engine.pacer.onSent(room.id, sentAtMillis);
    long travel =
        4 * uplink.liveness().roundTripMillis()
            + Liveness.slowestMillis(signed.getSerializedSize());
    dueMillis = sentAtMillis + patienceMillis(setbacks) + travel;
  }
}
