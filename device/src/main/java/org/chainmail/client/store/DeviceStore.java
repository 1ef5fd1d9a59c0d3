package org.chainmail.client.store;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.chainmail.client.SendId;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Link;
import org.jspecify.annotations.Nullable;

/**
 * Where a device keeps its state. One device uses it, from one thread, in transactions. The device
 * keeps no copy of a view or of the outbox, so reading what it has just used must be cheap.
 */
public interface DeviceStore extends AutoCloseable {
  /** Starts a transaction, in which no other process can change the store. */
  void begin();

  /** Makes the transaction durable. */
  void commit();

  /** Whether other processes may change the store between transactions. */
  boolean isShared();

  /** Whether it lies on a disk, and so has room for more than memory would. */
  default boolean isDurable() {
    return true;
  }

  /** At least the conversations whose views another process has changed since the last call. */
  default List<ConversationId> changedElsewhere() {
    return List.of();
  }

  /**
   * Whether this store is a copy, such as a restored backup, of the one that was last used. Asked
   * once, in the first transaction, after which the copy counts as the original.
   */
  default boolean claimIfCopied() {
    return false;
  }

  List<ConversationId> conversations();

  /** The same, in that order if the store keeps it. */
  default List<ConversationId> lastChangedFirst() {
    return conversations();
  }

  /** It grows with each change to a view that has entries. Always 0 if the store keeps no count. */
  default long revision() {
    return 0;
  }

  /** At least those whose views have changed since the store had that {@link #revision}. */
  default List<ConversationId> changedSince(long revision) {
    return lastChangedFirst();
  }

  /** At least those that have this {@linkplain Labels label}. */
  default List<ConversationId> labelled(String label) {
    return conversations();
  }

  /** The index of a view's head, or -1. */
  long headIndex(ConversationId conversation);

  /** How many entries all chains have reached, stored here or not. */
  default long entryTotal() {
    return headIndexes().values().stream().mapToLong(index -> index + 1).sum();
  }

  /** That of every conversation. Good until the store next changes. */
  default Map<ConversationId, Long> headIndexes() {
    return conversations().stream().collect(Collectors.toMap(id -> id, this::headIndex));
  }

  @Nullable View view(ConversationId conversation);

  void put(View view);

  /** Drops a view whose chain is empty. */
  void forget(ConversationId conversation);

  /** Stores consecutive entries that come just after, or just before, those already stored. */
  void put(ConversationId conversation, List<StoredEntry> entries);

  /** Puts an entry whose body is erased in the place of the stored one, leaving no trace of it. */
  default void replace(ConversationId conversation, StoredEntry erased) {
    put(conversation, List.of(erased));
  }

  /** Needed for every index from the view's oldest on that a base or a Merkle proof can name. */
  @Nullable Link link(ConversationId conversation, long index);

  /** The stored entries with indexes {@code from} to {@code through}, in order. */
  List<StoredEntry> entries(ConversationId conversation, long from, long through);

  /**
   * The indexes of the stored entries that {@linkplain StoredEntry#changesRoster change the
   * roster}.
   */
  default List<Long> rosterIndexes(ConversationId conversation) {
    return entries(conversation, 0, headIndex(conversation)).stream()
        .filter(StoredEntry::changesRoster)
        .map(StoredEntry::index)
        .toList();
  }

  /** Adds a send to the end of its conversation's outbox, or replaces it where it stands. */
  void put(Outgoing send);

  @Nullable Outgoing outgoing(SendId send);

  /** The first pending sends, in order. This is on the path of every delivery. */
  List<Outgoing> pending(ConversationId conversation, int limit);

  /** The pending sends of several conversations, in the one order in which they were added. */
  List<Outgoing> pendingInAny(Set<ConversationId> conversations);

  /** Those that {@linkplain Outgoing#isSetback ended otherwise than was meant}, in order. */
  List<Outgoing> setbacks(ConversationId conversation);

  /** The same without refused messages, of which a feed may have too many to read each time. */
  default List<Outgoing> unusualSetbacks(ConversationId conversation) {
    return setbacks(conversation).stream().filter(it -> !it.isRefusedMessage()).toList();
  }

  void forget(SendId send);

  Set<ConversationId> withPendingSends();

  /** Those whose view {@linkplain View#isUnfinished is unfinished}. Asked once, at the start. */
  default List<ConversationId> unfinished() {
    return List.of();
  }

  byte @Nullable [] note(String name);

  /** One that an {@link org.chainmail.protocol.Encoder} wrote. */
  default <T> Optional<T> note(String name, Function<Decoder, T> read) {
    return Optional.ofNullable(note(name))
        .map(stored -> Decoder.whole(stored, "a stored note", read));
  }

  void putNote(String name, byte[] value);

  /** Has a note that is no secret, and never changes, outlast any damage to the store. */
  default void keepApart(String name) {}

  /** Abandons any open transaction. */
  @Override
  void close();
}
