package org.chainmail.relay.lodging;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Which witnesses a node has yet to hear since it may have been resumed from a snapshot. No link
 * outlives that, so one that answers after a newer one began shows that it did not happen in
 * between. A link that merely looks open shows nothing. For one thread.
 */
final class Continuity {
  /** By the witness at the other end of each link, the oldest link first. */
  private final Map<String, Set<String>> unheard = new LinkedHashMap<>();

  private boolean hasHadALink;

  /** A process's first link owes nothing, since its replicas are readmitted by a stricter rule. */
  void onLinked(String witness, Collection<String> listed) {
    Set<String> others = new HashSet<>(hasHadALink ? listed : Set.of());
    others.remove(witness);
    unheard.put(witness, others);
    hasHadALink = true;
  }

  void onUnlinked(String witness) {
    unheard.remove(witness);
  }

  /** Gives whether that was news. */
  boolean onAnswer(String witness) {
    Set<String> own = unheard.get(witness);
    if (own == null) {
      return false;
    }
    boolean newer = false;
    boolean news = false;
    for (var link : unheard.entrySet()) {
      if (newer) {
        news |= own.retainAll(link.getValue());
        news |= link.getValue().retainAll(own);
      }
      newer |= link.getKey().equals(witness);
    }
    return news;
  }

  /** By each witness that is linked. */
  Map<String, Set<String>> unheard() {
    return Map.copyOf(Maps.transformValues(unheard, Set::copyOf));
  }
}
