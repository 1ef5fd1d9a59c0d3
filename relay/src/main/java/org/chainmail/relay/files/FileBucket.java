package org.chainmail.relay.files;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.BucketUse;
import org.chainmail.bucket.OwnedBucket;
import org.chainmail.bucket.Tenants;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bucket that holds files' chunks. Every call blocks. Thread-safe. */
public final class FileBucket {
  private static final Duration BEAT = Duration.ofSeconds(2);
  public static final Duration TEND_EVERY = BEAT.dividedBy(OwnedBucket.TENDINGS_A_BEAT);

  private static final int TENDINGS_A_TRIAL = 20;
  private static final Logger LOG = LoggerFactory.getLogger(FileBucket.class);

  private interface Call<T> {
    T make() throws IOException;
  }

  private final OwnedBucket bucket;
  private final Supplier<Tenants> tenants;
  private final String self;
  private final Duration keep;

  private final RateLimiter complaints = RateLimiter.create(0.1);
  private final Timer calls;
  private final Counter failures;
  private final Counter missing;
  private final Counter written;
  private final Semaphore trials = new Semaphore(1);
  private volatile Optional<String> problem = Optional.empty();
  private volatile boolean hasWritten;
  private final AtomicInteger tendings = new AtomicInteger();
  private final Map<Integer, List<String>> lastSaved = new HashMap<>();
  private volatile Optional<String> lost = Optional.empty();
  private volatile int lostAtTending;

  /**
   * @param keep how long an object outlasts its last use, for the sake of restores
   * @param random differs at each start
   */
  public FileBucket(
      Bucket plain,
      String hospital,
      String self,
      Supplier<Tenants> tenants,
      Duration keep,
      long random,
      MeterRegistry meters) {
    bucket = new OwnedBucket(plain, BucketUse.FILES, hospital, self, BEAT, random);
    this.tenants = tenants;
    this.self = self;
    this.keep = keep;
    calls =
        Timer.builder("chainmail.files.calls")
            .description("Calls to the bucket that holds files")
            .register(meters);
    failures = counter(meters, "failures", "Calls to the files' bucket that failed");
    missing = counter(meters, "missing", "Chunks that the bucket has lost or altered");
    written = counter(meters, "written.bytes", "Bytes of files written to the bucket");
  }

  private static Counter counter(MeterRegistry meters, String name, String description) {
    return Counter.builder("chainmail.files." + name).description(description).register(meters);
  }

  public Duration keep() {
    return keep;
  }

  /** Why files fail here, if they do. It does not block. */
  public Optional<String> problem() {
    return bucket
        .problem()
        .or(() -> problem)
        .or(bucket::whyHung)
        .or(
            () ->
                lost.map(
                    key ->
                        "%s has lost or altered the object %s. The log names any others"
                            .formatted(bucket, key)));
  }

  /** To be repeated while it holds, since the shard that knows may move. It does not block. */
  public void stillLacks(String key) {
    lostAtTending = tendings.get();
    lost = Optional.of(key);
  }

  /** Empty for a shard that this node does not lead. It does not block. */
  public synchronized void tellLastSaved(int shard, Optional<List<String>> keys) {
    lastSaved.compute(shard, (_, _) -> keys.orElse(null));
    tellLastSaved();
  }

  private synchronized void tellLastSaved() {
    Map<Integer, List<String>> known = new HashMap<>(bucket.hearsay());
    known.putAll(lastSaved);
    tenants.get().tellLastSaved(known);
  }

  /** Lists the folders that they are in. */
  public Set<String> lackingAmong(List<String> keys) throws IOException {
    Set<String> lacking = new HashSet<>(keys);
    for (String folder :
        keys.stream().map(key -> key.substring(0, key.lastIndexOf('/') + 1)).distinct().toList()) {
      call(() -> bucket.list(folder)).forEach(item -> lacking.remove(item.key()));
    }
    return lacking;
  }

  /** It does not block. */
  public void reportMissing(String key) {
    missing.increment();
    LOG.error("{} lacks the object {}, or has altered it", bucket, key);
  }

  /** Until most nodes have the setting, files stay on their disks. It does not block. */
  public boolean isInUse() {
    return bucket.hasIdentity();
  }

  /** It does not block. */
  public boolean mayDelete() {
    return bucket.mayDelete();
  }

  /** One thread keeps calling it, so an outage and its end show though nobody sends a file. */
  public void tend(long nowNanos) {
    tellLastSaved();
    Optional<String> before = bucket.problem();
    bucket.tend(tenants.get(), nowNanos);
    if (tendings.get() - lostAtTending > TENDINGS_A_TRIAL) {
      lost = Optional.empty();
    }
    if (tendings.incrementAndGet() % TENDINGS_A_TRIAL == 0
        || !before.equals(bucket.problem())
        || (bucket.mayAdd() && !hasWritten && problem.isEmpty())) {
      var _ = mayTake(Limits.CHUNK_BYTES);
    }
  }

  public boolean isSharedWith(String node) throws IOException {
    return call(() -> bucket.isSharedWith(node, tenants.get()));
  }

  /**
   * Tries a write if a call has failed since the last. Each upload that a leader logs counts
   * against its user, whose allowance a long outage must not use up.
   */
  public boolean mayTake(int bytes) {
    if ((problem.isPresent() || bucket.problem().isPresent() || (!hasWritten && bucket.mayAdd()))
        && trials.tryAcquire()) {
      try {
        put(OwnedBucket.fixedMarkOf(self), new byte[bytes], List.of());
        hasWritten = true;
      } catch (IOException _) {
        // It has been logged.
      } finally {
        trials.release();
      }
    }
    return problem.isEmpty() && bucket.mayAdd();
  }

  public void put(String key, byte[] chunk, List<String> savedBefore) throws IOException {
    written.increment(
        call(
            () -> {
              bucket.put(key, chunk, savedBefore);
              return chunk.length;
            }));
    problem = Optional.empty();
  }

  /** Empty unless it has that digest. One that is expected, and is not there, is reported. */
  public Optional<byte[]> get(String key, Hash digest, boolean expected) throws IOException {
    Optional<byte[]> chunk =
        call(() -> bucket.get(key)).filter(data -> Hash.digest(data).equals(digest));
    if (chunk.isEmpty() && expected) {
      reportMissing(key);
    }
    return chunk;
  }

  /** A key that ends with a slash stands for all in that folder. */
  public void delete(String key) throws IOException {
    var _ =
        call(
            () -> {
              List<String> keys =
                  key.endsWith("/")
                      ? Lists.transform(bucket.list(key), Bucket.Item::key)
                      : List.of(key);
              for (String each : keys) {
                bucket.delete(each);
              }
              return keys;
            });
  }

  private <T> T call(Call<T> call) throws IOException {
    Timer.Sample took = Timer.start();
    try {
      return call.make();
    } catch (IOException e) {
      problem = Optional.of(String.valueOf(e.getMessage()));
      failures.increment();
      if (complaints.tryAcquire()) {
        LOG.error("The bucket for files is failing: {}", e.getMessage());
      }
      throw e;
    } finally {
      took.stop(calls);
    }
  }
}
