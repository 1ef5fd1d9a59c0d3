package org.chainmail.connectors.pipe;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Annotations;
import org.chainmail.client.events.Event;
import org.chainmail.client.events.Position;
import org.chainmail.client.store.Recent;
import org.chainmail.connectors.operations.Alerting;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.MessageLines;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.device.content.MessageSource;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.MalformedException;

/** A device's events as programs are given them. Thread-safe. */
public final class EventLines {
  /** For how long it keeps the device's thread from other work. */
  private static final long TURN_NANOS = 5_000_000;

  /** The fields are those of its message or its alert, as these stand now. */
  public record Line(Event event, Optional<JsonObject> fields) {}

  public record Lines(List<Line> all, Position next) {}

  private final Device device;

  /** A message's marks need all that follows it, which a backlog must not read for each batch. */
  private final Map<ConversationId, ConversationReading> behind = new Recent<>(256);

  public EventLines(Device device) {
    this.device = device;
  }

  /** As {@link Device#events}. The messages then count as written to the program. */
  public Lines after(Position position, int most, Duration patience)
      throws InterruptedException, ExecutionException {
    Event.Batch batch =
        device
            .thread()
            .<Event.Batch>ask(
                (core, result) ->
                    core.events()
                        .after(position, most, patience, result.from(it -> Piped.given(core, it))))
            .get();
    Queue<List<Event>> byConversation =
        new ArrayDeque<>(
            batch.events().stream()
                .filter(it -> it.message().isPresent())
                .collect(Collectors.groupingBy(Event::conversation))
                .values());
    Map<Position, JsonObject> fields = new HashMap<>();
    while (!byConversation.isEmpty()) {
      device.thread().perform(core -> describeSome(core, byConversation, fields)).get();
    }
    return new Lines(
        batch.events().stream()
            .map(it -> new Line(it, Optional.ofNullable(fields.get(it.position()))))
            .toList(),
        batch.next());
  }

  private void describeSome(
      DeviceCore core, Queue<List<Event>> left, Map<Position, JsonObject> fields) {
    long start = System.nanoTime();
    try {
      do {
        if (describe(core, left.element(), fields)) {
          left.remove();
        }
      } while (!left.isEmpty() && System.nanoTime() - start < TURN_NANOS);
    } catch (ChainmailException e) {
      // Any other exception would stop the device.
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }

  /** False if it has only read another page of the conversation. */
  private boolean describe(DeviceCore core, List<Event> events, Map<Position, JsonObject> fields) {
    ConversationId id = events.getFirst().conversation();
    MessageSource history = core.conversation(id).history();
    Summary summary = history.summary();
    long first = events.stream().mapToLong(it -> messageOf(it).index()).min().orElseThrow();
    ConversationReading reading =
        behind.computeIfAbsent(id, _ -> new ConversationReading(device.user(), history));
    if (reading.readTowards(first, summary)) {
      return false;
    }
    Annotations annotations = reading.annotationsSince(first, summary);
    for (Event event : events) {
      Message message = messageOf(event);
      Optional<JsonObject> line =
          event.kind() == Event.Kind.ALERT
              ? annotations.alertOf(message).map(it -> Alerting.json(message, it, device.user()))
              : Optional.of(MessageLines.json(message, annotations));
      line.ifPresent(it -> fields.put(event.position(), it));
    }
    if (summary.shown() - first < MessageSource.PAGE_ENTRIES && summary.successor().isEmpty()) {
      behind.remove(id);
    }
    return true;
  }

  private static Message messageOf(Event event) {
    return event.message().orElseThrow();
  }
}
