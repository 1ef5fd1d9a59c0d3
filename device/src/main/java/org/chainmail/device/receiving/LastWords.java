package org.chainmail.device.receiving;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.RecentAuthors;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;

/** Each device's last message, for a reader who goes through a conversation in order. */
final class LastWords {
  private final ConversationState state;
  private final Predicate<StoredEntry> counts;
  private final Map<UserId, Map<Hash, Long>> last = new HashMap<>();
  private long notedFrom = Long.MAX_VALUE;

  LastWords(ConversationState state, Predicate<StoredEntry> counts) {
    this.state = state;
    this.counts = counts;
  }

  void note(StoredEntry message) {
    notedFrom = Math.min(notedFrom, message.index());
    Entry entry = message.entry();
    byAuthorOf(entry).put(entry.header().device(), message.index());
  }

  /** Its author's last from another device, or -1. It looks no further back than {@code seen}. */
  long elsewhereBefore(StoredEntry message, long seen) {
    Entry entry = message.entry();
    long noted = -1;
    for (Map.Entry<Hash, Long> each : byAuthorOf(entry).entrySet()) {
      if (!each.getKey().equals(entry.header().device()) && each.getValue() < message.index()) {
        noted = Math.max(noted, each.getValue());
      }
    }
    long from = Math.max(seen + 1, message.index() - RecentAuthors.REACH);
    return noted >= 0 ? noted : elsewhereIn(entry, from, Math.min(notedFrom, message.index()) - 1);
  }

  private long elsewhereIn(Entry entry, long from, long through) {
    StoredEntry found = state.authors().lastElsewhere(entry, from, through);
    while (found != null && !counts.test(found)) {
      found = state.authors().lastElsewhere(entry, from, found.index() - 1);
    }
    return found == null ? -1 : found.index();
  }

  private Map<Hash, Long> byAuthorOf(Entry entry) {
    return last.computeIfAbsent(entry.sender().subject(), _ -> new HashMap<>());
  }
}
