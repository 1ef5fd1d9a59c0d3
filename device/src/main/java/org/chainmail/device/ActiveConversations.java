package org.chainmail.device;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.jspecify.annotations.Nullable;

/** The conversations with work under way. An idle one takes no memory outside the store. */
final class ActiveConversations {
  private final Map<ConversationId, ActiveConversation> active = new HashMap<>();
  private final Queue<ActiveConversation> used = new ArrayDeque<>(4);
  private final Set<ConversationId> sending = new HashSet<>(2);
  private final DeviceStore store;
  private final Supplier<DeviceServices> services;

  ActiveConversations(DeviceStore store, Supplier<DeviceServices> services) {
    this.store = store;
    this.services = services;
  }

  /** Good for this step. If the store shows unfinished work, that is taken up. */
  ActiveConversation get(ConversationId id) {
    ActiveConversation conversation = active.get(id);
    if (conversation == null) {
      conversation = new ActiveConversation(id, this, services.get());
      active.put(id, conversation);
    }
    if (!conversation.state.isInUse() && conversation.state.view().isUnfinished()) {
      conversation.review();
    }
    return conversation;
  }

  /** As {@link #get}, for news that any of its parts may be waiting for. */
  ActiveConversation review(ConversationId id) {
    ActiveConversation conversation = get(id);
    conversation.review();
    return conversation;
  }

  void reviewAll() {
    active.values().forEach(ActiveConversation::review);
  }

  /** No conversation may be taken up while this is read. */
  Stream<ActiveConversation> stream() {
    return active.values().stream();
  }

  int size() {
    return active.size();
  }

  /** Those in which a send waits for the relay. */
  Set<ConversationId> sending() {
    return sending;
  }

  /** With this step's changes, and without taking the conversation up. */
  @Nullable View view(ConversationId id) {
    return isInUse(id) ? get(id).state.view() : store.view(id);
  }

  long headIndex(ConversationId id) {
    return isInUse(id) ? get(id).state.view().head().index() : store.headIndex(id);
  }

  private boolean isInUse(ConversationId id) {
    ActiveConversation conversation = active.get(id);
    return conversation != null && conversation.state.isInUse();
  }

  void onUse(ActiveConversation conversation) {
    used.add(conversation);
  }

  /** Writes the views that this step has changed, and drops the conversations that are idle. */
  void save() {
    for (ActiveConversation each = used.poll(); each != null; each = used.poll()) {
      each.state.save();
      if (each.isIdle()) {
        each.state.retireTasks();
        active.remove(each.state.id());
      }
    }
  }
}
