package org.chainmail.witness;

import java.security.SecureRandom;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.chainmail.wire.witness.Acquaintance;

/** What this process has read on one node's last links, by which the node recognises it. */
final class PingCounts {
  private static final int MOST_LINKS = 8;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SequencedMap<Long, Long> byLink = new LinkedHashMap<>();

  Acquaintance greet() {
    return Acquaintance.newBuilder().setLink(RANDOM.nextLong()).putAllPings(byLink).build();
  }

  void onPing(long link) {
    byLink.merge(link, 1L, Long::sum);
    if (byLink.size() > MOST_LINKS) {
      byLink.pollFirstEntry();
    }
  }
}
