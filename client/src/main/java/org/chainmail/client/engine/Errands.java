package org.chainmail.client.engine;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.chainmail.client.Refusal;
import org.chainmail.protocol.Limits;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;

/** Requests that a caller waits for. Unlike the device's own, they give up after a while. */
final class Errands {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private Errands() {}

  /** From any thread. {@code check} runs in a step, and gives nothing if the reply is wrong. */
  static <T> CompletableFuture<T> run(
      Engine engine,
      int slot,
      DeviceFrame.Builder frame,
      RelayFrame.KindCase expected,
      Function<RelayFrame, Optional<T>> check) {
    return engine.steps.promise(
        result ->
            limit(
                engine,
                result,
                engine.requests.ask(
                    slot,
                    frame,
                    reply -> {
                      if (reply.getKindCase() == expected) {
                        settle(engine, result, check.apply(reply));
                      } else {
                        engine.steps.fail(result, refusal(frame, reply.getFailure().getReason()));
                      }
                    })));
  }

  /** In the device's own words, so that a relay cannot put text before a user. */
  private static String refusal(DeviceFrame.Builder request, Failure.Reason reason) {
    return switch (reason) {
      case FORBIDDEN ->
          request.hasPutChunk()
              ? "the relay already holds %d chunks that you uploaded and no message cites"
                  .formatted(Limits.UNCITED_CHUNKS)
              : "the relay refused: " + reason;
      case OVER_BUDGET -> Refusal.OVER_BUDGET.explanation();
      case DISK_FULL -> "the relay's disks are nearly full";
      default -> "the relay refused: " + reason;
    };
  }

  static <T> void settle(Engine engine, CompletableFuture<T> result, Optional<T> checked) {
    checked.ifPresentOrElse(
        value -> engine.steps.complete(result, value),
        () -> engine.steps.fail(result, "the relay's answer is not what was asked for"));
  }

  static void limit(Engine engine, CompletableFuture<?> result, Requests.Request request) {
    Runnable giveUp =
        () -> {
          request.cancel();
          String why = engine.uplink.problem().map(problem -> " (" + problem + ")").orElse("");
          engine.steps.fail(
              result, "the relay did not answer within " + PATIENCE.toSeconds() + " s" + why);
        };
    Future<?> timer =
        engine
            .steps
            .loop()
            .schedule(() -> engine.steps.run(giveUp), PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    var _ = result.whenComplete((_, _) -> timer.cancel(false));
  }
}
