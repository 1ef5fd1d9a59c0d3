package org.chainmail.relay;

import com.google.common.math.LongMath;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.BucketAddress;
import org.chainmail.bucket.BucketUse;
import org.chainmail.consensus.RaftCluster;
import org.chainmail.consensus.backup.BackupPlan;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.relay.files.FileBucket;
import org.chainmail.wire.Settings;

/** The buckets that a node's settings name. A node starts even if they do not answer. */
public final class NodeBuckets implements AutoCloseable {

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
  private final String hospital;
  private final long floorBytes;
  private final Optional<Bucket> backup;
  private final Optional<Bucket> files;
  private final ScheduledExecutorService tending =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("tend-files").factory());

  NodeBuckets(Addresses addresses, TrustAnchor anchor, long floorBytes) throws IOException {
    this.floorBytes = floorBytes;
    keep = addresses.keep;
    hospital = anchor.id().toString();
    backup = open(addresses.backup);
    files = open(addresses.files);
  }

  private Optional<Bucket> open(Optional<BucketAddress> address) throws IOException {
    if (address.isEmpty()) {
      return Optional.empty();
    }
    // A folder on the node's own disk must stop growing well before messages would be refused.
    return Optional.of(
        address.get().open(System.getenv(), LongMath.saturatedMultiply(floorBytes, 2)));
  }

  Optional<BackupPlan> backupPlan(Path directory) {
    return backup.map(
        it -> new BackupPlan(it, hospital, directory, keep, BackupPlan.USUAL_INTERVAL));
  }

  Optional<FileBucket> forFiles(RaftCluster cluster, MeterRegistry meters) {
    Optional<FileBucket> opened =
        files.map(
            bucket ->
                new FileBucket(
                    bucket,
                    hospital,
                    cluster.self(),
                    () -> cluster.tenants(BucketUse.FILES),
                    keep,
                    ThreadLocalRandom.current().nextLong(),
                    meters));
    opened.ifPresent(this::tend);
    return opened;
  }

  private void tend(FileBucket bucket) {
    var _ =
        tending.scheduleWithFixedDelay(
            () -> bucket.tend(System.nanoTime()),
            0,
            FileBucket.TEND_EVERY.toNanos(),
            TimeUnit.NANOSECONDS);
  }

  @Override
  public void close() {
    tending.shutdownNow();
    backup.ifPresent(Bucket::close);
    files.ifPresent(Bucket::close);
  }
}
