package org.chainmail.relay;

import com.google.common.math.LongMath;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.BucketAddress;
import org.chainmail.bucket.OwnedBucket;
import org.chainmail.consensus.backup.BackupPlan;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.wire.Settings;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The buckets that a node's settings name. A node starts even if they do not answer. */
public final class NodeBuckets implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeBuckets.class);
  private static final int TRIAL_EVERY_SECONDS = 5;

  /** The duration is how long they keep what only a restore could need. */
  public record Addresses(
      Optional<BucketAddress> backup, Optional<BucketAddress> files, Duration keep) {
    static Addresses of(Settings settings) throws Settings.Mistake {
      Optional<BucketAddress> backup = BucketAddress.of(settings, "backup");
      Optional<BucketAddress> files = BucketAddress.of(settings, "files");
      if (files.isPresent() && files.equals(backup)) {
        throw settings.mistake("files", "needs another prefix or folder than 'backup'");
      }
      return new Addresses(
          backup, files, Duration.ofDays(settings.integer("backup_keep_days", 1, 35, 7)));
    }
  }

  private final Duration keep;
  private final Hash hospital;
  private final long floorBytes;
  private final Optional<Bucket> backup;
  private final Optional<Bucket> files;
  private final ScheduledExecutorService trials =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("retry-files").factory());

  NodeBuckets(Addresses addresses, TrustAnchor anchor, long floorBytes) throws IOException {
    this.floorBytes = floorBytes;
    keep = addresses.keep;
    hospital = anchor.id();
    backup = open(addresses.backup, "backup");
    files = open(addresses.files, "files");
  }

  private Optional<Bucket> open(Optional<BucketAddress> address, String setting)
      throws IOException {
    if (address.isEmpty()) {
      return Optional.empty();
    }
    // A folder on the node's own disk must stop growing well before messages would be refused.
    Bucket plain = address.get().open(System.getenv(), LongMath.saturatedMultiply(floorBytes, 2));
    OwnedBucket bucket = new OwnedBucket(plain, "Chainmail %s of %s".formatted(setting, hospital));
    Thread.ofPlatform().daemon().name("try-" + setting).start(() -> tryOut(bucket, setting));
    return Optional.of(bucket);
  }

  private static void tryOut(OwnedBucket bucket, String setting) {
    try {
      bucket.claim();
      LOG.info("Using {} for '{}'", bucket, setting);
    } catch (IOException e) {
      LOG.error("The setting '{}' does not work yet: {}", setting, e.getMessage());
    }
  }

  Optional<BackupPlan> backupPlan(Path directory) {
    return backup.map(it -> new BackupPlan(it, directory, keep, BackupPlan.USUAL_INTERVAL));
  }

  Optional<FileBucket> forFiles(String node, MeterRegistry meters) {
    return files.map(bucket -> watched(new FileBucket(bucket, node, keep, meters)));
  }

  /** So that the cluster's status shows the end of an outage though nobody sends a file. */
  private FileBucket watched(FileBucket bucket) {
    var _ =
        trials.scheduleWithFixedDelay(
            () -> bucket.mayTake(Limits.CHUNK_BYTES), 0, TRIAL_EVERY_SECONDS, TimeUnit.SECONDS);
    return bucket;
  }

  @Override
  public void close() {
    trials.shutdownNow();
    backup.ifPresent(Bucket::close);
    files.ifPresent(Bucket::close);
  }
}
