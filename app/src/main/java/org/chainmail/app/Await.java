package org.chainmail.app;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Trouble;
import org.chainmail.client.content.Pages;

/** Waits for the client library, which would itself wait for as long as the device is offline. */
final class Await {
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private Await() {}

  static <T> T result(CompletableFuture<T> future) {
    return Pages.await(future);
  }

  /** Says at once what would otherwise end in a timeout. */
  static void requireOnline(Device device) {
    Trouble trouble = device.trouble().orElse(null);
    if (trouble != null) {
      throw Problem.unavailable(
          trouble == Trouble.NO_CONNECTION
              ? "This needs a connection, and there is none just now."
              : trouble.describe(device.connectionProblem()));
    }
  }

  /** For a change to a conversation, which has no place in the page's outbox. */
  static void saved(Send change) throws InterruptedException {
    switch (change.await(PATIENCE)) {
      case Outcome.Saved _ -> {}
      case Outcome.Refused(Refusal reason) ->
          throw Problem.badRequest("That was not done, because " + reason.explanation() + ".");
      case Outcome.Pending _ ->
          throw Problem.unavailable(
              "That is not confirmed yet, and may still go through. Check before you try again.");
    }
  }
}
