package org.chainmail.web.worker;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.LaggingChains;
import org.chainmail.client.store.Recent;
import org.chainmail.client.store.StoredLayouts;
import org.chainmail.client.store.View;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** The views in a browser's table. All are listed in memory, and recent ones stay decoded. */
final class StoredViews {
  private static final int CACHED = 1024;
  private static final int PARTICULARS = 0;
  private static final int KEYRING = 1;
  private static final int ROSTER = 2;
  private static final int CHAIN = 3;

  private record Listed(long head, boolean unfinished, long revision) {}

  private final Rows rows;
  private final DeviceStore store;
  private final Map<ConversationId, Listed> listed = new LinkedHashMap<>();
  private final Map<ConversationId, View> cache = new Recent<>(CACHED);
  private long lastRevision;

  /** {@code store} has the entries. */
  StoredViews(Rows rows, DeviceStore store) {
    this.rows = rows;
    this.store = store;
    for (Rows.Row row : rows.startingWith(Shelf.LISTING.key().toBytes())) {
      Listed line =
          Decoder.whole(
              row.value(), "listing", in -> new Listed(in.u64() - 1, in.bool(), in.u64()));
      listed.put(ConversationId.decode(Shelf.idIn(row.key())), line);
      lastRevision = Math.max(lastRevision, line.revision);
    }
  }

  List<ConversationId> all() {
    return List.copyOf(listed.keySet());
  }

  List<ConversationId> lastChangedFirst() {
    return listed.entrySet().stream()
        .sorted((a, b) -> Long.compare(b.getValue().revision, a.getValue().revision))
        .map(Map.Entry::getKey)
        .toList();
  }

  List<ConversationId> unfinished() {
    return List.copyOf(Maps.filterValues(listed, Listed::unfinished).keySet());
  }

  long headIndex(ConversationId id) {
    Listed line = listed.get(id);
    return line == null ? -1 : line.head;
  }

  @Nullable View get(ConversationId id) {
    return listed.containsKey(id) ? cache.computeIfAbsent(id, this::read) : null;
  }

  private View read(ConversationId id) {
    List<Rows.Row> parts = rows.startingWith(Shelf.VIEW.key(id.encode()));
    StoredLayouts.Particulars rest =
        StoredLayouts.decodeParticulars(parts.get(PARTICULARS).value());
    return new View(
        parts.size() > CHAIN ? chainOf(id, parts.get(CHAIN).value()) : ChainState.empty(id),
        rest.receipt(),
        rest.shown(),
        Decoder.whole(parts.get(KEYRING).value(), "keyring", Keyring::read),
        rest.standing(),
        rest.origin(),
        RosterLog.decode(parts.get(ROSTER).value()));
  }

  private ChainState chainOf(ConversationId id, byte[] stored) {
    long head = headIndex(id);
    return LaggingChains.upToDate(
        ChainState.decode(stored), head, from -> store.entries(id, from, head));
  }

  @SuppressWarnings("ReferenceEquality") // A shortcut: a large part is written only if replaced.
  void put(View view) {
    ConversationId id = view.id();
    View before = cache.put(id, view);
    Listed line = new Listed(view.head().index(), view.isUnfinished(), ++lastRevision);
    listed.put(id, line);
    rows.put(
        Shelf.LISTING.key(id.encode()),
        new Encoder().u64(line.head + 1).bool(line.unfinished).u64(line.revision).toBytes());
    rows.put(Shelf.VIEW.key(id, PARTICULARS), StoredLayouts.encodeParticulars(view));
    if (before == null || before.keyring() != view.keyring()) {
      rows.put(Shelf.VIEW.key(id, KEYRING), view.keyring().write(new Encoder()).toBytes());
    }
    if (before == null || before.roster() != view.roster()) {
      rows.put(Shelf.VIEW.key(id, ROSTER), view.roster().encode());
    }
    if (!view.chain().isEmpty()
        && (before == null || !LaggingChains.mayStay(before.chain(), view.chain()))) {
      rows.put(Shelf.VIEW.key(id, CHAIN), view.chain().encode());
    }
  }

  void forget(ConversationId id) {
    listed.remove(id);
    cache.remove(id);
    rows.remove(Shelf.LISTING.key(id.encode()));
    rows.startingWith(Shelf.VIEW.key(id.encode())).forEach(part -> rows.remove(part.key()));
  }
}
