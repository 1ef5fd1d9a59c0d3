package org.chainmail.device.sending;

import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.step.Task;
import org.jspecify.annotations.Nullable;

/**
 * For a chore that any member could do, where one is enough. Each waits a random time, and the
 * chance of going doubles with every interval in which the first one's entry could have landed.
 */
final class RandomTurn {
  private static final long SEALING_MILLIS = 40;

  /** A distant device's rivals are mostly near, and if it has none its wait is all loss. */
  private static final long LONGEST_LANDING_MILLIS = 80;

  /**
   * For a slow or busy device to check the certificates of a member's devices, and wrap to each.
   */
  private static final long MEMBER_MILLIS = 5;

  private final ConversationState state;
  private final Task task;
  private final boolean leisurely;
  private @Nullable Object chore;
  private long atMillis;

  private RandomTurn(ConversationState state, Task task, boolean leisurely) {
    this.state = state;
    this.task = task;
    this.leisurely = leisurely;
  }

  /** For a chore that sends wait for. */
  static RandomTurn prompt(ConversationState state, Task task) {
    return new RandomTurn(state, task, false);
  }

  /** Its intervals allow for wrapping to every member, and nobody goes in the first. */
  static RandomTurn leisurely(ConversationState state, Task task) {
    return new RandomTurn(state, task, true);
  }

  /** The wait starts again whenever the chore is another. */
  boolean hasComeFor(Object due) {
    if (!due.equals(chore)) {
      chore = due;
      int members = state.view().access().members().size();
      double rivals = members / 2.0;
      double doublings =
          Math.log1p(state.steps().chance().nextDouble() * Math.max(0, rivals - 1)) / Math.log(2);
      long interval =
          Math.min(2 * state.relay().roundTripMillis(), LONGEST_LANDING_MILLIS) + SEALING_MILLIS;
      double waitMillis =
          leisurely ? (1 + doublings) * (interval + members * MEMBER_MILLIS) : doublings * interval;
      atMillis = state.steps().nowMillis() + (long) waitMillis;
    }
    if (state.steps().nowMillis() < atMillis) {
      task.at(atMillis);
      return false;
    }
    return true;
  }
}
