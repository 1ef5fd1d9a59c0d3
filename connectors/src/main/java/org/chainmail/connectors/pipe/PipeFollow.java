package org.chainmail.connectors.pipe;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Subscription;
import org.chainmail.client.content.Reading;
import org.chainmail.connectors.operations.Caller;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Playback;
import org.chainmail.connectors.operations.Successors;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.MessageLines;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * One "follow" request: of a conversation, of a role, or of all that the user is or comes to be in.
 */
final class PipeFollow {
  private static final Duration QUIET_WAIT = Duration.ofSeconds(15);

  private final Caller action;
  private final Device device;
  private final Answers output;
  private final PipeOrders orders;
  private final PipeRequest request;
  private final Map<ConversationId, Long> positions = new HashMap<>();
  private final Set<ConversationId> joined = ConcurrentHashMap.newKeySet();
  private final Set<ConversationId> awaited = ConcurrentHashMap.newKeySet();
  private final Set<ConversationId> overtaken = ConcurrentHashMap.newKeySet();

  PipeFollow(Caller action, Device device, Answers output, PipeOrders orders, PipeRequest request) {
    this.action = action;
    this.device = device;
    this.output = output;
    this.orders = orders;
    this.request = request;
  }

  void start(PipeAddresses addresses) throws InterruptedException, ExecutionException {
    if (request.all()) {
      followAll();
      return;
    }
    if (request.positions() != null) {
      throw new CommandFailure("\"positions\" goes with \"all\".");
    }
    Optional<UserId> role = addresses.roleIn(request);
    Conversation named = role.isEmpty() ? addresses.existing(request).getFirst() : null;
    Thread.startVirtualThread(
        named == null
            ? () -> followRole(addresses, role.orElseThrow())
            : () -> follow(named, request.from()));
  }

  private void followAll() throws InterruptedException, ExecutionException {
    if (request.conversation() != null
        || request.role() != null
        || request.user() != null
        || request.from() != 0) {
      throw new CommandFailure(
          "With \"all\", name no conversation, and give \"positions\" in place of \"from\".");
    }
    if (request.positions() != null) {
      request
          .positions()
          .forEach(
              (id, from) ->
                  positions.put(ConversationId.parse(id), PipeRequest.required(from, id)));
    }
    device.listen(
        new DeviceListener() {
          @Override
          public void onChanged(ConversationId id) {
            if (!joined.contains(id)) {
              Thread.startVirtualThread(() -> joinIfFirstPart(id));
            }
          }
        });
    device.conversationIds().get().forEach(this::joinIfFirstPart);
  }

  /** A later part is joined once the one before it has been given. */
  private void joinIfFirstPart(ConversationId id) {
    if (Successors.isFirst(device, id)) {
      join(id);
    } else if (Successors.gapBefore(device, device.conversation(id)).isPresent()
        && awaited.add(id)) {
      Thread.startVirtualThread(() -> warnIfStillAwaited(device.conversation(id)));
    }
  }

  private void warnIfStillAwaited(Conversation part) {
    Uninterruptibles.sleepUninterruptibly(QUIET_WAIT);
    if (!joined.contains(part.id()) && Successors.gapBefore(device, part).isPresent()) {
      warn(part, "Its messages wait for the relay to supply the part from before a restore.");
    }
  }

  private void join(ConversationId id) {
    if (joined.add(id)) {
      Thread.startVirtualThread(
          () -> follow(device.conversation(id), positions.getOrDefault(id, 0L)));
    }
  }

  private void followRole(PipeAddresses addresses, UserId role) {
    try {
      // In the oldest part, a position from a later one repeats messages but skips none.
      follow(addresses.onceWrittenTo(role).getFirst(), request.from());
    } catch (InterruptedException | ExecutionException | RuntimeException e) {
      output.error(request.ref(), action.explain(e));
    }
  }

  private void follow(Conversation conversation, long from) {
    Piped given = device.thread().call(core -> orders.shown(core, conversation.id())).join();
    Reading reading = new Reading(device, conversation);
    Playback playback = new Playback(action, device, conversation, reading, /* following= */ true);
    playback.startAt(Math.max(0, from));
    try (Subscription _ = device.listen(playback)) {
      conversation.catchUp().get();
      Successors.gapBefore(device, conversation)
          .filter(_ -> request.all())
          .ifPresent(
              gap -> {
                Charter.Restored cited =
                    conversation.summary().join().charter().restored().orElseThrow();
                overtaken.add(cited.predecessor());
                warn(conversation, gap);
              });
      playback.follow(
          () ->
              given.write(
                  playback,
                  (item, annotations) -> {
                    if (item instanceof Message message) {
                      if (overtaken.remove(conversation.id())) {
                        warn(
                            conversation,
                            "OUT OF ORDER: this part's next messages are from before a restore, and later ones have been given already.");
                      }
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
            join(successor);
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
    output.emit(Answers.errorEvent(request.ref(), why).put("conversation", conversation.id()));
  }
}
