package org.chainmail.connectors.http;

import com.google.common.base.Ascii;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Patience;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.pipe.Answers;
import org.chainmail.connectors.pipe.Operations;
import org.chainmail.connectors.pipe.Order;
import org.chainmail.connectors.pipe.PipeRequest;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.wire.http.HttpService.Response;

/** Takes calls to the {@link Operations}, and waits for the answer to each. Thread-safe. */
final class Calls {
  static final int MOST_OPEN = 4096;
  static final int MOST_FILE_CHARS = 140 << 20;

  private static final String OUTLINE_NOTE = "serve.key.";
  private static final int OUTLINE_BYTES = 16;

  /** The answer is an event of the operations, or fails with a {@link Problem.Found}. */
  private record Open(Call call, CompletableFuture<JsonObject> answer) {}

  private final Caller action;
  private final Device device;
  private final Operations operations;
  private final AtomicLong refs = new AtomicLong();
  private final Map<String, CompletableFuture<JsonObject>> byRef = new ConcurrentHashMap<>();

  /** A caller may repeat a pending call for as long as an outage lasts, at no further cost. */
  private final Map<SendId, Open> byId = new ConcurrentHashMap<>();

  private final Semaphore room = new Semaphore(MOST_OPEN);
  private final Semaphore roomForFiles = new Semaphore(MOST_FILE_CHARS);

  Calls(Caller action, Device device) {
    this.action = action;
    this.device = device;
    Answers answers = new Answers(action, device, Order.APART, this::onEvent);
    device.listen(answers);
    operations = new Operations(action, device, answers);
  }

  private void onEvent(JsonObject event) {
    CompletableFuture<JsonObject> answer = byRef.remove(String.valueOf(event.get("ref")));
    if (answer != null) {
      answer.complete(event.without("ref"));
    }
  }

  Response answer(Call call) throws InterruptedException, ExecutionException {
    String ref = Long.toString(refs.incrementAndGet());
    PipeRequest request = call.toRequest(ref);
    Open own = new Open(call, new CompletableFuture<>());
    Open open = call.id().map(id -> byId.putIfAbsent(id, own)).orElse(own);
    if (!open.call.equals(call)) {
      throw reused();
    }
    CompletableFuture<JsonObject> answer = open.answer;
    if (open.equals(own)) {
      begin(own, request, ref);
    }
    boolean awaitsReceipt = call.route().answer().equals(Route.OUTCOME) && call.id().isPresent();
    // The others wait for the relay by themselves, some of them more than once.
    Duration patience = action.patience().multipliedBy(awaitsReceipt ? 1 : 2);
    if (Patience.finishes(answer, patience)) {
      return response(call, answer.get());
    }
    if (awaitsReceipt) {
      return Problem.json(202, Wording.json(null, call.id().orElseThrow(), Outcome.PENDING));
    }
    throw Problem.NO_ANSWER.because(action.noAnswer() + " It may yet be done.");
  }

  private void begin(Open open, PipeRequest request, String ref) {
    Call call = open.call;
    CompletableFuture<JsonObject> event = new CompletableFuture<>();
    var _ =
        event.whenComplete(
            (fields, failure) -> {
              byRef.remove(ref);
              call.id().ifPresent(byId::remove);
              var _ =
                  failure == null
                      ? open.answer.complete(fields)
                      : open.answer.completeExceptionally(failure);
            });
    try {
      takeRoom(room, 1, event, MOST_OPEN + " requests are unanswered already.");
      takeRoom(roomForFiles, call.fileChars(), event, "Too many files are on their way already.");
      if (call.id().isPresent()) {
        claim(call.id().get(), Arrays.copyOf(call.outline().asBytes(), OUTLINE_BYTES));
      }
      byRef.put(ref, event);
      take(request);
    } catch (InterruptedException | ExecutionException | RuntimeException e) {
      event.completeExceptionally(e);
    }
  }

  private synchronized void take(PipeRequest request) throws InterruptedException {
    try {
      operations.take(request);
    } catch (RuntimeException e) {
      throw Problem.BAD_REQUEST.because(action.explain(e));
    }
  }

  private static void takeRoom(Semaphore room, int amount, CompletableFuture<?> until, String why) {
    if (!room.tryAcquire(amount)) {
      throw Problem.BUSY.because(why);
    }
    var _ = until.whenComplete((_, _) -> room.release(amount));
  }

  /** The note is on disk no later than the request, which is queued after it. */
  private void claim(SendId id, byte[] outline) throws InterruptedException, ExecutionException {
    Optional<byte[]> first = device.note(OUTLINE_NOTE + id).get();
    if (first.isEmpty()) {
      var _ = device.putNote(OUTLINE_NOTE + id, outline);
    } else if (!Arrays.equals(first.get(), outline)) {
      throw reused();
    }
  }

  private static Problem.Found reused() {
    return Problem.KEY_REUSED.because(
        "That " + Call.KEY + " belongs to another request, so this one was not carried out.");
  }

  private Response response(Call call, JsonObject event)
      throws InterruptedException, ExecutionException {
    JsonObject body = event.without("event");
    return switch (String.valueOf(event.get("event"))) {
      case "error" -> throw problemIn(call, event);
      case "acknowledged" -> Problem.json(200, body.put("outcome", "saved"));
      case "alert" -> Problem.json("pending".equals(body.get("stage")) ? 202 : 200, body);
      case "outcome" -> outcome(body);
      default -> Problem.json(200, body);
    };
  }

  private static Response outcome(JsonObject body) {
    if (body.get("reason") instanceof String reason) {
      String why = Refusal.valueOf(Ascii.toUpperCase(reason)).explanation();
      return Problem.json(409, body.put("text", "It was refused, because " + why + "."));
    }
    return Problem.json("saved".equals(body.get("outcome")) ? 200 : 202, body);
  }

  private Problem.Found problemIn(Call call, JsonObject error)
      throws InterruptedException, ExecutionException {
    Problem cause = Problem.valueOf(Ascii.toUpperCase(String.valueOf(error.get("cause"))));
    boolean isTaken = call.id().isPresent() && device.outcome(call.id().get()).get().isPresent();
    return (isTaken && cause == Problem.NOT_DONE ? Problem.KEY_REUSED : cause)
        .because(String.valueOf(error.get("text")));
  }
}
