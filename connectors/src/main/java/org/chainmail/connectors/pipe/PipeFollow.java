package org.chainmail.connectors.pipe;

import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Subscription;
import org.chainmail.client.content.Reading;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Playback;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.MessageLines;
import org.chainmail.protocol.UserId;

/** One "follow" of a conversation or of a role. */
final class PipeFollow {
  private final Caller action;
  private final Device device;
  private final Answers output;
  private final PipeOrders orders;
  private final PipeRequest request;

  PipeFollow(Caller action, Device device, Answers output, PipeOrders orders, PipeRequest request) {
    this.action = action;
    this.device = device;
    this.output = output;
    this.orders = orders;
    this.request = request;
  }

  void start(PipeAddresses addresses) throws InterruptedException, ExecutionException {
    if (request.position() != null || request.positions() != null) {
      throw new CommandFailure("\"position\" and \"positions\" go with \"all\".");
    }
    Optional<UserId> role = addresses.roleIn(request);
    Conversation named = role.isEmpty() ? addresses.existing(request).getFirst() : null;
    Thread.startVirtualThread(
        named == null
            ? () -> followRole(addresses, role.orElseThrow())
            : () -> follow(named, request.from()));
  }

  private void followRole(PipeAddresses addresses, UserId role) {
    try {
      // In the oldest part, a position from a later one repeats messages but skips none.
      follow(addresses.onceWrittenTo(role).getFirst(), request.from());
    } catch (InterruptedException | ExecutionException | RuntimeException e) {
      output.error(request.ref(), e);
    }
  }

  private void follow(Conversation conversation, long from) {
    Piped given = device.thread().call(core -> orders.shown(core, conversation.id())).join();
    Reading reading = new Reading(device, conversation);
    Playback playback = new Playback(action, device, conversation, reading, /* following= */ true);
    playback.startAt(Math.max(0, from));
    try (Subscription _ = device.listen(playback)) {
      conversation.catchUp().get();
      playback.follow(
          () ->
              given.write(
                  playback,
                  (item, annotations) -> {
                    if (item instanceof Message message) {
                      output.emit(
                          MessageLines.json(message, annotations)
                              .put("event", playback.wasLocked(message) ? "unlocked" : "message")
                              .put("ref", request.ref()));
                    }
                  }),
          warning -> warn(conversation, warning),
          successor -> {
            given.onLedOn();
            output.emit(
                new JsonObject()
                    .put("event", "restored")
                    .put("ref", request.ref())
                    .put("conversation", conversation.id())
                    .put("successor", successor));
            Thread.startVirtualThread(() -> follow(device.conversation(successor), 0));
            return true;
          });
      end(conversation, "TAMPER ALARM: the conversation is forked, and so frozen.");
    } catch (InterruptedException | ExecutionException | RuntimeException e) {
      end(conversation, action.explain(e));
    }
  }

  private void warn(Conversation conversation, String warning) {
    output.emit(
        new JsonObject()
            .put("event", "warning")
            .put("ref", request.ref())
            .put("conversation", conversation.id())
            .put("text", warning));
  }

  private void end(Conversation conversation, String why) {
    output.emit(
        Answers.errorEvent(request.ref(), Answers.Cause.NOT_DONE, why)
            .put("conversation", conversation.id()));
  }
}
