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

  private final ConversationState state;
  private final Task task;
  private @Nullable Object chore;
  private long atMillis;

  RandomTurn(ConversationState state, Task task) {
    this.state = state;
    this.task = task;
  }

  /** The wait starts again whenever the chore is another. */
  boolean hasComeFor(Object due) {
    if (!due.equals(chore)) {
      chore = due;
      double rivals = state.view().access().members().size() / 2.0;
      double doublings =
          Math.log1p(state.steps().chance().nextDouble() * Math.max(0, rivals - 1)) / Math.log(2);
      long interval =
          Math.min(2 * state.relay().roundTripMillis(), LONGEST_LANDING_MILLIS) + SEALING_MILLIS;
      atMillis = state.steps().nowMillis() + (long) (doublings * interval);
    }
    if (state.steps().nowMillis() < atMillis) {
      task.at(atMillis);
      return false;
    }
    return true;
  }
}
