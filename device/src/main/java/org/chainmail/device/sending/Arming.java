package org.chainmail.device.sending;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.step.Task;

/**
 * Holds a run with an urgent message until the authority is set to wake its readers, since the
 * message may be saved and this device never hear of it. A silent authority holds it only briefly.
 */
final class Arming {
  private static final long LONGEST_HOLD_MILLIS = 1000;

  private static final long CATCHING_UP_MILLIS = 200;

  /** Well within the authority's delay, which starts again each time. */
  private static final long GOOD_FOR_MILLIS = 5000;

  private final ConversationState state;
  private final Task task;
  private final Wakes.Duties duties;
  private final List<Outgoing> urgent = new ArrayList<>();
  private final List<Outgoing> mayKeepUrgency = new ArrayList<>();
  private long goodUntilMillis;
  private long heldUntilMillis;
  private long awaitedIndex = Long.MAX_VALUE;
  private long caughtUpUntilMillis;

  Arming(ConversationState state, Task task, Wakes.Duties duties, List<Outgoing> sends) {
    this.state = state;
    this.task = task;
    this.duties = duties;
    sends.stream().filter(Wakes::isUrgent).forEach(urgent::add);
    sends.stream().filter(Wakes::mayKeepUrgency).forEach(mayKeepUrgency::add);
  }

  /** If not, the task is called when it may. */
  boolean mayLeave(Gap gap) {
    if (!mayKeepUrgency.isEmpty() && !hasCaughtUp(gap)) {
      task.in(CATCHING_UP_MILLIS);
      return false;
    }
    long now = state.steps().nowMillis();
    List<Outgoing> found = mayKeepUrgency.stream().filter(duties::keepsUrgency).toList();
    if (mayKeepUrgency.removeAll(found)) {
      urgent.addAll(found);
      goodUntilMillis = now;
    }
    if (!urgent.isEmpty() && now >= goodUntilMillis) {
      goodUntilMillis = now + GOOD_FOR_MILLIS;
      heldUntilMillis = now + LONGEST_HOLD_MILLIS;
      duties.arm(state.view(), urgent, this::release);
    }
    if (now < heldUntilMillis) {
      task.at(heldUntilMillis);
    }
    return now >= heldUntilMillis;
  }

  /**
   * An urgent version may be among what a device missed while it was away. In a busy ward it may
   * never be level, so it waits only for what it knew of when it began to.
   */
  private boolean hasCaughtUp(Gap gap) {
    long now = state.steps().nowMillis();
    if (!gap.isSynced()) {
      awaitedIndex = Long.MAX_VALUE;
      caughtUpUntilMillis = 0;
    } else if (now >= caughtUpUntilMillis) {
      awaitedIndex = Math.min(awaitedIndex, gap.hinted());
      if (state.view().head().index() >= awaitedIndex) {
        awaitedIndex = Long.MAX_VALUE;
        caughtUpUntilMillis = now + GOOD_FOR_MILLIS;
      }
    }
    return now < caughtUpUntilMillis;
  }

  private void release() {
    heldUntilMillis = 0;
    task.soon();
  }
}
