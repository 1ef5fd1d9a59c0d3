package org.chainmail.client.store;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Link;
import org.jspecify.annotations.Nullable;

/** A store that lasts as long as the object, for tests and simulations. It can be opened again. */
public class MemoryStore implements DeviceStore {
  private final Map<ConversationId, View> views = new LinkedHashMap<>();
  private final Map<ConversationId, NavigableMap<Long, StoredEntry>> entries = new HashMap<>();
  private final Map<SendId, Outgoing> sends = new LinkedHashMap<>();
  private final Map<ConversationId, Map<SendId, Outgoing>> pending = new HashMap<>();
  private final Map<String, byte[]> notes = new HashMap<>();

  @Override
  public void begin() {}

  @Override
  public void commit() {}

  @Override
  public boolean isDurable() {
    return false;
  }

  @Override
  public boolean isShared() {
    return false;
  }

  @Override
  public List<ConversationId> conversations() {
    return List.copyOf(views.keySet());
  }

  @Override
  public List<ConversationId> lastChangedFirst() {
    return Lists.reverse(conversations());
  }

  @Override
  public long headIndex(ConversationId conversation) {
    View view = view(conversation);
    return view == null ? -1 : view.head().index();
  }

  @Override
  public @Nullable View view(ConversationId conversation) {
    return views.get(conversation);
  }

  @Override
  public void put(View view) {
    views.remove(view.id()); // So that it moves to the end.
    views.put(view.id(), view);
  }

  @Override
  public void put(ConversationId conversation, List<StoredEntry> added) {
    Map<Long, StoredEntry> stored = entries.computeIfAbsent(conversation, _ -> new TreeMap<>());
    added.forEach(entry -> stored.put(entry.index(), entry));
  }

  @Override
  public void put(Outgoing send) {
    sends.put(send.id(), send);
    if (send.isPending()) {
      pending.computeIfAbsent(send.conversation(), _ -> new LinkedHashMap<>()).put(send.id(), send);
    } else {
      dequeue(send);
    }
  }

  private void dequeue(Outgoing send) {
    Map<SendId, Outgoing> queue = pending.get(send.conversation());
    if (queue != null && queue.remove(send.id()) != null && queue.isEmpty()) {
      pending.remove(send.conversation());
    }
  }

  @Override
  public void forget(ConversationId conversation) {
    views.remove(conversation);
  }

  @Override
  public void forget(SendId send) {
    Optional.ofNullable(sends.remove(send)).ifPresent(this::dequeue);
  }

  @Override
  public @Nullable Link link(ConversationId conversation, long index) {
    StoredEntry entry = entriesOf(conversation).get(index);
    return entry == null ? null : entry.link();
  }

  @Override
  public List<StoredEntry> entries(ConversationId conversation, long from, long through) {
    return from > through
        ? List.of()
        : List.copyOf(entriesOf(conversation).subMap(from, true, through, true).values());
  }

  private NavigableMap<Long, StoredEntry> entriesOf(ConversationId conversation) {
    return entries.getOrDefault(conversation, new TreeMap<>());
  }

  @Override
  public @Nullable Outgoing outgoing(SendId send) {
    return sends.get(send);
  }

  @Override
  public List<Outgoing> pending(ConversationId conversation, int limit) {
    Map<SendId, Outgoing> queue = pending.get(conversation);
    return queue == null ? List.of() : Lists.newArrayList(Iterables.limit(queue.values(), limit));
  }

  @Override
  public List<Outgoing> pendingInAny(Set<ConversationId> conversations) {
    return sends.values().stream()
        .filter(send -> send.isPending() && conversations.contains(send.conversation()))
        .toList();
  }

  @Override
  public List<Outgoing> setbacks(ConversationId conversation) {
    return sends.values().stream()
        .filter(send -> send.conversation().equals(conversation))
        .filter(Outgoing::isSetback)
        .toList();
  }

  @Override
  public Set<ConversationId> withPendingSends() {
    return ImmutableSet.copyOf(pending.keySet());
  }

  @Override
  public List<ConversationId> unfinished() {
    return views.values().stream().filter(View::isUnfinished).map(View::id).toList();
  }

  @Override
  public byte @Nullable [] note(String name) {
    return notes.get(name);
  }

  @Override
  public void putNote(String name, byte[] value) {
    notes.put(name, value);
  }

  @Override
  public void close() {}
}
