package org.chainmail.web.worker;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.chainmail.client.SendId;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredLayouts;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.jspecify.annotations.Nullable;

/** The sends in a browser's table. Those that are still open are in memory too, in order. */
final class StoredSends {
  private static final Duration SAVED_KEPT = Duration.ofDays(30);
  private static final int FORGOTTEN_AT_ONCE = 2;

  private record Placed(long place, Outgoing send) {}

  private final Rows rows;
  private final MemoryStore open = new MemoryStore();
  private final Map<SendId, Long> places = new HashMap<>();
  private long lastPlace;

  StoredSends(Rows rows) {
    this.rows = rows;
    rows.startingWith(Shelf.OPEN_SEND.key().toBytes()).stream()
        .map(
            row ->
                Decoder.whole(
                    row.value(),
                    "stored send",
                    in -> new Placed(in.u64(), StoredLayouts.decodeOutgoing(in.blob()))))
        .sorted(Comparator.comparingLong(Placed::place))
        .forEachOrdered(
            each -> {
              open.put(each.send);
              places.put(each.send.id(), each.place);
              lastPlace = each.place;
            });
  }

  /** Only for asking about pending sends and setbacks. */
  DeviceStore open() {
    return open;
  }

  @Nullable Outgoing get(SendId id) {
    if (places.containsKey(id)) {
      return open.outgoing(id);
    }
    byte[] saved = rows.get(Shelf.SAVED_SEND.key(id.bytes()));
    return saved == null ? null : StoredLayouts.decodeOutgoing(saved);
  }

  void put(Outgoing send) {
    byte[] id = send.id().bytes();
    open.put(send);
    if (send.isPending() || send.isSetback()) {
      long place = places.computeIfAbsent(send.id(), _ -> ++lastPlace);
      rows.put(
          Shelf.OPEN_SEND.key(id),
          new Encoder().u64(place).blob(StoredLayouts.encode(send)).toBytes());
    } else {
      forget(send.id());
      rows.put(Shelf.SAVED_SEND.key(id), StoredLayouts.encode(send));
      rows.put(Shelf.SAVED_AT.key().u64(send.writtenAtMillis()).raw(id).toBytes(), id);
      forgetSavedBefore(send.writtenAtMillis() - SAVED_KEPT.toMillis());
    }
  }

  void forget(SendId id) {
    open.forget(id);
    places.remove(id);
    rows.remove(Shelf.OPEN_SEND.key(id.bytes()));
    rows.remove(Shelf.SAVED_SEND.key(id.bytes()));
  }

  /** More than are added, so it is cheap and keeps up. */
  private void forgetSavedBefore(long millis) {
    byte[] through = Shelf.SAVED_AT.key().u64(Math.max(0, millis)).toBytes();
    for (Rows.Row old : rows.between(Shelf.SAVED_AT.key().toBytes(), through, FORGOTTEN_AT_ONCE)) {
      rows.remove(old.key());
      rows.remove(Shelf.SAVED_SEND.key(old.value()));
    }
  }
}
