package org.chainmail.device.step;

import java.util.List;
import java.util.function.BiConsumer;

/** Goes on once several jobs have all ended. */
public final class Countdown {
  private final Runnable then;
  private int left;

  private Countdown(int left, Runnable then) {
    this.left = left;
    this.then = then;
  }

  /** {@code start} begins the job for one item, and is given what to run when that ends. */
  public static <T> void forEach(List<T> items, BiConsumer<T, Runnable> start, Runnable then) {
    Countdown countdown = new Countdown(items.size() + 1, then);
    items.forEach(item -> start.accept(item, countdown::onEnded));
    countdown.onEnded();
  }

  private void onEnded() {
    if (--left == 0) {
      then.run();
    }
  }
}
