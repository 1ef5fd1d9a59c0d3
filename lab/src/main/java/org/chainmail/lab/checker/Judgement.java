package org.chainmail.lab.checker;

import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a record shows.
 *
 * @param judged the promises that such a run can break
 * @param violations only of the promises that were broken
 * @param shown messages displayed on devices as they arrived
 */
public record Judgement(
    List<Promise> judged,
    Map<Promise, List<String>> violations,
    long sent,
    long saved,
    long refused,
    long shown,
    long receipts,
    long faults,
    @Nullable Stall longestStall) {
  private static final int EXAMPLES = 3;

  public static Judgement of(EventIndex ledger) {
    Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);
    List<Promise> judged = Stream.of(Promise.values()).filter(it -> it.appliesTo(ledger)).toList();
    Forks forks = new Forks(ledger);
    for (Promise promise : judged) {
      List<String> found = promise.violations(promise.scopeIn(ledger, forks));
      if (!found.isEmpty()) {
        violations.put(promise, found);
      }
    }
    return new Judgement(
        judged,
        violations,
        ledger.sends().size(),
        ledger.all(Observation.Saved.class).map(Observation.Saved::send).distinct().count(),
        ledger.all(Observation.Refused.class).map(Observation.Refused::send).distinct().count(),
        ledger.all(Observation.Shown.class).filter(Observation.Shown::live).count(),
        ledger.all(Observation.Receipted.class).count(),
        ledger.all(Observation.Fault.class).count(),
        Stall.longest(Stall.of(ledger)).orElse(null));
  }

  public boolean passed() {
    return violations.isEmpty();
  }

  public Set<Promise> broken() {
    return violations.keySet();
  }

  /** The counts and the longest stall, on one line. */
  public String summary() {
    String counts =
        "%d sent, %d saved, %d refused, %d shown, %d receipts, %d faults"
            .formatted(sent, saved, refused, shown, receipts, faults);
    return longestStall == null
        ? counts
        : "%s; longest stall %d ms (%s on %s, from %s)"
            .formatted(
                counts,
                longestStall.millis(),
                longestStall.device(),
                longestStall.node(),
                Instant.ofEpochMilli(longestStall.began()));
  }

  /** A line for each promise, with the first few violations of any that was broken. */
  public String report() {
    StringBuilder text = new StringBuilder();
    for (Promise promise : judged) {
      List<String> found = violations.getOrDefault(promise, List.of());
      String verdict = found.isEmpty() ? "kept" : "BROKEN x" + found.size();
      text.append("%-12s %-15s %s%n".formatted(verdict, promise, promise.wording()));
      found.stream().limit(EXAMPLES).forEach(one -> text.append("    %s%n".formatted(one)));
    }
    return text.append(summary()).toString();
  }
}
