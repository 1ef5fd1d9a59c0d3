package org.chainmail.device.queue;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.chainmail.client.Payload;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.UserId;

/**
 * The waiting requests of all of a device's processes, in order, each in a numbered note. They are
 * read again only when another process has changed them.
 */
public final class StoredQueue {
  private static final String INDEX = "requests";
  private static final String FORMER_CALLS = "waiting-calls";

  private record Index(long version, long first, long end) {}

  private final DeviceStore store;
  private final NavigableMap<Long, Waiting> bySlot = new TreeMap<>();
  private final Map<SendId, Long> slots = new HashMap<>(0);
  private long version;

  public StoredQueue(DeviceStore store) {
    this.store = store;
  }

  /** Good until the next change. */
  public Collection<Waiting> all() {
    refresh();
    return bySlot.values();
  }

  public Optional<Waiting> find(SendId id) {
    refresh();
    return Optional.ofNullable(slots.get(id)).map(bySlot::get);
  }

  /** It takes the place of the request under that id, or else the last place. */
  public void put(SendId place, Waiting waiting) {
    refresh();
    byte[] bytes = waiting.encode();
    Long held = slots.remove(place);
    long slot = held != null ? held : end();
    store.putNote(INDEX + "/" + slot, bytes);
    bySlot.put(slot, waiting);
    slots.put(waiting.id(), slot);
    saveIndex();
  }

  public void remove(SendId id) {
    refresh();
    Long slot = slots.remove(id);
    if (slot != null) {
      bySlot.remove(slot);
      store.putNote(INDEX + "/" + slot, new byte[0]);
      saveIndex();
    }
  }

  /** Release 0.6.0 kept the team calls that waited in a note of their own. */
  public void takeOverFormerCalls() {
    List<Waiting> calls =
        store.note(FORMER_CALLS, in -> in.list(StoredQueue::readFormerCall)).orElse(List.of());
    calls.forEach(call -> put(call.id(), call));
    if (!calls.isEmpty()) {
      store.putNote(FORMER_CALLS, new Encoder().u32(0).toBytes());
    }
  }

  private static Waiting readFormerCall(Decoder in) {
    SendOptions options = SendOptions.DEFAULT.withId(SendId.startOf(in.raw(SendId.BYTES)));
    SendId team = SendId.startOf(in.raw(SendId.BYTES));
    UserId role = UserId.read(in);
    Address to = new Address.Role(in.name(), Optional.of(role));
    long wallMillis = in.u64();
    long clock = in.i64();
    long monotonicMillis = in.i64();
    Request call = new Request(to, new Deed.Call(team, Payload.read(in)), options);
    return new Waiting(call, 0, wallMillis, clock, monotonicMillis);
  }

  private long end() {
    return bySlot.isEmpty() ? 0 : bySlot.lastKey() + 1;
  }

  private void saveIndex() {
    long first = bySlot.isEmpty() ? 0 : bySlot.firstKey();
    store.putNote(INDEX, new Encoder().u64(++version).u64(first).u64(end()).toBytes());
  }

  private void refresh() {
    Index index = store.note(INDEX, in -> new Index(in.u64(), in.u64(), in.u64())).orElse(null);
    if (index == null || index.version == version) {
      return;
    }
    version = index.version;
    bySlot.clear();
    slots.clear();
    for (long slot = index.first; slot < index.end; slot++) {
      byte[] bytes = store.note(INDEX + "/" + slot);
      if (bytes != null && bytes.length > 0) {
        Waiting waiting = Decoder.whole(bytes, "a stored request", Waiting::read);
        bySlot.put(slot, waiting);
        slots.put(waiting.id(), slot);
      }
    }
  }
}
