package org.chainmail.client.engine;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * For a chore that any member could do, where one is enough. Each waits a random time, and the
 * chance of going doubles with every interval in which the first one's entry could have landed.
 */
final class Turn {
  private static final long SEALING_MILLIS = 40;

  private final Room room;
  private @Nullable Object chore;
  private long atMillis;

  Turn(Room room) {
    this.room = room;
  }

  /** The wait starts again whenever the chore is another. */
  boolean hasComeFor(Object due) {
    if (!due.equals(chore)) {
      chore = due;
      double rivals = room.view().access().members().size() / 2.0;
      double doublings =
          Math.log1p(ThreadLocalRandom.current().nextDouble() * Math.max(0, rivals - 1))
              / Math.log(2);
      long interval = 2 * room.engine.uplink.liveness().roundTripMillis() + SEALING_MILLIS;
      atMillis = Steps.nowMillis() + (long) (doublings * interval);
    }
    if (Steps.nowMillis() < atMillis) {
      room.wakeup().at(atMillis);
      return false;
    }
    return true;
  }
}
