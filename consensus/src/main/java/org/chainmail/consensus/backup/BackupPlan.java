package org.chainmail.consensus.backup;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.OwnedBucket;

/**
 * What a node backs up to, and for how long.
 *
 * @param directory this node's copy of the authority's directory
 * @param interval how long committed entries gather before they are sent
 */
public record BackupPlan(
    Bucket bucket,
    String hospital,
    Path directory,
    Duration keep,
    Duration interval,
    BucketClock clock) {
  public static final Duration USUAL_INTERVAL = Duration.ofSeconds(2);

  private static final int RESTS_A_SURVEY = 500;

  public BackupPlan(
      Bucket bucket, String hospital, Path directory, Duration keep, Duration interval) {
    this(bucket, hospital, directory, keep, interval, new BucketClock());
  }

  BackupPlan through(OwnedBucket owned) {
    return new BackupPlan(owned, hospital, directory, keep, interval);
  }

  /** How often everything is written anew, so that the older objects can expire. */
  Duration renewal() {
    return Comparators.min(Duration.ofDays(1), keep.dividedBy(4));
  }

  /** How often, at the least, the backup is searched for what it lacks. */
  Duration survey() {
    return Comparators.min(Duration.ofHours(1), renewal());
  }

  /** When to search again, after a search that began then. A small backup is searched often. */
  static long nextSurvey(long startNanos, Duration longestRest) {
    long now = System.nanoTime();
    return now + Math.min(RESTS_A_SURVEY * (now - startNanos), longestRest.toNanos());
  }

  /** By the earlier of this host's clock and the bucket's, so that neither alone ages a backup. */
  long expiredBeforeMillis() throws IOException {
    long there = clock.millis(bucket, survey());
    return Math.min(System.currentTimeMillis(), there) - keep.toMillis();
  }
}
