package org.chainmail.witness;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.chainmail.wire.witness.Acquaintance;

/** What this process has read on one node's last links, by which the node recognises it. */
final class LinkCounts {
  private static final int MOST_LINKS = 8;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SequencedMap<Long, Long> pings = new LinkedHashMap<>();
  private final Map<Long, Long> words = new HashMap<>();

  Acquaintance greet() {
    return Acquaintance.newBuilder()
        .setLink(RANDOM.nextLong())
        .putAllPings(pings)
        .putAllWords(words)
        .build();
  }

  void onPing(long link) {
    addPings(link, 1);
  }

  void onWord(long link) {
    words.merge(link, 1L, Long::sum);
    addPings(link, 0);
  }

  private void addPings(long link, long count) {
    pings.merge(link, count, Long::sum);
    if (pings.size() > MOST_LINKS) {
      words.remove(pings.pollFirstEntry().getKey());
    }
  }
}
