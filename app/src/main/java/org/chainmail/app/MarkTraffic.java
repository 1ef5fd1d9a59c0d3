package org.chainmail.app;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.chainmail.client.Device;
import org.chainmail.client.content.ReadMark;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries read marks to and from the relay, at a pace.
 *
 * <p>However busy its conversations are, a device stores one mark and fetches one set of marks in
 * each interval at most. So their cost follows the number of people looking at a screen, and not
 * the number of deliveries.
 */
final class MarkTraffic implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(MarkTraffic.class);
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** For what was read on the user's other devices: when they turn to this one, and meanwhile. */
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(50);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(30);

  /** Enough for a device that has just joined to get its key and have its checkpoint confirmed. */
  private static final int STORE_ATTEMPTS = 12;

  private final Device device;
  private final Readings readings;
  private final Consumer<ConversationId> onChanged;
  private final Multiset<ConversationId> failedStores = ConcurrentHashMultiset.create();
  private final Map<ConversationId, Map<UserId, ReadMark>> fetched = new ConcurrentHashMap<>();
  private final Set<ConversationId> withUnread = ConcurrentHashMap.newKeySet();
  private final Set<ConversationId> swept = ConcurrentHashMap.newKeySet();
  private final Pacer<ConversationId> stores = new Pacer<>(INTERVAL, this::store);
  private final Pacer<ConversationId> fetches = new Pacer<>(INTERVAL, this::fetch);
  private final Pacer<ConversationId> sweep = new Pacer<>(SWEEP_INTERVAL, this::takeIn);
  private final Pacer<ConversationId> polls = new Pacer<>(POLL_INTERVAL, this::poll);

  MarkTraffic(Device device, Readings readings, Consumer<ConversationId> onChanged) {
    this.device = device;
    this.readings = readings;
    this.onChanged = onChanged;
  }

  void onReadHere(ConversationId id) {
    failedStores.setCount(id, 0);
    stores.request(id);
    onChanged.accept(id);
  }

  void onListed(ConversationId id, boolean hasUnread) {
    if (!hasUnread) {
      withUnread.remove(id);
    } else if (withUnread.add(id)) {
      polls.request(id);
    }
    if (hasUnread && device.isOnline() && swept.add(id)) {
      sweep.request(id);
    }
  }

  /** The user has turned to this device. */
  void refresh() {
    withUnread.forEach(sweep::request);
  }

  /** The members' marks as last fetched. Asking has them fetched again when the pace allows. */
  Map<UserId, ReadMark> of(ConversationId id) {
    fetches.request(id);
    return fetched.getOrDefault(id, Map.of());
  }

  @Override
  public void close() {
    stores.close();
    fetches.close();
    sweep.close();
    polls.close();
  }

  private void store(ConversationId id) {
    try {
      Await.requireOnline(device);
      if (readings.of(id).marks().share()) {
        onChanged.accept(id);
      }
    } catch (RuntimeException e) {
      log.debug("A read mark was not stored", e);
      if (!device.isOnline() || failedStores.add(id, 1) + 1 < STORE_ATTEMPTS) {
        stores.request(id);
      }
    }
  }

  private void poll(ConversationId id) {
    if (withUnread.contains(id)) {
      takeIn(id);
      polls.request(id);
    }
  }

  private void takeIn(ConversationId id) {
    try {
      Await.requireOnline(device);
      if (readings.of(id).marks().takeIn()) {
        onChanged.accept(id);
      }
    } catch (RuntimeException e) {
      log.debug("The user's read mark was not fetched", e);
    }
  }

  private void fetch(ConversationId id) {
    try {
      Await.requireOnline(device);
      // A relay can serve an old mark, but nobody becomes less read than they were.
      Map<UserId, ReadMark> read = new HashMap<>(fetched.getOrDefault(id, Map.of()));
      readings.of(id).marks().fetchAll().forEach((who, it) -> read.merge(who, it, ReadMark::plus));
      fetched.put(id, read);
    } catch (RuntimeException e) {
      log.debug("Read marks were not fetched", e);
    }
  }
}
