package org.chainmail.page;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.client.content.ReadMark;
import org.chainmail.device.content.ReadMarkKeeper;
import org.chainmail.device.host.Callback;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;

/**
 * Carries read marks to and from the relay, at a pace.
 *
 * <p>However busy its conversations are, a device stores one mark and fetches one set of marks in
 * each interval at most. So their cost follows the number of people looking at a screen, and not
 * the number of deliveries.
 */
final class MarkTraffic {

  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** For what was read on the user's other devices: when they turn to this one, and meanwhile. */
  private static final Duration SWEEP_INTERVAL = Duration.ofMillis(50);

  private static final Duration POLL_INTERVAL = Duration.ofSeconds(30);

  /** Enough for a device that has just joined to get its key and have its checkpoint confirmed. */
  private static final int STORE_ATTEMPTS = 12;

  private final Session session;
  private final Consumer<ConversationId> onChanged;
  private final Map<ConversationId, Integer> failedStores = new HashMap<>();
  private final Map<ConversationId, Map<UserId, ReadMark>> fetched = new HashMap<>();
  private final Set<ConversationId> withUnread = new LinkedHashSet<>();
  private final Set<ConversationId> swept = new HashSet<>();
  private final KeyedThrottle<ConversationId> stores;
  private final KeyedThrottle<ConversationId> fetches;
  private final KeyedThrottle<ConversationId> sweep;
  private final KeyedThrottle<ConversationId> polls;

  MarkTraffic(Session session, Consumer<ConversationId> onChanged) {
    this.session = session;
    this.onChanged = onChanged;
    stores = new KeyedThrottle<>(session::after, INTERVAL, this::store);
    fetches = new KeyedThrottle<>(session::after, INTERVAL, this::fetch);
    sweep = new KeyedThrottle<>(session::after, SWEEP_INTERVAL, this::takeIn);
    polls = new KeyedThrottle<>(session::after, POLL_INTERVAL, this::poll);
  }

  void onReadHere(ConversationId id) {
    failedStores.remove(id);
    stores.request(id);
    onChanged.accept(id);
  }

  void onListed(ConversationId id, boolean hasUnread) {
    if (!hasUnread) {
      withUnread.remove(id);
    } else if (withUnread.add(id)) {
      polls.request(id);
    }
    if (hasUnread && session.isOnline() && swept.add(id)) {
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

  void flush(Runnable then) {
    stores.flush(then);
  }

  void close() {
    stores.close();
    fetches.close();
    sweep.close();
    polls.close();
  }

  private void store(ConversationId id, Runnable onDone) {
    Runnable again =
        () -> {
          if (!session.isOnline() || failedStores.merge(id, 1, Integer::sum) < STORE_ATTEMPTS) {
            stores.request(id);
          }
        };
    ask(marksOf(id)::share, (Boolean news) -> tellIf(news, id), again, onDone);
  }

  private void poll(ConversationId id, Runnable onDone) {
    if (withUnread.contains(id)) {
      takeIn(id, onDone);
      polls.request(id);
    } else {
      onDone.run();
    }
  }

  private void takeIn(ConversationId id, Runnable onDone) {
    ask(marksOf(id)::takeIn, (Boolean news) -> tellIf(news, id), () -> {}, onDone);
  }

  private void fetch(ConversationId id, Runnable onDone) {
    // A relay can serve an old mark, but nobody becomes less read than they were.
    Map<UserId, ReadMark> read = fetched.computeIfAbsent(id, _ -> new HashMap<>());
    Consumer<Map<UserId, ReadMark>> merge =
        marks -> marks.forEach((who, mark) -> read.merge(who, mark, ReadMark::plus));
    ask(marksOf(id)::fetchAll, merge, () -> {}, onDone);
  }

  private <T> void ask(
      Consumer<Callback<T>> command, Consumer<T> onValue, Runnable onFailure, Runnable onDone) {
    Runnable failed =
        () -> {
          onFailure.run();
          onDone.run();
        };
    if (session.isOnline()) {
      command.accept(session.resuming(onValue.andThen(_ -> onDone.run()), _ -> failed.run()));
    } else {
      failed.run();
    }
  }

  private void tellIf(boolean news, ConversationId id) {
    if (news) {
      onChanged.accept(id);
    }
  }

  private ReadMarkKeeper marksOf(ConversationId id) {
    return session.device().conversation(id).readMarks();
  }
}
