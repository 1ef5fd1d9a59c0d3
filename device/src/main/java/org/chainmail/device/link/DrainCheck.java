package org.chainmail.device.link;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Tells when the connection has drained both ways, by a ping that all who wait share. Before then
 * an answer may only be late, behind a stalled link, a queue at the node or the device's own
 * backlog, and to repeat the request would have the relay do its work twice just when the device
 * can least use it.
 */
final class DrainCheck {
  private final Consumer<Runnable> ping;
  private List<Runnable> waiting = List.of();
  private boolean pinging;

  /** {@code ping} sends one, and runs its argument once that is answered. */
  DrainCheck(Consumer<Runnable> ping) {
    this.ping = ping;
  }

  /** Runs once the node has passed on all that was sent before this call, and has said so. */
  void afterDraining(Runnable then) {
    waiting = waiting.isEmpty() ? new ArrayList<>(1) : waiting;
    waiting.add(then);
    pingIfDue();
  }

  private void pingIfDue() {
    if (pinging || waiting.isEmpty()) {
      return;
    }
    List<Runnable> covered = waiting;
    waiting = List.of();
    pinging = true;
    ping.accept(
        () -> {
          pinging = false;
          covered.forEach(Runnable::run);
          pingIfDue();
        });
  }
}
