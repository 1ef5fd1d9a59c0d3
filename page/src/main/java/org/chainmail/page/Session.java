package org.chainmail.page;

import java.time.Duration;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Trouble;
import org.chainmail.client.store.StoreFailure;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.UserId;

/** One opening of a device, as the logic behind the page uses it. */
record Session(DeviceCore device, PageHost host) {
  UserId user() {
    return device.signer().certificate().subject();
  }

  boolean isOnline() {
    return device.trouble().isEmpty();
  }

  boolean hasEnded() {
    return device.ending().isPresent();
  }

  /** Says at once what would otherwise end in a timeout. */
  void requireOnline() {
    Trouble trouble = device.trouble().orElse(null);
    if (trouble != null) {
      throw Problem.unavailable(
          trouble == Trouble.NO_CONNECTION
              ? "This needs a connection, and there is none just now."
              : trouble.describe(device.connectionProblem()));
    }
  }

  /** Nothing reaches the page that a crash could take back. */
  void afterCommit(Runnable effect) {
    if (hasEnded()) {
      effect.run();
    } else {
      device.afterCommit(effect);
    }
  }

  /** A failure of the page's work is the page's to hear. That of the store must stop the device. */
  static void attempt(Runnable work, Consumer<RuntimeException> onFailure) {
    try {
      work.run();
    } catch (StoreFailure e) {
      throw e;
    } catch (RuntimeException e) {
      onFailure.accept(e);
    }
  }

  /** For work that nobody waits for, and that has no use once the device has ended. */
  void after(Duration delay, Runnable work) {
    host.after(
        delay,
        () -> {
          if (!hasEnded()) {
            attempt(work, e -> host.report("The page's background work failed", e));
          }
        });
  }

  /** Takes a command's result into a step. */
  <T> Callback<T> resuming(Consumer<T> onValue, Consumer<ChainmailException> onFailure) {
    return Callback.of(
        value -> after(Duration.ZERO, () -> onValue.accept(value)),
        why -> after(Duration.ZERO, () -> onFailure.accept(why)));
  }
}
