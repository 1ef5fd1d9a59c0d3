package org.chainmail.page;

import java.util.List;
import org.chainmail.device.ConversationCore;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;

/** Reading a conversation, and changing who is in it. */
record ConversationRoutes(Session session, Presenter presenter, OnScreen onScreen) {
  void addTo(Routes routes) {
    routes.get("page", this::page);
    routes.post("catch-up", this::catchUp);
    routes.post("add", this::add);
    routes.post("rights", this::setRights);
    routes.post("remove", this::remove);
    routes.post("rename", this::rename);
    routes.post("tag", this::tag);
  }

  private void page(ConversationCore conversation, Call call) {
    Request request = call.request();
    presenter.page(conversation, request.number("from"), request.number("through"), call);
    onScreen.renew(conversation.id());
  }

  private void catchUp(ConversationCore conversation, Call call) {
    session.requireOnline();
    conversation.catchUp(call.then(_ -> call.done()));
  }

  private void add(ConversationCore conversation, Call call) {
    change(conversation, List.of(), seats(call), call);
  }

  private void setRights(ConversationCore conversation, Call call) {
    List<Control.Seat> seats = seats(call);
    session.requireOnline();
    conversation.changeRights(
        seats, session.device().newSendId(), call.untilSaved(_ -> call.done()));
  }

  private void rename(ConversationCore conversation, Call call) {
    session.requireOnline();
    Fields asked = call.request().json();
    String title = asked.text("title");
    if (!asked.flag("again")
        && session.device().conversationsTitledLike(title).stream()
            .anyMatch(other -> !other.id().equals(conversation.id()))) {
      throw Titles.inUse(title);
    }
    conversation.rename(title, session.device().newSendId(), call.untilSaved(_ -> call.done()));
  }

  private void tag(ConversationCore conversation, Call call) {
    session.requireOnline();
    conversation.tag(
        call.request().json().patient(),
        session.device().newSendId(),
        call.untilSaved(_ -> call.done()));
  }

  private void remove(ConversationCore conversation, Call call) {
    change(conversation, List.of(new UserId(call.request().json().text("user"))), List.of(), call);
  }

  private void change(
      ConversationCore conversation, List<UserId> removed, List<Control.Seat> added, Call call) {
    session.requireOnline();
    conversation.changeMembers(
        removed, added, session.device().newSendId(), call.untilSaved(_ -> call.done()));
  }

  private static List<Control.Seat> seats(Call call) {
    Fields seating = call.request().json();
    return seating.texts("users").stream()
        .map(user -> new Control.Seat(new UserId(user), seating.flag("admin")))
        .toList();
  }
}
