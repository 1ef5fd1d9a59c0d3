package org.chainmail.app;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.io.IOException;
import java.util.List;
import org.chainmail.app.http.Call;
import org.chainmail.client.Conversation;
import org.chainmail.client.Spans;

/** What the user has had on screen, and what the other members have. */
record ReadRoutes(Readings readings, MarkTraffic marks, People people) {
  record Seen(List<Spans.Span> saw) {
    Seen {
      saw = List.copyOf(saw);
    }
  }

  record Skip(@JsonProperty(required = true) long through) {}

  void addTo(Routes routes) {
    routes.get("readers", this::readers);
    routes.post("read", this::read);
    routes.post("skip", this::skip);
    routes.server().route("POST refresh-read", this::refresh);
  }

  private void readers(Conversation conversation, Call call) throws IOException {
    call.answer(
        marks.of(conversation.id()).entrySet().stream()
            .map(mark -> new View.Reader(people.of(mark.getKey()), mark.getValue().seen().list()))
            .toList());
  }

  private void read(Conversation conversation, Call call) throws IOException {
    if (readings.of(conversation.id()).saw(Spans.of(call.json(Seen.class).saw))) {
      marks.onReadHere(conversation.id());
    }
    call.done();
  }

  private void skip(Conversation conversation, Call call) throws IOException {
    if (readings.of(conversation.id()).setAside(call.json(Skip.class).through)) {
      marks.onReadHere(conversation.id());
    }
    call.done();
  }

  private void refresh(Call call) throws IOException {
    marks.refresh();
    call.done();
  }
}
