package org.chainmail.page;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.chainmail.client.Summary;
import org.chainmail.device.ConversationCore;
import org.chainmail.protocol.ConversationId;

/** Which handler takes which request. Handlers run inside a step, and never wait. */
public final class Routes {
  interface ConversationHandler {
    void handle(ConversationCore conversation, Call call);
  }

  private final Session session;
  private final Map<String, Consumer<Call>> handlers = new HashMap<>();

  Routes(Session session) {
    this.session = session;
  }

  /** A route is like "GET people" or "POST conversations/{id}/send". */
  public void add(String route, Consumer<Call> handler) {
    addEvenIfEnded(
        route,
        call -> {
          session.device().ending().ifPresentOrElse(call::fail, () -> handler.accept(call));
        });
  }

  void addEvenIfEnded(String route, Consumer<Call> handler) {
    handlers.put(route, handler);
  }

  /**
   * An unknown conversation is refused first, since an answer that has begun can only break off.
   */
  void get(String name, ConversationHandler handler) {
    add(
        "GET",
        name,
        (conversation, call) -> {
          summaryOf(conversation);
          handler.handle(conversation, call);
        });
  }

  void post(String name, ConversationHandler handler) {
    add("POST", name, handler);
  }

  private void add(String method, String name, ConversationHandler handler) {
    add(
        method + " conversations/{id}/" + name,
        call ->
            handler.handle(
                session.device().conversation(ConversationId.parse(call.request().id())), call));
  }

  static Summary summaryOf(ConversationCore conversation) {
    return conversation
        .summary()
        .orElseThrow(() -> Problem.notFound("This device has no such conversation."));
  }

  void handle(Call call) {
    Consumer<Call> handler = handlers.get(call.request().route());
    if (handler == null) {
      throw Problem.notFound("There is no such call.");
    }
    handler.accept(call);
  }
}
