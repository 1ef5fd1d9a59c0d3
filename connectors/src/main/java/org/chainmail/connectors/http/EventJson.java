package org.chainmail.connectors.http;

import java.time.Instant;
import org.chainmail.client.events.Event;
import org.chainmail.connectors.pipe.EventLines;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;

/** An event, the same for a webhook as for a caller who asks. */
final class EventJson {
  private EventJson() {}

  static JsonObject of(EventLines.Line line) {
    Event event = line.event();
    JsonObject json =
        new JsonObject()
            .put("id", event.id())
            .put("type", event.warning().isPresent() ? "warning" : Wording.name(event.kind()))
            .put("timestamp", Instant.ofEpochMilli(event.atMillis()))
            .put("conversation", event.conversation());
    line.fields()
        .ifPresent(it -> json.put(event.kind() == Event.Kind.ALERT ? "alert" : "message", it));
    event.successor().ifPresent(it -> json.put("successor", it));
    event.warning().ifPresent(it -> json.put("kind", Wording.name(event.kind())).put("text", it));
    return json;
  }
}
