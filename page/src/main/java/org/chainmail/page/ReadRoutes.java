package org.chainmail.page;

import org.chainmail.device.ConversationCore;

/** What the user has had on screen, and what the other members have. */
record ReadRoutes(Readings readings, MarkTraffic marks, People people) {
  void addTo(Routes routes) {
    routes.get("readers", this::readers);
    routes.post("read", this::read);
    routes.post("skip", this::skip);
    routes.add("POST refresh-read", this::refresh);
  }

  private void readers(ConversationCore conversation, Call call) {
    call.answer(
        marks.of(conversation.id()).entrySet().stream()
            .map(mark -> new Shown.Reader(people.of(mark.getKey()), mark.getValue().seen().list()))
            .toList());
  }

  private void read(ConversationCore conversation, Call call) {
    if (readings.of(conversation.id()).saw(call.request().json().spans("saw"))) {
      marks.onReadHere(conversation.id());
    }
    call.done();
  }

  private void skip(ConversationCore conversation, Call call) {
    if (readings.of(conversation.id()).setAside(call.request().json().number("through"))) {
      marks.onReadHere(conversation.id());
    }
    call.done();
  }

  private void refresh(Call call) {
    marks.refresh();
    call.done();
  }
}
