package org.chainmail.lab.bench.worker;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Device;
import org.chainmail.client.host.CoreThread;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.content.ConversationReading;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * What the app works out for its list whenever a conversation changes: the last message, what is
 * unread and what is owed. As in the app, that is a later step of the device, and changes that wait
 * for it merge. Thread-safe.
 */
final class ConversationList {
  private final UserId user;
  private final CoreThread thread;
  private final Map<ConversationId, ConversationReading> readings = new HashMap<>();
  private final Map<ConversationId, CompletableFuture<Void>> waiting = new HashMap<>();

  ConversationList(Device device) {
    user = device.user();
    thread = device.thread();
  }

  /** Completes once the conversation's line takes in all that the device has shown so far. */
  synchronized CompletableFuture<Void> update(ConversationId id) {
    return waiting.computeIfAbsent(
        id, _ -> thread.perform(core -> list(id, core.conversation(id))));
  }

  private void list(ConversationId id, ConversationCore conversation) {
    synchronized (this) {
      waiting.remove(id);
    }
    var _ =
        readings
            .computeIfAbsent(id, _ -> new ConversationReading(user, conversation.history()))
            .overview(conversation.summary().orElseThrow());
  }

  /** Waits for what is under way, so call it off the loop, once the device shows nothing more. */
  void finish() {
    thread.perform(_ -> {}).exceptionally(_ -> null).join();
  }
}
