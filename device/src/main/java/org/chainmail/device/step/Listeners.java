package org.chainmail.device.step;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.chainmail.client.Alarm;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Notice;
import org.chainmail.client.Subscription;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Notices;
import org.chainmail.protocol.ConversationId;

/** A process's listeners, and how much of each conversation they have been told. */
public final class Listeners {
  public final HeldNews held;
  private final Steps steps;
  private final DeviceStore store;
  private final List<DeviceListener> listeners = new CopyOnWriteArrayList<>();
  private final Set<String> noticesTold = new HashSet<>(0);
  private long startedAtMillis;

  // These are kept only for a shared store, whose views another process may move on.
  private final Map<ConversationId, Long> toldThrough = new HashMap<>();
  private final Map<ConversationId, Integer> alarmsTold = new HashMap<>();

  public Listeners(Steps steps, DeviceStore store) {
    this.steps = steps;
    this.store = store;
    held = new HeldNews(store);
  }

  public void load(long nowMillis) {
    startedAtMillis = nowMillis;
    if (store.isShared()) {
      toldThrough.putAll(store.headIndexes());
    }
  }

  /** From any thread. */
  public Subscription add(DeviceListener listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  public boolean isEmpty() {
    return listeners.isEmpty();
  }

  public void tell(Consumer<DeviceListener> news) {
    for (DeviceListener listener : listeners) {
      steps.afterCommit(() -> news.accept(listener));
    }
  }

  /** Keeps it until it is dismissed, unless one with its id is kept already. */
  public void notice(Notice notice) {
    if (Notices.in(store).stream().noneMatch(it -> it.id().equals(notice.id()))) {
      Notices.add(store, notice);
      noticesTold.remove(notice.id());
    }
    tellNotices();
  }

  /** Each once, whichever process of the device made it. */
  public void tellNotices() {
    for (Notice notice : Notices.in(store)) {
      if (noticesTold.add(notice.id())) {
        tell(listener -> listener.onNotice(notice));
      }
    }
  }

  /** The last index that this process has announced, given the last that the store has. */
  public long toldThrough(ConversationId id, long stored) {
    return store.isShared() ? Math.min(stored, toldThrough.getOrDefault(id, -1L)) : stored;
  }

  /** That of every conversation, for this step. */
  public Map<ConversationId, Long> toldThrough() {
    return store.isShared() ? toldThrough : store.headIndexes();
  }

  public void setToldThrough(ConversationId id, long index) {
    if (store.isShared()) {
      toldThrough.put(id, index);
    }
  }

  /** Tells of the alarms raised since this process started, by it or another, once each. */
  public void tellAlarms(ConversationId id, List<Alarm> alarms, boolean lastIsNew) {
    for (int i = alarmsTold.getOrDefault(id, 0); i < alarms.size(); i++) {
      Alarm alarm = alarms.get(i);
      if (alarm.atMillis() >= startedAtMillis || (lastIsNew && i == alarms.size() - 1)) {
        tell(listener -> listener.onAlarm(id, alarm));
      }
      alarmsTold.put(id, i + 1);
    }
  }
}
