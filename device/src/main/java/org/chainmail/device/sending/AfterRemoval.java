package org.chainmail.device.sending;

import java.util.List;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;

/**
 * Who waits while a removal has been delivered and no epoch has followed. Each removal is delivered
 * by itself, so its epoch, or the next removal, may be just behind. The task runs when a wait ends.
 */
final class AfterRemoval {
  private static final long RIVALS_MILLIS = 100;
  private static final long SENDERS_MILLIS = 2000;
  private static final long PAUSE_STEP_MILLIS = 25;
  private static final long LONGEST_PAUSE_MILLIS = 200;

  private final ConversationState state;
  private final Task task;
  private long closing = -1;
  private long sinceMillis;
  private long pauseMillis;

  AfterRemoval(ConversationState state, Task task) {
    this.state = state;
    this.task = task;
  }

  /** An epoch that was sealed now could not pass on the key that is about to arrive. */
  boolean holdsRivals() {
    return lastsFor(RIVALS_MILLIS);
  }

  /** The remover has uploaded keys for the epoch, whereas each sender would wrap to everyone. */
  boolean holdsSenders() {
    return lastsFor(SENDERS_MILLIS);
  }

  /** Of those who went alone together, each would otherwise make an epoch after every removal. */
  boolean holdsRemover() {
    return lastsFor(pauseMillis);
  }

  void onOwnRemovalSealed() {
    pauseMillis = 0;
  }

  void onOwnEpochSealed() {
    pauseMillis = Math.min(pauseMillis + PAUSE_STEP_MILLIS, LONGEST_PAUSE_MILLIS);
  }

  private boolean lastsFor(long millis) {
    Access access = state.view().access();
    if (!access.openEpochs().isEmpty() || !wasClosedByRemover(access)) {
      return false;
    }
    if (closing != access.closings()) {
      closing = access.closings();
      sinceMillis = state.steps().nowMillis();
    }
    boolean lasts = state.steps().nowMillis() < sinceMillis + millis;
    if (lasts) {
      task.at(sinceMillis + millis);
    }
    return lasts;
  }

  private boolean wasClosedByRemover(Access access) {
    List<RosterStep> steps = state.view().roster().steps();
    return !steps.isEmpty()
        && steps.getLast().control() instanceof Control.Members change
        && change.warrant().isEmpty()
        && !change.removed().isEmpty()
        && access.isMember(steps.getLast().sender());
  }
}
