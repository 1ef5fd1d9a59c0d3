package org.chainmail.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.chainmail.client.content.AlertState;
import org.chainmail.client.host.CoreThread;

/**
 * Urgent messages that one person takes. Send one with {@code Content.asAlert}, and follow it with
 * {@link #follow}. Thread-safe, and no call blocks.
 */
public final class Alerts {
  private final CoreThread thread;

  Alerts(CoreThread thread) {
    this.thread = thread;
  }

  /**
   * Completes once the ward's order has decided. The alert is the user's only if the state {@link
   * AlertState#isWith is with} them. While it is under way, or if it fails, it is not.
   */
  public CompletableFuture<AlertState> take(Message alert) {
    return thread.ask((core, result) -> core.alerts().take(alert, result));
  }

  /** Completes once that is saved. The others are then called again. */
  public CompletableFuture<AlertState> giveBack(Message alert) {
    return thread.ask((core, result) -> core.alerts().giveBack(alert, result));
  }

  /** Ends one of the user's own that nobody has taken, since they have reached someone. */
  public CompletableFuture<AlertState> callOff(Message own) {
    return thread.ask((core, result) -> core.alerts().callOff(own, result));
  }

  /**
   * Tells of each of the user's own alerts that is open, and then of every change to any, such as
   * that it is taken or that they must phone. It is called as a {@link DeviceListener} is, for as
   * long as the device is open.
   */
  public CompletableFuture<Void> follow(BiConsumer<Message, AlertState> follower) {
    return thread.perform(core -> core.alerts().follow(follower));
  }

  /** Once the device has caught up. It fails unless the message is an alert. */
  public CompletableFuture<AlertState> current(Message alert) {
    return thread.ask((core, result) -> core.alerts().whenCurrent(alert, result));
  }

  /** By what the device holds. Empty unless it is an alert. */
  public CompletableFuture<Optional<AlertState>> stateOf(Message message) {
    return thread.call(core -> core.alerts().stateOf(message));
  }
}
