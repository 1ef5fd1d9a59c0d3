package org.chainmail.consensus;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.chainmail.consensus.backup.ShardRestore;
import org.chainmail.consensus.backup.StoredBackup;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.wire.identity.PrivateFiles;

/** Gives a stopped node, from a backup, each of its shards that it has no folder for. */
public final class NodeRestore implements AutoCloseable {
  /** Marks a restore that has not ended. The node does not start beside it. */
  static final String UNFINISHED = "restore-unfinished";

  private final StoredBackup backup;
  private final Path data;
  private final FileChannel lock;
  private final List<Integer> own;

  public NodeRestore(StoredBackup backup, String node, Path data) throws IOException {
    this.backup = backup;
    this.data = data;
    ClusterMap map = backup.map();
    own =
        IntStream.range(0, Groups.shardCount(map))
            .filter(shard -> Groups.placement(map, shard).getVotersList().contains(node))
            .boxed()
            .toList();
    Disk.createFolder(data);
    lock = DataLock.take(data);
  }

  /** Keeps a node that has lost its disk from starting while the backup is still being read. */
  public static void reserve(Path data) throws IOException {
    Disk.createFolder(data);
    if (!Files.exists(data.resolve(MapFile.NAME))) {
      try (var _ = DataLock.take(data)) {
        PrivateFiles.write(data.resolve(UNFINISHED), new byte[0]);
      }
    }
  }

  /** For a node of which the backup has nothing. */
  public static void release(Path data) throws IOException {
    Files.deleteIfExists(data.resolve(UNFINISHED));
  }

  /** These are newer than any backup, and are left alone. */
  public List<Integer> shardsPresent() {
    return own.stream().filter(shard -> Files.exists(data.resolve(Groups.name(shard)))).toList();
  }

  public List<ShardRestore> shardsLacking() throws IOException {
    List<ShardRestore> lacking = new ArrayList<>();
    for (int shard : own) {
      if (!shardsPresent().contains(shard)) {
        lacking.add(backup.shard(shard));
      }
    }
    return lacking;
  }

  public void write(List<ShardRestore> shards, LongConsumer onBytes) throws IOException {
    PrivateFiles.write(data.resolve(UNFINISHED), new byte[0]);
    for (ShardRestore shard : shards) {
      shard.writeTo(data, Groups.placement(backup.map(), shard.shard()).getVersion(), onBytes);
    }
    MapFile maps = new MapFile(data, () -> {});
    maps.load();
    maps.publish(backup.map());
    Files.delete(data.resolve(UNFINISHED));
    PrivateFiles.syncFolder(data);
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
