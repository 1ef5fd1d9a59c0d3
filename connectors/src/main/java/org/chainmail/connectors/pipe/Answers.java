package org.chainmail.connectors.pipe;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.NoAnswer;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Send;
import org.chainmail.client.SendId;
import org.chainmail.client.content.AlertState;
import org.chainmail.connectors.operations.Alerting;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/**
 * The events that answer a program's requests. A send gets one {@code outcome}, or else an {@code
 * error}, and then never lands.
 */
public final class Answers implements DeviceListener {
  /** Past this many unanswered requests of one program, the next is taken only as they end. */
  private static final int WINDOW = 1024;

  private static final Duration AUDIENCE_LIFE = Duration.ofSeconds(10);

  /** Of an error. */
  public enum Cause {
    /** The request can never be right. */
    BAD_REQUEST,
    /** It cannot be done as things stand. */
    NOT_DONE,
    /** A server was silent, so it is worth repeating. */
    NO_ANSWER
  }

  interface Work {
    void run() throws IOException, InterruptedException, ExecutionException;
  }

  private record Asked(PipeRequest request, Send send) {}

  private final Caller action;
  private final Device device;
  private final Consumer<JsonObject> sink;
  private final Order order;
  private final Semaphore window;
  private final Set<Asked> unanswered = Collections.synchronizedSet(new LinkedHashSet<>());
  private final Set<CompletableFuture<?>> beingServed = ConcurrentHashMap.newKeySet();
  private final Set<BooleanSupplier> others = ConcurrentHashMap.newKeySet();
  private final Map<ConversationId, Supplier<List<String>>> audiences = new ConcurrentHashMap<>();

  /** Off the device's thread, which must never wait for the program. */
  private final Executor writer;

  private boolean leftPending;
  private boolean ended;

  public Answers(Caller action, Device device, Order order, Consumer<JsonObject> sink) {
    this.action = action;
    this.device = device;
    this.sink = sink;
    this.order = order;
    writer = order.newExecutor();
    window = new Semaphore(order == Order.AS_GIVEN ? WINDOW : Integer.MAX_VALUE);
  }

  Order order() {
    return order;
  }

  @Override
  public void onMembershipChange(MembershipChange change) {
    audiences.remove(change.conversation());
  }

  @Override
  public void onRolesChanged() {
    audiences.clear();
  }

  @Override
  public void onSettled(ConversationId id, SendId send, Outcome outcome) {
    if (outcome instanceof Outcome.Saved) {
      var _ = device.conversation(id).explainOverruled(); // Even an earlier process's.
    }
  }

  /** For the program's own alerts. */
  public void onAlert(Message alert, AlertState state) {
    writer.execute(() -> emit(Alerting.json(alert, state, device.user()).put("event", "alert")));
  }

  synchronized void emit(JsonObject event) {
    if (!ended) {
      sink.accept(event);
    }
  }

  void answer(PipeRequest request, String event, JsonObject fields) {
    emit(fields.put("event", event).put("ref", request.ref()));
  }

  void error(@Nullable String ref, Throwable why) {
    boolean mayMend =
        !device.isOnline() || Throwables.getCausalChain(why).stream().anyMatch(Answers::isSilence);
    error(ref, mayMend ? Cause.NO_ANSWER : Cause.NOT_DONE, action.explain(why));
  }

  private static boolean isSilence(Throwable why) {
    return why instanceof NoAnswer
        || why instanceof TimeoutException
        || (why instanceof CommandFailure failure && failure.status() == Exit.PENDING);
  }

  void error(@Nullable String ref, Cause cause, String text) {
    emit(errorEvent(ref, cause, text));
  }

  static JsonObject errorEvent(@Nullable String ref, Cause cause, String text) {
    return new JsonObject()
        .put("event", "error")
        .put("ref", ref)
        .put("cause", Wording.name(cause))
        .put("text", text);
  }

  /** Work that throws is answered with an error. */
  CompletableFuture<?> serve(PipeRequest request, Executor executor, Work work)
      throws InterruptedException {
    window.acquire();
    return whileServed(
        CompletableFuture.runAsync(
            () -> {
              try {
                work.run();
              } catch (IOException
                  | InterruptedException
                  | ExecutionException
                  | RuntimeException e) {
                error(request.ref(), e);
              } finally {
                window.release();
              }
            },
            executor));
  }

