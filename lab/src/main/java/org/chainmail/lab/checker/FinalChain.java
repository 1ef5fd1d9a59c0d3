package org.chainmail.lab.checker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.chainmail.lab.checker.Observation.Held;

/** One conversation as the relay finally holds it. */
public final class FinalChain {
  private final List<Held> entries = new ArrayList<>();
  private final List<Held> membershipChanges = new ArrayList<>();

  private final Set<Long> erased = new HashSet<>();
  private final Set<Long> remarks = new HashSet<>();

  void add(Held entry) {
    entries.add(entry);
    if (!entry.added().isEmpty() || !entry.removed().isEmpty()) {
      membershipChanges.add(entry);
    }
  }

  List<Held> membershipChanges() {
    return membershipChanges;
  }

  /** Only members can tell a remark from a message. */
  void markRemark(long index, String hash) {
    at(index).filter(entry -> entry.hash().equals(hash)).ifPresent(_ -> remarks.add(index));
  }

  void erase(long index) {
    erased.add(index);
  }

  boolean isErased(long index) {
    return erased.contains(index);
  }

  public long headIndex() {
    return entries.size() - 1L;
  }

  Optional<Held> at(long index) {
    return index >= 0 && index <= headIndex()
        ? Optional.of(entries.get((int) index))
        : Optional.empty();
  }

  /** The indexes of the messages strictly between two positions. */
  List<Long> messagesBetween(long after, long before) {
    List<Long> indexes = new ArrayList<>();
    for (long index = after + 1; index < Math.min(before, entries.size()); index++) {
      if (entries.get((int) index).message() && !remarks.contains(index)) {
        indexes.add(index);
      }
    }
    return indexes;
  }

  /** The indexes of the messages since the user last became a member. */
  List<Long> messagesSinceAdmission(String user) {
    long admission = admissionsOf(user).max().orElse(headIndex());
    return messagesBetween(admission, Long.MAX_VALUE);
  }

  /** The entries that seat the user as a newcomer, and do not only set their rights. */
  private LongStream admissionsOf(String user) {
    return membershipChanges.stream()
        .filter(change -> change.added().contains(user) && !isMember(user, change.index() - 1))
        .mapToLong(Held::index);
  }

  /** Whether the user belongs once the entry at this index has taken effect. */
  public boolean isMember(String user, long index) {
    boolean member = false;
    for (Held change : membershipChanges) {
      if (change.index() <= index) {
        member = change.added().contains(user) || (member && !change.removed().contains(user));
      }
    }
    return member;
  }

  /** Whoever is added may read history. */
  public boolean mayRead(String user, long index) {
    return isMember(user, index) || isAddedAfter(user, index);
  }

  /** The entries that removed a user whom no later one adds again. */
  public List<Long> lastingRemovalsOf(String user) {
    return membershipChanges.stream()
        .filter(change -> change.removed().contains(user) && !mayRead(user, change.index()))
        .map(Held::index)
        .toList();
  }

  private boolean isAddedAfter(String user, long index) {
    return admissionsOf(user).anyMatch(admission -> admission > index);
  }

  /** Whether the user founded it with the others, and was never removed. */
  boolean isAlwaysMember(String user) {
    return isMemberFrom(user, 0);
  }

  boolean isMemberFrom(String user, long index) {
    return isMember(user, index)
        && membershipChanges.stream()
            .noneMatch(change -> change.index() > index && change.removed().contains(user));
  }
}
