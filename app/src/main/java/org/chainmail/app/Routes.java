package org.chainmail.app;

import java.io.IOException;
import org.chainmail.app.http.Call;
import org.chainmail.app.http.LoopbackServer;
import org.chainmail.app.http.Problem;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Trouble;
import org.chainmail.protocol.ConversationId;

/** Routes the calls under "conversations/{id}/". */
record Routes(LoopbackServer server, Device device) {
  interface Handler {
    void handle(Conversation conversation, Call call) throws IOException, InterruptedException;
  }

  /**
   * An unknown conversation is refused first, since an answer that has begun can only break off.
   */
  void get(String name, Handler handler) {
    add(
        "GET",
        name,
        (conversation, call) -> {
          if (Await.result(conversation.summary().handle((known, _) -> known == null))
              && device.trouble().filter(it -> it != Trouble.NO_CONNECTION).isEmpty()) {
            throw Problem.notFound("This device has no such conversation.");
          }
          handler.handle(conversation, call);
        });
  }

  void post(String name, Handler handler) {
    add("POST", name, handler);
  }

  private void add(String method, String name, Handler handler) {
    server.route(
        method + " conversations/{id}/" + name,
        call -> handler.handle(device.conversation(ConversationId.parse(call.id())), call));
  }
}
