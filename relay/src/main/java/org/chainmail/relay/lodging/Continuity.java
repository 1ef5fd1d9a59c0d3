package org.chainmail.relay.lodging;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Which witnesses a node has yet to hear since it may have been resumed from a snapshot. No link
 * outlives that unless it fell silent, so any other that answers after a newer one began shows that
 * it did not happen in between. A link that merely looks open shows nothing. For one thread.
 */
final class Continuity {
  /**
   * About a snapshot that may have been resumed before a link began.
   *
   * @param unheard those that have not been heard since
   * @param unbroken those that have, and that have run without a break since before it was taken
   */
  record Doubt(Set<String> unheard, Set<String> unbroken) {
    Doubt joinedWith(Doubt other) {
      return new Doubt(
          Set.copyOf(Sets.intersection(unheard, other.unheard)),
          Set.copyOf(Sets.union(unbroken, other.unbroken)));
    }
  }

  /** By the witness at the other end of each link, the oldest link first. */
  private final Map<String, Doubt> doubts = new LinkedHashMap<>();

  private boolean hasHadALink;

  /** A process's first link owes nothing, since its replicas are readmitted by a stricter rule. */
  void onLinked(String witness, Collection<String> listed) {
    Set<String> others = new HashSet<>(hasHadALink ? listed : Set.of());
    others.remove(witness);
    doubts.put(witness, new Doubt(Set.copyOf(others), Set.of()));
    hasHadALink = true;
  }

  void onUnlinked(String witness) {
    doubts.remove(witness);
  }

  /** A link that has been silent counts as a new one, to the same process. */
  void onInterrupted(String witness, Collection<String> listed) {
    boolean unbroken = isUnbroken(witness);
    onUnlinked(witness);
    onLinked(witness, listed);
    if (unbroken) {
      onSameProcess(witness);
    }
  }

  /** Whether the process behind that link is older than every snapshot that is still in doubt. */
  boolean isUnbroken(String witness) {
    Doubt doubt = doubts.get(witness);
    return doubt != null && (doubt.unheard.isEmpty() || doubt.unbroken.contains(witness));
  }

  /** Its link leads to the same process as an earlier one of which {@link #isUnbroken} was true. */
  void onSameProcess(String witness) {
    doubts.computeIfPresent(
        witness, (_, doubt) -> doubt.joinedWith(new Doubt(doubt.unheard, Set.of(witness))));
  }

  /** An operator has given her word that no snapshot was resumed. */
  void onVouched() {
    doubts.replaceAll((_, _) -> new Doubt(Set.of(), Set.of()));
  }

  /** Gives whether that was news. */
  boolean onAnswer(String witness) {
    Doubt own = doubts.get(witness);
    if (own == null) {
      return false;
    }
    boolean newer = false;
    boolean news = false;
    for (var link : doubts.entrySet()) {
      if (newer && !link.getValue().equals(own)) {
        own = own.joinedWith(link.getValue());
        link.setValue(own);
        news = true;
      }
      newer |= link.getKey().equals(witness);
    }
    doubts.put(witness, own);
    return news;
  }

  /** By each witness that is linked. */
  Map<String, Doubt> doubts() {
    return Map.copyOf(doubts);
  }
}
