package org.chainmail.cli;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.BucketAddress;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.Wording;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.backup.ShardRestore;
import org.chainmail.consensus.backup.StoredBackup;
import org.chainmail.relay.NodeConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that reads a continuous backup. It needs no server to be running. */
abstract class BackupAction extends Action {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  @Mixin DirOption dir;

  @Option(
      names = "--node",
      paramLabel = "FILE",
      description = "In place of --dir: the node.toml of a node on this host.")
  @Nullable Path nodeFile;

  @Option(
      names = "--from",
      paramLabel = "ADDRESS",
      description = "s3://BUCKET/PREFIX, or a folder. Default: the node's 'backup' setting.")
  @Nullable BucketAddress from;

  @Option(
      names = "--before",
      paramLabel = "TIME",
      description = "Leave out what was backed up later, as in 2027-01-31T02:00+01:00.")
  @Nullable Instant before;

  @Option(
      names = "--newest",
      description = "Of two histories, take the one that was last written to.")
  boolean newest;

  @Option(names = "--longest", description = "Of two histories, take the longer.")
  boolean longest;

  abstract int run(StoredBackup backup) throws IOException;

  /** Before the bucket is opened, which may hang or fail. */
  void prepare() throws IOException {}

  @Override
  public final Integer call() throws IOException {
    if (newest && longest) {
      throw misuse("give either --newest or --longest");
    }
    StoredBackup.Take take =
        newest
            ? StoredBackup.Take.NEWEST
            : longest ? StoredBackup.Take.LONGEST : StoredBackup.Take.ONLY;
    long beforeMillis = before == null ? Long.MAX_VALUE : before.toEpochMilli();
    BucketAddress address = address();
    prepare();
    try (Bucket bucket = address.open()) {
      return run(new StoredBackup(bucket, new StoredBackup.Choice(beforeMillis, take)));
    }
  }

  private BucketAddress address() throws IOException {
    if (from != null) {
      return from;
    }
    Path settings = nodeFile == null ? dir.open().nodes().getFirst().config() : nodeFile;
    return NodeConfig.load(settings)
        .buckets()
        .backup()
        .orElseThrow(() -> misuse(settings + " sets no 'backup', so say where it is with --from"));
  }

  final void describe(ShardRestore shard, String done, JsonObject forScripts) {
    print(
        shard.lastIndex() == 0
            ? "The backup holds nothing of shard %d.".formatted(shard.shard())
            : "%s shard %d as it was at %s: %d MB."
                .formatted(
                    done,
                    shard.shard(),
                    shard.writtenAt().truncatedTo(ChronoUnit.SECONDS),
                    megabytes(shard.bytes())),
        forScripts
            .put("shard", shard.shard())
            .put("position", shard.lastIndex())
            .put("written_at", shard.writtenAt().toString())
            .put("bytes", shard.bytes())
            .put("verdict", Wording.name(shard.verdict())));
    if (shard.verdict() == BackupVerdict.GAP) {
      tell(
          "  The backup has a GAP: later entries cannot be used, as something before them is missing.");
    }
    if (shard.verdict() == BackupVerdict.BRANCHED) {
      tell(
          "  The backup holds a SECOND HISTORY, as from nodes that started with empty disks, or from an earlier restore. This is the longest. Choose with --longest or --newest.");
    }
    for (ShardRestore.Ending other : shard.others()) {
      tell(
          "  It ends at entry %d, and leaves out a stretch that reached entry %d at %s."
              .formatted(
                  shard.lastIndex(),
                  other.index(),
                  other.writtenAt().truncatedTo(ChronoUnit.SECONDS)));
    }
  }

  static int exitFor(Collection<ShardRestore> shards) {
    return shards.stream().allMatch(it -> it.verdict() == BackupVerdict.WHOLE)
        ? Exit.DONE
        : Exit.PENDING;
  }

  /** To be told of each step's bytes, by one thread. */
  final LongConsumer progress(String name, List<ShardRestore> shards) {
    long total = shards.stream().mapToLong(ShardRestore::bytes).sum();
    AtomicLong done = new AtomicLong();
    Stopwatch sinceStart = Stopwatch.createStarted();
    Stopwatch sinceLine = Stopwatch.createStarted();
    return bytes -> {
      done.addAndGet(bytes);
      if (sinceLine.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
        sinceLine.reset().start();
        tell(
            "%s: %d of %d MB, at %d MB/s"
                .formatted(
                    name,
                    megabytes(done.get()),
                    megabytes(total),
                    done.get() / sinceStart.elapsed(TimeUnit.MICROSECONDS)));
      }
    };
  }

  private static long megabytes(long bytes) {
    return Math.ceilDiv(bytes, 1_000_000);
  }
}
