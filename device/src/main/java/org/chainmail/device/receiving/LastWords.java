package org.chainmail.device.receiving;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/** Each device's last message, for a reader who goes through a conversation in order. */
final class LastWords {
  /** Bounds the cost of reading one message alone. */
  private static final int REACH = 1024;

  private final ConversationState state;
  private final Predicate<StoredEntry> counts;
  private final Map<UserId, Map<Hash, Long>> last = new HashMap<>();
  private long knownFrom = Long.MAX_VALUE;

  LastWords(ConversationState state, Predicate<StoredEntry> counts) {
    this.state = state;
    this.counts = counts;
  }

  void note(StoredEntry message) {
    knownFrom = Math.min(knownFrom, message.index());
    Entry entry = message.entry();
    byAuthorOf(entry).put(entry.header().device(), message.index());
  }

  /** Its author's last from another device, or -1. It looks no further back than {@code seen}. */
  long elsewhereBefore(StoredEntry message, long seen) {
    knownFrom = Math.min(knownFrom, message.index());
    lookBackTo(Math.max(seen + 1, message.index() - REACH));
    Entry entry = message.entry();
    return byAuthorOf(entry).entrySet().stream()
        .filter(it -> !it.getKey().equals(entry.header().device()))
        .mapToLong(Map.Entry::getValue)
        .filter(index -> index < message.index())
        .reduce(-1, Math::max);
  }

  private Map<Hash, Long> byAuthorOf(Entry entry) {
    return last.computeIfAbsent(entry.sender().subject(), _ -> new HashMap<>());
  }

  private void lookBackTo(long from) {
    if (from >= knownFrom) {
      return;
    }
    for (StoredEntry stored : state.entries(from, knownFrom - 1).reversed()) {
      Entry entry = stored.entry();
      if (!byAuthorOf(entry).containsKey(entry.header().device()) && counts.test(stored)) {
        note(stored);
      }
    }
    knownFrom = from;
  }
}
