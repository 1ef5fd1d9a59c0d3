package org.chainmail.web.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.chainmail.client.SendId;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.Recent;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Link;
import org.chainmail.web.js.Table;
import org.jspecify.annotations.Nullable;

/** A device's state in the browser's storage, all of it encrypted. One worker has it open. */
final class BrowserStore implements DeviceStore {
  private static final int NOTES_CACHED = 2048;
  private static final int ENTRIES_CACHED = 4096;
  private static final int LARGEST_CACHED_BYTES = 4096;

  /** Leaves out the chunks of files. */
  private static final int LARGEST_CACHED_NOTE_BYTES = 64 * 1024;

  private record Place(ConversationId conversation, long index) {}

  private final Rows rows;
  private final StoredViews views;
  private final StoredSends sends;
  private final Map<String, Optional<byte[]>> notes = new Recent<>(NOTES_CACHED);
  private final Map<Place, StoredEntry> recentEntries = new Recent<>(ENTRIES_CACHED);

  BrowserStore(Table table) {
    rows = new Rows(table);
    views = new StoredViews(rows, this);
    sends = new StoredSends(rows);
  }

  /** The first write begins the transaction. */
  @Override
  public void begin() {}

  @Override
  public void commit() {
    rows.commit();
  }

  @Override
  public boolean isShared() {
    return false;
  }

  @Override
  public List<ConversationId> conversations() {
    return views.all();
  }

  @Override
  public List<ConversationId> lastChangedFirst() {
    return views.lastChangedFirst();
  }

  @Override
  public List<ConversationId> unfinished() {
    return views.unfinished();
  }

  @Override
  public long headIndex(ConversationId conversation) {
    return views.headIndex(conversation);
  }

  @Override
  public @Nullable View view(ConversationId conversation) {
    return views.get(conversation);
  }

  @Override
  public void put(View view) {
    views.put(view);
  }

  @Override
  public void forget(ConversationId conversation) {
    views.forget(conversation);
  }

  @Override
  public void put(ConversationId conversation, List<StoredEntry> entries) {
    for (StoredEntry stored : entries) {
      Encoder out = stored.link().write(new Encoder(1024).hash(stored.previous()));
      rows.put(
          Shelf.ENTRY.key(conversation, stored.index()),
          out.blob(stored.entry().encode()).toBytes());
      if (stored.changesRoster()) {
        rows.put(Shelf.ROSTER.key(conversation, stored.index()), new byte[0]);
      }
      remember(conversation, stored);
    }
  }

  /** Commits, and gives the room back. */
  void dropEntries(ConversationId conversation, long through) {
    for (Shelf shelf : List.of(Shelf.ENTRY, Shelf.ROSTER)) {
      rows.remove(shelf.key(conversation, 0), shelf.key(conversation, through));
    }
    recentEntries.clear();
    rows.commit();
    rows.shrink();
  }

  @Override
  public @Nullable Link link(ConversationId conversation, long index) {
    List<StoredEntry> found = entries(conversation, index, index);
    return found.isEmpty() ? null : found.getFirst().link();
  }

  @Override
  public List<StoredEntry> entries(ConversationId conversation, long from, long through) {
    List<StoredEntry> found = new ArrayList<>();
    for (long next = Math.max(0, from); next <= through; next++) {
      StoredEntry known = recentEntries.get(new Place(conversation, next));
      if (known != null) {
        found.add(known);
        continue;
      }
      // Mostly either the rest is in memory and this one is too large to be, or none of it is.
      long last = recentEntries.containsKey(new Place(conversation, next + 1)) ? next : through;
      byte[] first = Shelf.ENTRY.key(conversation, next);
      for (Rows.Row row :
          rows.between(first, Shelf.ENTRY.key(conversation, last), Integer.MAX_VALUE)) {
        found.add(remember(conversation, decode(conversation, row)));
      }
      if (last == through) {
        break;
      }
    }
    return found;
  }

  private static StoredEntry decode(ConversationId conversation, Rows.Row row) {
    long index = Shelf.numberIn(row.key());
    return Decoder.whole(
        row.value(),
        "stored entry",
        in ->
            new StoredEntry(
                index, in.hash(), Link.read(in), Entry.decode(conversation, in.blob())));
  }

  /** The page reads the newest entries again with each one that arrives. */
  private StoredEntry remember(ConversationId conversation, StoredEntry stored) {
    if (stored.entry().bodyBytes() <= LARGEST_CACHED_BYTES) {
      recentEntries.put(new Place(conversation, stored.index()), stored);
    }
    return stored;
  }

  @Override
  public List<Long> rosterIndexes(ConversationId conversation) {
    return rows.startingWith(Shelf.ROSTER.key(conversation.encode())).stream()
        .map(row -> Shelf.numberIn(row.key()))
        .toList();
  }

  @Override
  public void put(Outgoing send) {
    sends.put(send);
  }

  @Override
  public @Nullable Outgoing outgoing(SendId send) {
    return sends.get(send);
  }

  @Override
  public List<Outgoing> pending(ConversationId conversation, int limit) {
    return sends.open().pending(conversation, limit);
  }

  @Override
  public List<Outgoing> pendingInAny(Set<ConversationId> conversations) {
    return sends.open().pendingInAny(conversations);
  }

  @Override
  public List<Outgoing> setbacks(ConversationId conversation) {
    return sends.open().setbacks(conversation);
  }

  @Override
  public void forget(SendId send) {
    sends.forget(send);
  }

  @Override
  public Set<ConversationId> withPendingSends() {
    return sends.open().withPendingSends();
  }

  @Override
  public byte @Nullable [] note(String name) {
    Optional<byte[]> known = notes.get(name);
    return known != null ? known.orElse(null) : remember(name, rows.get(keyOf(name)));
  }

  private byte @Nullable [] remember(String name, byte @Nullable [] value) {
    if (value == null || value.length <= LARGEST_CACHED_NOTE_BYTES) {
      notes.put(name, Optional.ofNullable(value));
    } else {
      notes.remove(name);
    }
    return value;
  }

  @Override
  public void putNote(String name, byte[] value) {
    rows.put(keyOf(name), value);
    var _ = remember(name, value);
  }

  private byte[] keyOf(String note) {
    return Shelf.NOTE.key(rows.disguise(note));
  }

  /** Nothing commits after this, and the file is released when the worker ends. */
  @Override
  public void close() {}
}
