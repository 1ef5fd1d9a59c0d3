package org.chainmail.cli;

import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.cluster.Waiting;
import org.jspecify.annotations.Nullable;

/**
 * A pipe's events. A send that is on the disk gets one {@code outcome} and never an {@code error},
 * since it can land whatever becomes of this process.
 */
final class PipeOutput {
  /** Past this many unanswered sends, the input is read only as they settle. */
  private static final int WINDOW = 1024;

  private static final class Asked {
    final @Nullable String ref;
    final Send send;

    Asked(@Nullable String ref, Send send) {
      this.ref = ref;
      this.send = send;
    }
  }

  private final DeviceAction action;
  private final Semaphore window = new Semaphore(WINDOW);
  private final Set<Asked> unanswered = Collections.synchronizedSet(new LinkedHashSet<>());

  /** In order, and off the device's thread, which must never wait for the program. */
  private final Executor answers = Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());

  /** Only the thread that reads the input uses it. */
  private final List<BooleanSupplier> others = new ArrayList<>();

  private boolean leftPending;
  private boolean ended;

  PipeOutput(DeviceAction action) {
    this.action = action;
  }

  synchronized void emit(JsonObject line) {
    if (!ended) {
      PrintWriter out = action.out();
      out.println(line);
      out.flush();
    }
  }

  /** For the device's thread. */
  void emitSoon(JsonObject line) {
    answers.execute(() -> emit(line));
  }

  void error(@Nullable String ref, String text) {
    emit(errorEvent(ref, text));
  }

  static JsonObject errorEvent(@Nullable String ref, String text) {
    return new JsonObject().put("event", "error").put("ref", ref).put("text", text);
  }

  /** {@code details} adds to the event. It may ask the device, which may have stopped by then. */
  void answerOnceSettled(@Nullable String ref, Send send, BiConsumer<Outcome, JsonObject> details)
      throws InterruptedException {
    Asked asked = new Asked(ref, send);
    unanswered.add(asked);
    window.acquire();
    var _ =
        send.settled()
            .whenCompleteAsync(
                (outcome, failure) -> {
                  if (failure == null) {
                    answer(asked, outcome, details);
                  } else if (!action.hasStopped() && unanswered.remove(asked)) {
                    error(ref, FailureReporter.explain(failure));
                  }
                  window.release();
                },
                answers);
  }

  /** False if some are still under way after that long. */
  boolean awaitOutcomes(Duration patience) throws InterruptedException {
    long endNanos = System.nanoTime() + patience.toNanos();
    return window.tryAcquire(WINDOW, patience.toMillis(), TimeUnit.MILLISECONDS)
        && (haveOthersEnded()
            || Waiting.until(
                Duration.ofNanos(endNanos - System.nanoTime()), this::haveOthersEnded));
  }

  /** For a request that has had its answer, though its sends may still be pending. */
  void alsoAwait(BooleanSupplier hasEnded) {
    others.removeIf(BooleanSupplier::getAsBoolean);
    others.add(hasEnded);
  }

  private boolean haveOthersEnded() {
    others.removeIf(BooleanSupplier::getAsBoolean);
    return others.isEmpty();
  }

  /**
   * Answers what is still open, and writes nothing after that. A send that was being written when
   * the disk failed gets no answer, as in a crash: nothing shows whether the disk kept it.
   *
   * @return whether any outcome was pending
   */
  synchronized boolean end(@Nullable String trouble) {
    for (Asked asked : List.copyOf(unanswered)) {
      if (asked.send.queued().state() == CompletableFuture.State.SUCCESS) {
        CompletableFuture<Outcome> settled = asked.send.settled();
        boolean known = settled.state() == CompletableFuture.State.SUCCESS;
        answer(
            asked,
            known ? settled.resultNow() : action.asLeft(asked.send, Outcome.PENDING),
            (_, _) -> {});
      } else {
        leftPending = true;
      }
    }
    if (trouble != null) {
      error(null, trouble);
    }
    ended = true;
    return leftPending;
  }

  private void answer(Asked asked, Outcome outcome, BiConsumer<Outcome, JsonObject> details) {
    JsonObject event = Wording.json(asked.send.conversation().id(), asked.send.id(), outcome);
    try {
      details.accept(outcome, event);
    } catch (RuntimeException e) {
      action.tell("An outcome lacks its details: " + FailureReporter.explain(e));
    }
    synchronized (this) {
      if (unanswered.remove(asked)) {
        leftPending |= outcome instanceof Outcome.Pending;
        emit(event.put("event", "outcome").put("ref", asked.ref));
      }
    }
  }
}