  @SuppressWarnings("UndefinedEquals") // The very future that was added is removed.
  private CompletableFuture<?> whileServed(CompletableFuture<?> work) {
    beingServed.add(work);
    return work.whenComplete((_, _) -> beingServed.remove(work));
  }

  void onceSettled(PipeRequest request, Send send) throws InterruptedException {
    var _ = whileServed(send.queued()); // One that has a file is stored only once that is saved.
    var _ = answerOnceSettled(request, send).whenComplete((_, _) -> window.release());
    window.acquire();
  }

  /** For work that is being {@linkplain #serve served}, and so has had its room. */
  CompletableFuture<?> answerOnceSettled(PipeRequest request, Send send) {
    Asked asked = new Asked(request, send);
    unanswered.add(asked);
    // The device is asked at once, and not from the writer, so that many answers share a step.
    return send.settled()
        .thenCompose(_ -> send.conversation().explainOverruled().exceptionally(_ -> List.of()))
        .whenCompleteAsync(
            (overruled, failure) -> {
              if (failure == null) {
                Outcome outcome = send.settled().join();
                conclude(asked, outcome, withDetails(asked, outcome, overruled));
              } else if (!action.hasStopped()) {
                fail(asked, failure);
              }
            },
            writer);
  }

  private synchronized void fail(Asked asked, Throwable why) {
    if (unanswered.remove(asked)) {
      error(asked.request.ref(), why);
    }
  }

  private synchronized void conclude(Asked asked, Outcome outcome, JsonObject event) {
    if (unanswered.remove(asked)) {
      leftPending |= outcome instanceof Outcome.Pending;
      answer(asked.request, "outcome", event);
    }
  }

  private JsonObject withDetails(Asked asked, Outcome outcome, List<Overruled> overruled) {
    Send send = asked.send;
    JsonObject event = Wording.json(send, outcome);
    overruled.stream()
        .filter(went -> went.id().equals(send.id()))
        .forEach(went -> event.put("despite", Wording.name(went.stop())));
    try {
      List<String> cautions = cautions(send.conversation());
      if (!cautions.isEmpty()) {
        event.put("cautions", cautions);
      }
      if (Wording.namedAStranger(outcome)) {
        event.put(
            "unknown",
            device.colleagues().notOnStaff(PipeRequest.users(asked.request.add())).join());
      }
    } catch (RuntimeException e) {
      action.tell("An outcome lacks its details: " + action.explain(e));
    }
    return event;
  }

  /** A feed sends thousands a second, so the relay is asked only now and then. */
  private List<String> cautions(Conversation conversation) {
    return audiences
        .computeIfAbsent(
            conversation.id(),
            _ ->
                Suppliers.memoizeWithExpiration(
                    () -> action.cautionsAbout(conversation), AUDIENCE_LIFE))
        .get();
  }

  /** For a request that has had its answer, though its sends may still be pending. */
  public void alsoAwait(BooleanSupplier hasEnded) {
    others.removeIf(BooleanSupplier::getAsBoolean);
    others.add(hasEnded);
  }

  /**
   * Once every request has been served. False if some are still under way after the caller's
   * patience.
   */
  public boolean awaitOutcomes() {
    List.copyOf(beingServed).forEach(it -> it.handle((_, _) -> true).join());
    return action.waitsUntil(
        () -> {
          others.removeIf(BooleanSupplier::getAsBoolean);
          return unanswered.isEmpty() && others.isEmpty();
        });
  }

  /**
   * Answers what is still open, and writes nothing after that. A send that was being written when
   * the disk failed gets no answer, as in a crash: nothing shows whether the disk kept it.
   *
   * @return whether any outcome was pending
   */
  public synchronized boolean end(@Nullable String trouble) {
    for (Asked asked : List.copyOf(unanswered)) {
      CompletableFuture<Outcome> settled = asked.send.settled();
      if (settled.isCompletedExceptionally() && !action.hasStopped()) {
        fail(asked, settled.exceptionNow());
      } else if (asked.send.queued().state() == CompletableFuture.State.SUCCESS) {
        Outcome outcome =
            settled.state() == CompletableFuture.State.SUCCESS
                ? settled.resultNow()
                : action.asLeft(asked.send, Outcome.PENDING);
        conclude(asked, outcome, Wording.json(asked.send, outcome));
      } else {
        leftPending = true;
      }
    }
    if (trouble != null) {
      error(null, Cause.NO_ANSWER, trouble);
    }
    ended = true;
    return leftPending;
  }
}
