package org.chainmail.device.link;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.client.NoAnswer;
import org.chainmail.client.Refusal;
import org.chainmail.device.host.Callback;
import org.chainmail.device.step.Steps;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;

/**
 * Requests that a caller waits for. Unlike the device's own, they give up after a while.
 *
 * @param waitForATurn for how long a chunk comes back when a busy relay tells it to
 */
public record CallerRequests(
    Steps steps, RelayConnection relay, Requests requests, Duration waitForATurn) {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A file's words wait with it, so it gets no longer than a send does by default. */
  public CallerRequests(Steps steps, RelayConnection relay, Requests requests) {
    this(steps, relay, requests, Duration.ofMinutes(2));
  }

  public CallerRequests inAHurry() {
    return new CallerRequests(steps, relay, requests, Duration.ZERO);
  }

  /** {@code check} gives nothing, or throws a {@code MalformedException}, if the reply is wrong. */
  public <T> void ask(
      int shard,
      DeviceFrame.Builder frame,
      RelayFrame.KindCase expected,
      Function<RelayFrame, Optional<T>> check,
      Callback<T> result) {
    this.<RelayFrame>limited(
        onReply -> requests.ask(shard, frame, onReply).forCaller(),
        result.after(
            reply -> {
              if (reply.getKindCase() == expected) {
                settle(MalformedException.orEmpty(() -> check.apply(reply)), result);
              } else if (reply.getFailure().getFileStore()) {
                result.fail(
                    new NoAnswer(
                        "the hospital's storage for files is down or full. Messages without a file still go"));
              } else if (reply.getFailure().getReason() == Failure.Reason.NOT_FOUND) {
                result.fail(new NotFound(refusal(frame, Failure.Reason.NOT_FOUND)));
              } else {
                result.fail(refusal(frame, reply.getFailure().getReason()));
              }
            }));
  }

  public static <T> void settle(Optional<T> checked, Callback<T> result) {
    checked.ifPresentOrElse(
        result::accept, () -> result.fail("the relay's answer is not what was asked for"));
  }

  /** For a request that {@code start} makes, given what is to take its result. */
  public <T> void limited(Function<Consumer<T>, Requests.Request> start, Callback<T> result) {
    Requests.Request[] started = new Requests.Request[1];
    Task[] limit = new Task[1];
    long lastTurnMillis = steps.nowMillis() + waitForATurn.toMillis();
    limit[0] =
        steps.task(
            () -> {
              if (started[0].mayBeOnItsWay()) {
                limit[0].in(PATIENCE.toMillis());
                return;
              }
              long turnMillis = started[0].turnMillis().orElse(Long.MIN_VALUE);
              long answerDueMillis = turnMillis + PATIENCE.toMillis();
              if (turnMillis <= lastTurnMillis && steps.nowMillis() < answerDueMillis) {
                limit[0].at(answerDueMillis);
                return;
              }
              started[0].cancel();
              if (turnMillis > lastTurnMillis) {
                result.fail(
                    new NoAnswer(
                        "the relay is too busy for files. Messages without a file still go"));
                return;
              }
              String why =
                  relay.connector().problem().map(problem -> " (" + problem + ")").orElse("");
              result.fail(
                  new NoAnswer(
                      "the relay did not answer within " + PATIENCE.toSeconds() + " s" + why));
            });

    limit[0].in(PATIENCE.toMillis());
    started[0] =
        start.apply(
            value -> {
              limit[0].cancel();
              result.accept(value);
            });
  }

  /** In the device's own words, so that a relay cannot put text before a user. */
  private static String refusal(DeviceFrame.Builder request, Failure.Reason reason) {
    return switch (reason) {
      case FORBIDDEN ->
          request.hasPutChunk()
              ? "the relay already holds %d chunks that you uploaded and no message cites"
                  .formatted(Limits.UNCITED_CHUNKS)
              : "the relay refused: " + reason;
      case NOT_FOUND ->
          request.hasPutChunk()
              ? Refusal.NOT_A_MEMBER.explanation()
              : "the relay refused: " + reason;
      case OVER_BUDGET -> Refusal.OVER_BUDGET.explanation();
      case DISK_FULL -> "the relay's disks are nearly full";
      default -> "the relay refused: " + reason;
    };
  }
}
