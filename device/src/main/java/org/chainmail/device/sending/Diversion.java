package org.chainmail.device.sending;

import org.chainmail.client.Refusal;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.step.Task;

/** Ends the sends of a restored conversation, or moves them to its successor in their order. */
public final class Diversion {
  private final ConversationState state;
  private final Task task;
  private final SendOutcomes outcomes;
  private final Outbox outbox;

  Diversion(ConversationState state, Task task, SendOutcomes outcomes, Outbox outbox) {
    this.state = state;
    this.task = task;
    this.outcomes = outcomes;
    this.outbox = outbox;
  }

  /** Lets the sends go on, unless those of an earlier part must go first. */
  void inTurn(Runnable carryOn) {
    task.in(Outbox.OTHER_PARTS_MILLIS);
    if (!awaitsOlderSends()) {
      carryOn.run();
    }
  }

  /** None may overtake those that have yet to move here after a restore. */
  boolean awaitsOlderSends() {
    boolean awaits = state.parts().followsPendingSends(state.view());
    if (awaits) {
      task.in(Outbox.OTHER_PARTS_MILLIS);
    }
    return awaits;
  }

  /** Once nothing more is being handed back. False if none ended. */
  public boolean endThoseThatStay() {
    boolean any = outcomes.endThoseThatStay();
    if (any) {
      outbox.adopt();
    }
    return any;
  }

  /** For those that never left, if there is no successor to take them. */
  public void refuseAll(Refusal why) {
    outcomes.refuseAll(why, _ -> true);
    task.soon();
  }

  /** Ends those that the device queued only to have a successor. */
  public void dropEmptySends() {
    outcomes.refuseAll(Refusal.RESTORED, Outgoing::isEmpty);
    task.soon();
  }

  /** Hands every pending send, in order, to the successor. */
  public void moveTo(Diversion next) {
    outcomes.moveAllTo(next.outcomes);
    next.outbox.onMovedIn();
    task.soon();
  }
}
