package org.chainmail.lab.checker;

import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.chainmail.lab.checker.Observation.Deposed;
import org.chainmail.lab.checker.Observation.Ruled;

/**
 * From when a user may read what was written without them. Whoever is added may read history, once
 * that is saved, and unless it was done by someone who had lost the right before a restore.
 */
public final class Admissions {
  private static final long NEVER = Long.MAX_VALUE;

  private record Change(long index, List<String> removed, List<String> added) {}

  private record Admission(String user, long index, long savedAt) {}

  private final EventIndex ledger;
  private final Map<String, List<Admission>> byPart = new HashMap<>();

  public Admissions(EventIndex ledger) {
    this.ledger = ledger;
  }

  public boolean mayRead(String user, String part, long index, long at) {
    return ledger.chain(part).isMember(user, index)
        || wasAdmitted(user, part, index, at)
        || wasAdmittedToALaterPart(user, part, at);
  }

  /** A seat in a founding is not enough. */
  public boolean wasAdmittedToALaterPart(String user, String part, long by) {
    return ledger
        .partsFrom(part)
        .anyMatch(later -> !later.equals(part) && wasAdmitted(user, later, 0, by));
  }

  private boolean wasAdmitted(String user, String part, long afterIndex, long by) {
    return byPart.computeIfAbsent(part, this::rightfulIn).stream()
        .anyMatch(it -> it.user.equals(user) && it.index > afterIndex && it.savedAt <= by);
  }

  private List<Admission> rightfulIn(String part) {
    Stream.Builder<Admission> rightful = Stream.builder();
    Set<String> seated = new HashSet<>();
    Set<String> intruders = new HashSet<>();
    Map<String, Long> deposedUntil = deposedBefore(part);
    for (Change change : changesOf(part)) {
      long savedAt = ledger.firstHeardOf(part, change.index).orElse(NEVER);
      boolean isVoid =
          ledger
              .all(Ruled.class)
              .filter(it -> it.conversation().equals(part) && it.index() == change.index)
              .map(Ruled::admin)
              .anyMatch(
                  it -> intruders.contains(it) || deposedUntil.getOrDefault(it, 0L) > savedAt);
      change.removed.forEach(seated::remove);
      for (String user : change.added) {
        boolean isNew = seated.add(user);
        if (!isVoid && change.index > 0) {
          deposedUntil.remove(user);
          if (intruders.remove(user) || isNew) {
            rightful.add(new Admission(user, change.index, savedAt));
          }
        } else if (isVoid && isNew) {
          intruders.add(user);
        }
      }
    }
    return rightful.build().toList();
  }

  /** Until when a device could learn that the part before this one had ended each user's rights. */
  private Map<String, Long> deposedBefore(String part) {
    Map<String, Long> until = new HashMap<>();
    for (Deposed it : ledger.all(Deposed.class).toList()) {
      if (ledger.predecessorOf(part).filter(it.conversation()::equals).isPresent()) {
        List<Change> changes = changesOf(it.conversation());
        it.users().stream()
            .filter(
                user ->
                    changes.stream()
                        .noneMatch(later -> later.index > it.index() && later.added.contains(user)))
            .forEach(user -> until.merge(user, it.until(), Math::max));
      }
    }
    return until;
  }

  /** With those that a restore took for good. */
  private List<Change> changesOf(String part) {
    return Stream.concat(
            ledger.chain(part).membershipChanges().stream()
                .map(it -> new Change(it.index(), it.removed(), it.added())),
            ledger.lostChanges(part).map(it -> new Change(it.index(), it.removed(), it.added())))
        .distinct()
        .sorted(Comparator.comparingLong(Change::index))
        .toList();
  }
}
