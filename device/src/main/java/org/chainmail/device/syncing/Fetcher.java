package org.chainmail.device.syncing;

import java.util.OptionalLong;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.Waiters;
import org.chainmail.device.history.Backfill;
import org.chainmail.device.history.Foreground;
import org.chainmail.device.history.RangeFetch;
import org.chainmail.device.joining.Join;
import org.chainmail.device.link.Requests;
import org.chainmail.device.receiving.Intake;
import org.chainmail.device.step.Task;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/** Reads whatever the pushes skipped, until the view is level with all that the relay has. */
public final class Fetcher {
  /** What fetching may call for besides plain reads. */
  public interface Detours {
    Backfill backfill();

    ErasureScout newScout();

    Join newJoin();

    /** The device may hold entries that a restore has since taken from the relay. */
    void offerLostEntries();
  }

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Waiters waiters;
  private final Intake intake;
  private final Foreground foreground;
  private final Detours detours;
  private Requests.@Nullable Request reading;

  /** When the open read is overdue, if the relay was told that nobody waits for it. */
  private OptionalLong backgroundDueMillis = OptionalLong.empty();

  private @Nullable ErasureScout scout;
  private @Nullable Join join;

  public Fetcher(
      ConversationState state,
      Task task,
      Gap gap,
      Waiters waiters,
      Intake intake,
      Foreground foreground,
      Detours detours) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.waiters = waiters;
    this.intake = intake;
    this.foreground = foreground;
    this.detours = detours;
  }

  /** Asks for whatever is next. */
  public void closeGap() {
    long held = state.view().head().index();
    intake.takeEarlyPushes();
    // A push that had to wait may be from before the restore.
    if (state.view().head().index() > held && state.isRestored()) {
      detours.offerLostEntries();
    }
    if (scout != null && scout.giveStoredPage()) {
      return;
    }
    if (!gap.isOpen()) {
      rest();
      return;
    }
    if (isAwaited()) {
      giveUpOnBackground();
    }
    if (reading == null && (!gap.awaitsReplay() || waiters.isAwaited()) && gap.mayTry()) {
      fetch();
    }
    if (reading != null && isAwaited()) {
      reading.hurry();
    }
  }

  private boolean isAwaited() {
    return waiters.isAwaited() || (intake.hasEarlyPushes() && !mustYield());
  }

  private void giveUpOnBackground() {
    if (reading == null || backgroundDueMillis.isEmpty()) {
      return;
    }
    if (state.steps().nowMillis() < backgroundDueMillis.getAsLong()) {
      task.at(backgroundDueMillis.getAsLong());
    } else {
      reading.cancel();
      reading = null;
    }
  }

  /** Whether this is a first download that nobody waits for, while somebody waits for another. */
  private boolean mustYield() {
    return foreground.isTaken() && state.view().chain().isEmpty() && !waiters.isAwaited();
  }

  private void rest() {
    if (reading != null) {
      reading.cancel();
      reading = null;
    }
    gap.forgetFailures();
    join = null;
  }

  private void fetch() {
    if (gap.needsOlder()) {
      detours.backfill().want(gap.neededBase());
    } else if (intake.unexplainedErasure() >= 0) {
      scout = scout == null || scout.hasEnded() ? detours.newScout() : scout;
      scout.advance();
    } else if (!gap.shouldJoin()) {
      join = null;
      read();
    } else if (join != null || !mustYield()) {
      join = join == null ? detours.newJoin() : join;
      join.advance();
    }
  }

  private void read() {
    long ticket = gap.lastTicket();
    long held = state.view().head().index();
    // A device that knows nothing first learns how long the chain is, in case it should join.
    int limit = state.view().chain().isEmpty() && gap.hinted() < 0 ? 1 : gap.pageEntries();
    DeviceFrame.Builder request = RangeFetch.read(state.id(), held + 1, limit);
    backgroundDueMillis = OptionalLong.empty();
    if (!isAwaited() && !gap.isWide()) { // A long page is too dear to ask for twice.
      request.getReadBuilder().setBackground(true);
      long patience = state.relay().roundTripMillis() + Requests.QUEUEING_MILLIS;
      backgroundDueMillis = OptionalLong.of(state.steps().nowMillis() + patience);
    }
    reading = state.askInBackground(task, request, reply -> onRead(reply, ticket, held));
  }

  private void onRead(RelayFrame reply, long ticket, long heldWhenAsked) {
    // The relay answers only after a quorum read, so it cannot honestly have less than before.
    boolean lacks =
        reply.hasDelivery()
            ? reply.getDelivery().getHead() < heldWhenAsked
            : reply.getFailure().getReason() == Failure.Reason.NOT_FOUND;
    gap.setRolledBack(lacks && state.isMember());
    reading = null;
    gap.onAnswered(ticket);
    long before = state.view().head().index();
    if (reply.hasDelivery()) {
      intake.onAnswer(reply.getDelivery());
    } else {
      state.showReceipt();
    }
    boolean diverted = intake.unexplainedErasure() >= 0 || gap.needsOlder() || gap.shouldJoin();
    if (state.view().head().index() == before && !gap.isLevel() && !diverted) {
      gap.onEmptyRead(reply.hasDelivery() ? reply.getDelivery().getHead() : -1);
    }
  }
}
