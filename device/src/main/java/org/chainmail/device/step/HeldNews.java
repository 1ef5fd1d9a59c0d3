package org.chainmail.device.step;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;

/**
 * The successors whose entries listeners have yet to hear of, because an earlier part of the ward
 * comes first. They are stored, since the wait may outlast the process.
 */
public final class HeldNews {
  private static final String NOTE = "held-news";

  private final DeviceStore store;
  private final Map<ConversationId, Long> firstUntold = new LinkedHashMap<>(0);

  HeldNews(DeviceStore store) {
    this.store = store;
  }

  /** Takes over what earlier processes left, and names those conversations. */
  public List<ConversationId> load() {
    firstUntold.putAll(stored());
    return List.copyOf(firstUntold.keySet());
  }

  public boolean covers(ConversationId id) {
    return firstUntold.containsKey(id);
  }

  public long firstUntold(ConversationId id) {
    return Objects.requireNonNull(firstUntold.get(id));
  }

  public void holdFrom(ConversationId id, long index) {
    change(held -> held.put(id, index));
  }

  public void release(ConversationId id) {
    change(held -> held.remove(id));
  }

  /** Another process may hold others. */
  private void change(Consumer<Map<ConversationId, Long>> edit) {
    edit.accept(firstUntold);
    Map<ConversationId, Long> all = stored();
    edit.accept(all);
    store.putNote(
        NOTE,
        new Encoder()
            .list(all.entrySet(), (each, out) -> each.getKey().write(out).u64(each.getValue()))
            .toBytes());
  }

  private Map<ConversationId, Long> stored() {
    Map<ConversationId, Long> all = new LinkedHashMap<>();
    store
        .note(NOTE, in -> in.list(each -> Map.entry(ConversationId.read(each), each.u64())))
        .orElse(List.of())
        .forEach(each -> all.put(each.getKey(), each.getValue()));
    return all;
  }
}
