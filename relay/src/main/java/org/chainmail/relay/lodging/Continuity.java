package org.chainmail.relay.lodging;

import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private record Link(long number, Doubt doubt) {}

  /** By the witness at the other end of each link. */
  private final Map<String, Doubt> doubts = new HashMap<>();

  /** Later links have higher ones. */
  private final Map<String, Long> numbers = new HashMap<>();

  private final Map<String, Link> beforeSilence = new HashMap<>();
  private long links;

  /** A process's first link owes nothing, since its replicas are readmitted by a stricter rule. */
  void onLinked(String witness, Collection<String> listed) {
    Set<String> others = new HashSet<>(links > 0 ? listed : Set.of());
    others.remove(witness);
    doubts.put(witness, new Doubt(Set.copyOf(others), Set.of()));
    numbers.put(witness, links++);
  }

  void onUnlinked(String witness) {
    doubts.remove(witness);
    numbers.remove(witness);
    beforeSilence.remove(witness);
  }

  /** A link that has been silent counts as a new one, to the same process. */
  void onInterrupted(String witness, Collection<String> listed) {
    boolean unbroken = isUnbroken(witness);
    Doubt before = doubts.get(witness);
    if (before != null) {
      beforeSilence.put(witness, new Link(numberOf(witness), before));
    }
    onLinked(witness, listed);
    if (unbroken) {
      onSameProcess(witness);
    }
  }

  /** No snapshot was resumed in its last silence, so it is the old link after all. */
  void onExcused(String witness) {
    Link old = beforeSilence.remove(witness);
    if (old != null) {
      numbers.put(witness, old.number);
      doubts.put(witness, old.doubt);
    }
  }

  private long numberOf(String witness) {
    return Objects.requireNonNull(numbers.get(witness));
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
    beforeSilence.clear();
  }

  /** Gives whether that was news. */
  boolean onAnswer(String witness) {
    Doubt own = doubts.get(witness);
    if (own == null) {
      return false;
    }
    List<String> newer =
        doubts.keySet().stream()
            .filter(other -> numberOf(other) > numberOf(witness))
            .sorted(Comparator.comparingLong(this::numberOf))
            .toList();
    boolean news = false;
    for (String other : newer) {
      Doubt theirs = Objects.requireNonNull(doubts.get(other));
      if (!theirs.equals(own)) {
        own = own.joinedWith(theirs);
        doubts.put(other, own);
        news = true;
      }
    }
    doubts.put(witness, own);
    return news;
  }

  /** By each witness that is linked. */
  Map<String, Doubt> doubts() {
    return Map.copyOf(doubts);
  }
}
