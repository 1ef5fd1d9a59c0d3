package org.chainmail.consensus.backup;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalLong;
import org.chainmail.bucket.Bucket;

/**
 * A time that the bucket's own clock has reached. Each reading adds a version of an object, so
 * readings are few, and each day of a month has its own. Thread-safe.
 */
final class BucketClock {
  private static final int DAYS = 31;

  private OptionalLong readAtNanos = OptionalLong.empty();
  private long millis;

  synchronized long millis(Bucket bucket, Duration oldest) throws IOException {
    long now = System.nanoTime();
    if (readAtNanos.stream().noneMatch(at -> now - at < oldest.toNanos())) {
      String key = Bucket.CLOCK + Duration.ofMillis(System.currentTimeMillis()).toDays() % DAYS;
      bucket.put(key, new byte[1]);
      millis =
          bucket.list(Bucket.CLOCK).stream()
              .filter(it -> it.key().equals(key))
              .mapToLong(Bucket.Item::writtenAtMillis)
              .max()
              .orElse(0);
      readAtNanos = OptionalLong.of(now);
    }
    return millis;
  }
}
