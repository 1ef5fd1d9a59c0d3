package org.chainmail.app;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.chainmail.app.http.Call;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;

/** Reading a conversation, and changing who is in it. */
final class ConversationRoutes {
  record Seating(List<String> users, boolean admin) {
    Seating {
      users = List.copyOf(users);
    }
  }

  record Removal(String user) {
    Removal {
      Objects.requireNonNull(user);
    }
  }

  private final Device device;
  private final Presenter presenter;
  private final OnScreen onScreen;

  ConversationRoutes(Device device, Presenter presenter, OnScreen onScreen) {
    this.device = device;
    this.presenter = presenter;
    this.onScreen = onScreen;
  }

  void addTo(Routes routes) {
    routes.get("page", this::page);
    routes.post("catch-up", this::catchUp);
    routes.post("add", this::add);
    routes.post("rights", this::setRights);
    routes.post("remove", this::remove);
  }

  private void page(Conversation conversation, Call call) throws IOException {
    call.answer(presenter.page(conversation, call.number("from"), call.number("through")));
    onScreen.renew(conversation.id());
  }

  private void catchUp(Conversation conversation, Call call) throws IOException {
    Await.requireOnline(device);
    Await.result(conversation.catchUp());
    call.done();
  }

  private void add(Conversation conversation, Call call) throws IOException, InterruptedException {
    seat(call, seats -> conversation.changeMembers(List.of(), seats));
  }

  private void setRights(Conversation conversation, Call call)
      throws IOException, InterruptedException {
    seat(call, conversation::changeRights);
  }

  private void seat(Call call, Function<List<Control.Seat>, Send> change)
      throws IOException, InterruptedException {
    Seating seating = call.json(Seating.class);
    List<Control.Seat> seats =
        seating.users.stream()
            .map(user -> new Control.Seat(new UserId(user), seating.admin))
            .toList();
    Await.requireOnline(device);
    Await.saved(change.apply(seats));
    call.done();
  }

  private void remove(Conversation conversation, Call call)
      throws IOException, InterruptedException {
    UserId user = new UserId(call.json(Removal.class).user);
    Await.requireOnline(device);
    Await.saved(user.equals(device.user()) ? conversation.leave() : conversation.remove(user));
    call.done();
  }
}
