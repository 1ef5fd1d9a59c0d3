package org.chainmail.connectors.pipe;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Device;
import org.chainmail.client.events.Event;
import org.chainmail.client.events.Position;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.protocol.ConversationId;

/** One "follow" of all that the user is or comes to be in. */
final class FollowOfAll {
  private static final int BATCH = 1000;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final Caller action;
  private final EventLines events;
  private final Answers output;
  private final PipeRequest request;
  private final Map<ConversationId, Long> firstWanted = new HashMap<>();
  private Position position;

  FollowOfAll(Caller action, Device device, Answers output, PipeRequest request) {
    this.action = action;
    this.output = output;
    this.request = request;
    events = new EventLines(device);
    if (request.conversation() != null
        || request.role() != null
        || request.user() != null
        || request.from() != 0) {
      throw new CommandFailure(
          "With \"all\", name no conversation, and give \"position\" in place of \"from\".");
    }
    position = request.position() == null ? Position.START : Position.parse(request.position());
    Objects.requireNonNullElse(request.positions(), Map.<String, Long>of())
        .forEach(
            (id, from) ->
                firstWanted.put(ConversationId.parse(id), PipeRequest.required(from, id)));
  }

  void run() {
    try {
      while (!action.isUnheard()) {
        giveMore();
      }
    } catch (InterruptedException | ExecutionException | RuntimeException e) {
      output.error(request.ref(), e);
    }
  }

  /** It outlasts an outage in which the device lacks entries that it once had. */
  private void giveMore() throws InterruptedException, ExecutionException {
    try {
      EventLines.Lines lines = events.after(position, BATCH, Duration.ofHours(1));
      lines.all().forEach(this::give);
      position = lines.next();
    } catch (ExecutionException e) {
      if (action.lastingTrouble().isPresent()
          || Throwables.getRootCause(e) instanceof Position.Unknown) {
        throw e;
      }
      action.tell("Still trying to follow, because " + action.explain(e));
      Thread.sleep(PAUSE);
    }
  }

  private void give(EventLines.Line line) {
    Event event = line.event();
    long wanted = firstWanted.getOrDefault(event.conversation(), 0L);
    switch (event.kind()) {
      case MESSAGE, UNLOCKED -> {
        if (event.message().orElseThrow().index() >= wanted) {
          give(event, Wording.name(event.kind()), line.fields().orElseThrow());
        }
      }
      case ALERT -> {} // A pipe gives those unasked.
      case RESTORED ->
          give(
              event,
              "restored",
              new JsonObject().put("successor", event.successor().orElseThrow()));
      default ->
          give(
              event,
              event.kind() == Event.Kind.FORKED ? "error" : "warning",
              new JsonObject()
                  .put("kind", Wording.name(event.kind()))
                  .put("text", event.warning().orElseThrow()));
    }
  }

  private void give(Event event, String name, JsonObject fields) {
    fields.put("conversation", event.conversation()).put("position", event.position());
    output.answer(request, name, fields);
  }
}
