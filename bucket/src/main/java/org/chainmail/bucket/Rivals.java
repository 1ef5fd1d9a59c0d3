package org.chainmail.bucket;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Watches a bucket, after a node's start, for another copy of its cluster. A rehearsal has the
 * keys, names and settings of a real restore. All that tells them apart is that the original still
 * runs. For one thread.
 */
final class Rivals {
  /** A dead node's mark changes once if a newer copy of the bucket is mounted. */
  private static final int CHANGES_OF_THE_LIVING = 2;

  private final Marks marks;
  private final long watchNanos;
  private Map<Marks.Run, Long> beats = Map.of();
  private Map<Marks.Run, Integer> changesOfTwins = Map.of();
  private long stillSinceNanos;
  private boolean hasSeenTwin;

  Rivals(Marks marks, Duration watch) {
    this.marks = marks;
    watchNanos = watch.toNanos();
  }

  /** Whether a node of this cluster has a namesake that runs. It is never forgotten. */
  boolean hasSeenTwin() {
    return hasSeenTwin;
  }

  /** Looks once more. Gives whether no stranger is in charge of the bucket. */
  boolean areGone(Marks.Run own, Tenants tenants, long nowNanos) throws IOException {
    Map<Marks.Run, Long> strangers = new HashMap<>();
    Map<Marks.Run, Integer> changes = new HashMap<>();
    for (Marks.Run run : marks.runs()) {
      Optional<Long> ours =
          run.node().equals(own.node())
              ? Optional.of(own.number())
              : tenants.wordOf(run.node()).map(Tenants.Word::run);
      if (ours.filter(run::isOnAnyPage).isPresent()) {
        continue;
      }
      Marks.Mark mark = marks.of(run);
      if (mark.inCharge()) {
        strangers.put(run, mark.beat());
        ours.ifPresent(_ -> changes.put(run, changesOf(run, mark.beat())));
      }
    }
    if (!beats.entrySet().containsAll(strangers.entrySet())) {
      stillSinceNanos = nowNanos;
    }
    beats = strangers;
    changesOfTwins = changes;
    hasSeenTwin |= changes.containsValue(CHANGES_OF_THE_LIVING);
    return !hasSeenTwin && (strangers.isEmpty() || nowNanos - stillSinceNanos >= watchNanos);
  }

  private int changesOf(Marks.Run twin, long beat) {
    long before = beats.getOrDefault(twin, beat);
    Integer changes = changesOfTwins.get(twin);
    return changes == null || beat < before ? 0 : changes + Long.signum(beat - before);
  }
}
