package org.chainmail.device.sending;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.store.Standing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.receiving.Intake;
import org.chainmail.device.step.Patience;
import org.chainmail.device.step.Task;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the sends of someone who is no member, once it is sure that they have not been added
 * since.
 */
final class OutsiderCheck {
  private final ConversationState state;
  private final Gap gap;
  private final Task task;
  private final SendOutcomes outcomes;
  private final Outbox.Events events;

  /** Of the question to the relay, or 0 before it is asked. */
  private long ticket;

  /** The last tickets for which the relay's list was asked for, and taken in. */
  private long listAskedFor;

  private long listedFor;

  /** Since a send first waited for lost entries that members could by then hand back. */
  private @Nullable Patience patience;

  /** The answer may be older than these, whose author may have been added in between. */
  private final Set<SendId> queuedSinceAsked = new HashSet<>(0);

  OutsiderCheck(
      ConversationState state, Gap gap, Task task, SendOutcomes outcomes, Outbox.Events events) {
    this.state = state;
    this.gap = gap;
    this.task = task;
    this.outcomes = outcomes;
    this.events = events;
  }

  void reset() {
    ticket = 0;
    queuedSinceAsked.clear();
  }

  void onQueued(SendId send) {
    if (ticket != 0) {
      queuedSinceAsked.add(send);
    }
  }

  /** What was signed before a removal can never land. */
  void refuseOnceSure(Diversion diversion) {
    if (ticket == 0) {
      ticket = gap.refresh();
    } else if (events.mayBeSeatedLater()) {
      task.in(Outbox.OTHER_PARTS_MILLIS);
    } else if (events.mayALaterPartLackASeat()) {
      listAskedFor = 0;
      listedFor = 0;
      task.in(Outbox.OTHER_PARTS_MILLIS);
    } else if (gap.isAnswered(ticket) && mayHaveSuccessor() && listedFor != ticket) {
      askForList();
    } else if (gap.isAnswered(ticket) && gap.isLevel()) {
      outcomes.refuseAll(whyOut(), send -> !queuedSinceAsked.contains(send.id()));
      if (!queuedSinceAsked.isEmpty()) {
        reset();
        task.soon();
      }
    } else if (gap.isAnswered(ticket) && gap.isCurrent() && state.isRestored()) {
      awaitLostAddition(Objects.requireNonNull(state.view().standing().owed()), diversion);
    }
  }

  private boolean mayHaveSuccessor() {
    return gap.isClosed() || state.isRestored();
  }

  /** This part's shard knows nothing of a seat in a later one, whose push may be late. */
  private void askForList() {
    long asked = ticket;
    if (listAskedFor != asked) {
      listAskedFor = asked;
      events.onceSeatsAreListed(
          () -> {
            listedFor = asked;
            task.in(0);
          });
    }
  }

  /** The witness shows entries that may add the user again, and may never be handed back. */
  private void awaitLostAddition(Standing.Owed owed, Diversion diversion) {
    long now = state.steps().nowMillis();
    patience = patience == null ? new Patience(now) : patience;
    // The debt can be much older than the restore's notice, before which nothing is handed back.
    long waitedMillis =
        Math.min(patience.spend(now), state.steps().wallMillis() - owed.sinceMillis());
    if (waitedMillis < Intake.OVERDUE_MILLIS) {
      task.in(Outbox.OTHER_PARTS_MILLIS);
    } else {
      var _ = diversion.endThoseThatStay();
      diversion.refuseAll(whyOut());
    }
  }

  private Refusal whyOut() {
    boolean revoked = state.view().access().revoked().contains(state.device());
    return revoked ? Refusal.DEVICE_REVOKED : Refusal.NOT_A_MEMBER;
  }
}
