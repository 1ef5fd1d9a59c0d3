package org.chainmail.device.step;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;

/**
 * The successors whose entries listeners have yet to hear of, because an earlier part of the ward
 * comes first. They are stored, since the wait may outlast the process. So is what a join has
 * skipped, which the next process takes over in the same way.
 */
public final class HeldNews {
  private static final String NOTE = "held-news";

  private final DeviceStore store;
  private final Map<ConversationId, Long> firstUntold = new LinkedHashMap<>(0);
  private final Map<ConversationId, Long> backlogs = new HashMap<>(0);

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
    firstUntold.put(id, index);
    save(id);
  }

  public void release(ConversationId id) {
    firstUntold.remove(id);
    save(id);
  }

  /**
   * Only for the next process: it does not make this one {@link #covers cover} the conversation.
   */
  public void keepBacklog(ConversationId id, long firstOwed) {
    if (!Objects.equals(backlogs.put(id, firstOwed), firstOwed)) {
      save(id);
    }
  }

  public void endBacklog(ConversationId id) {
    if (backlogs.remove(id) != null) {
      save(id);
    }
  }

  /** Another process may hold others. */
  private void save(ConversationId id) {
    Map<ConversationId, Long> all = stored();
    all.compute(id, (_, _) -> backlogs.containsKey(id) ? backlogs.get(id) : firstUntold.get(id));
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
