package org.chainmail.consensus.backup;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.bucket.Bucket;
import org.chainmail.bucket.BucketUse;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.placement.Groups;

/** Reads a continuous backup, and changes nothing there. */
public final class StoredBackup {
  /** Which history to take, if there are several. */
  public enum Take {
    /**
     * Nobody has chosen. Of a shard's it is the longest, since a node that starts on an empty disk
     * soon backs up an empty shard.
     */
    ONLY,
    LONGEST,
    /** The one that was last written to. */
    NEWEST
  }

  /** Whatever was sent at that time or later is left out. */
  public record Choice(long beforeMillis, Take take) {
    public static final Choice NONE = new Choice(Long.MAX_VALUE, Take.ONLY);
  }

  private final Bucket bucket;
  private final Choice choice;
  private final ClusterMap map;
  private final long sinceMillis;
  private final Map<Integer, ShardRestore> shards = new HashMap<>();

  public StoredBackup(Bucket bucket, Choice choice) throws IOException {
    this.bucket = bucket;
    this.choice = choice;
    // Not an earlier map for an earlier time: the machines are those of today.
    List<Editions.Edition> editions = Editions.ofMap(bucket).list();
    if (editions.isEmpty()) {
      throw new BadObject("There is no continuous backup in " + bucket);
    }
    Editions.Edition highest = Collections.max(editions, Editions.BY_NUMBER);
    Editions.Edition newest = Collections.max(editions, Editions.BY_TIME);
    map = read(choice.take == Take.NEWEST ? newest : highest);
    boolean hasRival =
        newest.number() < highest.number() && wentOnWithFewerShards(read(newest), read(highest));
    if (hasRival && choice.take == Take.ONLY) {
      throw new TwoHistories("the cluster", highest, newest);
    }
    sinceMillis = hasRival && choice.take == Take.NEWEST ? resumedAtMillis(editions, newest) : 0;
  }

  /** Nodes send the map and then the directory when they start. */
  private static long resumedAtMillis(List<Editions.Edition> maps, Editions.Edition newest) {
    return maps.stream()
        .sorted(Editions.BY_TIME.reversed())
        .takeWhile(it -> it.number() <= newest.number())
        .mapToLong(Editions.Edition::atMillis)
        .min()
        .orElse(newest.atMillis());
  }

  /** As the real cluster does after a rehearsal has added some. */
  private boolean wentOnWithFewerShards(ClusterMap newest, ClusterMap highest) throws IOException {
    if (Groups.shardCount(newest) < Groups.shardCount(highest)) {
      for (int shard = 0; shard < Groups.shardCount(newest); shard++) {
        if (!shard(shard).others().isEmpty()) {
          return true;
        }
      }
    }
    return false;
  }

  private ClusterMap read(Editions.Edition edition) throws IOException {
    return Fetching.message(bucket, edition.key(), ClusterMap.parser());
  }

  /** The wrong one of them could undo a revocation, so only the operator may choose. */
  public static final class TwoHistories extends IOException {
    private static final long serialVersionUID = 1;

    TwoHistories(String what, Editions.Edition longest, Editions.Edition other) {
      super(
          "The backup holds two histories of %s, as after a rehearsal or an earlier restore. The longer was written at %s, and the other at %s. Choose with --longest or --newest."
              .formatted(
                  what,
                  Instant.ofEpochMilli(longest.atMillis()),
                  Instant.ofEpochMilli(other.atMillis())));
    }
  }

  public boolean isOf(String hospital) throws IOException {
    return BucketUse.BACKUP.isOf(bucket, hospital);
  }

  public ClusterMap map() {
    return map;
  }

  /** Every node that asks gets the same. */
  public synchronized ShardRestore shard(int shard) throws IOException {
    ShardRestore found = shards.get(shard);
    if (found == null) {
      found = new ShardRestore(new ShardArchive(bucket, shard), choice);
      shards.put(shard, found);
    }
    return found;
  }

  public List<ShardRestore> shards() throws IOException {
    List<ShardRestore> all = new ArrayList<>();
    for (int shard = 0; shard < Groups.shardCount(map); shard++) {
      all.add(shard(shard));
    }
    return all;
  }

  /** A shard may be empty at the chosen time only because it was added later. */
  public void requireReachBack() throws IOException {
    for (ShardRestore shard : shards()) {
      if (shard.verdict() == BackupVerdict.EMPTY
          && (shard.shard() == 0
              || !new ShardArchive(bucket, shard.shard())
                  .catalogue()
                  .beginsAfter(choice.beforeMillis))) {
        throw new IOException(
            "The backup holds nothing of shard %d from before %s, so nothing was restored. Choose a later time."
                .formatted(shard.shard(), Instant.ofEpochMilli(choice.beforeMillis)));
      }
    }
  }

  public byte[] directory() throws IOException {
    return new StoredDirectory(bucket, sinceMillis).read(choice);
  }
}
