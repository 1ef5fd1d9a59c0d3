package org.chainmail.client.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.chainmail.client.Alarm;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Subscription;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.protocol.ConversationId;

/** A process's listeners, and how much of each conversation they have been told. */
final class Listeners {
  private final Steps steps;
  private final DeviceStore store;
  private final List<DeviceListener> listeners = new CopyOnWriteArrayList<>();
  private long startedAtMillis;

  // These are kept only for a shared store, whose views another process may move on.
  private final Map<ConversationId, Long> toldThrough = new HashMap<>();
  private final Map<ConversationId, Integer> alarmsTold = new HashMap<>();

  Listeners(Steps steps, DeviceStore store) {
    this.steps = steps;
    this.store = store;
  }

  void load(long nowMillis) {
    startedAtMillis = nowMillis;
    if (store.isShared()) {
      toldThrough.putAll(store.headIndexes());
    }
  }

  /** From any thread. */
  Subscription add(DeviceListener listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  boolean isEmpty() {
    return listeners.isEmpty();
  }

  void tell(Consumer<DeviceListener> news) {
    for (DeviceListener listener : listeners) {
      steps.afterCommit(() -> news.accept(listener));
    }
  }

  /** The last index that this process has announced, given the last that the store has. */
  long toldThrough(ConversationId id, long stored) {
    return store.isShared() ? Math.min(stored, toldThrough.getOrDefault(id, -1L)) : stored;
  }

  void setToldThrough(ConversationId id, long index) {
    if (store.isShared()) {
      toldThrough.put(id, index);
    }
  }

  /** Tells of the alarms raised since this process started, by it or another, once each. */
  void tellAlarms(ConversationId id, List<Alarm> alarms, boolean lastIsNew) {
    for (int i = alarmsTold.getOrDefault(id, 0); i < alarms.size(); i++) {
      Alarm alarm = alarms.get(i);
      if (alarm.atMillis() >= startedAtMillis || (lastIsNew && i == alarms.size() - 1)) {
        tell(listener -> listener.onAlarm(id, alarm));
      }
      alarmsTold.put(id, i + 1);
    }
  }
}
