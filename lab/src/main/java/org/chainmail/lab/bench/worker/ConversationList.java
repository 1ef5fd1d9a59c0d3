package org.chainmail.lab.bench.worker;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.content.Reading;
import org.chainmail.protocol.ConversationId;

/**
 * What the app works out for its list whenever a conversation changes: the last message, what is
 * unread and what is owed. As in the app, that has a thread of its own, and changes that wait for
 * it merge. Thread-safe.
 */
final class ConversationList {
  private final Device device;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("list").daemon().factory());
  private final Map<ConversationId, Reading> readings = new HashMap<>();
  private final Map<ConversationId, CompletableFuture<Void>> waiting = new HashMap<>();

  ConversationList(Device device) {
    this.device = device;
  }

  /** Completes once the conversation's line takes in all that the device has shown so far. */
  synchronized CompletableFuture<Void> update(ConversationId id) {
    return waiting.computeIfAbsent(id, _ -> CompletableFuture.runAsync(() -> list(id), thread));
  }

  private void list(ConversationId id) {
    synchronized (this) {
      waiting.remove(id);
    }
    Conversation conversation = device.conversation(id);
    var _ =
        readings
            .computeIfAbsent(id, _ -> new Reading(device, conversation))
            .overview(conversation.summary().join());
  }

  /** Finishes what waits, so call it while the device is open, and once it shows nothing more. */
  void close() {
    thread.close();
  }
}
