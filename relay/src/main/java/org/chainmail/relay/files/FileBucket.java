package org.chainmail.relay.files;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.chainmail.bucket.Bucket;
import org.chainmail.protocol.Hash;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The bucket that holds files' chunks. Every call blocks. Thread-safe. */
public final class FileBucket {
  private static final Logger LOG = LoggerFactory.getLogger(FileBucket.class);

  private interface Call<T> {
    T make() throws IOException;
  }

  private final Bucket bucket;
  private final String self;
  private final Duration keep;
  private final Set<String> sharers = ConcurrentHashMap.newKeySet();
  private final RateLimiter complaints = RateLimiter.create(0.1);
  private final Timer calls;
  private final Counter failures;
  private final Counter missing;
  private final Counter written;
  private final Semaphore trials = new Semaphore(1);
  private volatile Optional<String> problem = Optional.empty();

  /** The duration is how long an object outlasts its last use, for the sake of restores. */
  public FileBucket(Bucket bucket, String self, Duration keep, MeterRegistry meters) {
    this.bucket = bucket;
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

  /** Why a call has failed since the last write, if one has. It alone does not block. */
  public Optional<String> problem() {
    return problem;
  }

  /** Leaves this node's mark, by which the others tell that they use the same bucket. */
  public void announce() throws IOException {
    if (!sharers.contains(self)) {
      put(markOf(self), new byte[1]);
      sharers.add(self);
    }
  }

  /** A chunk that is put where the other nodes do not look is lost. */
  public void requireSharedWith(String node) throws IOException {
    if (node.equals(self)) {
      announce();
    } else if (!sharers.contains(node)) {
      var _ =
          call(
              () ->
                  bucket
                      .get(markOf(node))
                      .orElseThrow(
                          () ->
                              new IOException(
                                  "node %s has left no mark in %s, so it may keep files elsewhere"
                                      .formatted(node, bucket))));
      sharers.add(node);
    }
  }

  private static String markOf(String node) {
    return "nodes/" + node;
  }

  /**
   * Tries a write if a call has failed since the last. Each upload that a leader logs counts
   * against its user, whose allowance a long outage must not use up.
   */
  public boolean mayTake(int bytes) {
    if (problem.isPresent() && trials.tryAcquire()) {
      try {
        put(markOf(self), new byte[bytes]);
      } catch (IOException _) {
        // It has been logged.
      } finally {
        trials.release();
      }
    }
    return problem.isEmpty();
  }

  public void put(String key, byte[] chunk) throws IOException {
    written.increment(
        call(
            () -> {
              bucket.put(key, chunk);
              return chunk.length;
            }));
    problem = Optional.empty();
  }

  /** Empty unless it has that digest. One that is expected, and is not there, is reported. */
  public Optional<byte[]> get(String key, Hash digest, boolean expected) throws IOException {
    Optional<byte[]> chunk =
        call(() -> bucket.get(key)).filter(data -> Hash.digest(data).equals(digest));
    if (chunk.isEmpty() && expected) {
      missing.increment();
      LOG.error("{} lacks the object {}, or has altered it", bucket, key);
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
