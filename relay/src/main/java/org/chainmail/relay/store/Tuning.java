package org.chainmail.relay.store;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.storage.Database;
import org.chainmail.storage.Databases;
import org.chainmail.storage.DiskFolder;
import org.chainmail.storage.Folder;
import org.chainmail.storage.RocksDatabase;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Priority;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBufferManager;

/** RocksDB's settings, and the memory budgets that all the replicas of a node share. */
public final class Tuning {
  private static final long MIB = 1 << 20;

  final Databases databases;

  final long largeStateBytes = Runtime.getRuntime().maxMemory() / 32;
  final AtomicLong tableHeapBytes = new AtomicLong(recordBytes(Runtime.getRuntime().maxMemory()));

  /** Past this, applying waits for the disk. */
  final long mostUnsyncedBytes =
      Math.clamp(Runtime.getRuntime().maxMemory() / 96, 4 * MIB, 64 * MIB);

  /** Of entries and of chunks. Erasing one rewrites its file. */
  final long fileBytes;

  /** Revoking a device rewrites four shelves of wraps at most. */
  final long shelfBytes;

  private record OnDisk(RocksDatabase.Layout layout) implements Databases {
    @Override
    public Database open(Path folder) throws IOException {
      RocksDatabase.deleteUnfinishedRestore(folder);
      return new RocksDatabase(folder, layout);
    }

    @Override
    public Database openSnapshot(Path folder, Set<String> toCheck) throws IOException {
      return RocksDatabase.openSnapshot(folder, layout, toCheck);
    }

    @Override
    public Folder files(Path folder) {
      return new DiskFolder(folder);
    }

    @Override
    public void restore(Path snapshot, Path folder) throws IOException {
      RocksDatabase.restore(snapshot, folder);
    }
  }

  /** Half of the budget caches blocks, and half buffers writes. */
  public Tuning(long memoryBytes) {
    this(new OnDisk(layout(memoryBytes)));
  }

  /** With something else in place of RocksDB and the disk. */
  public Tuning(Databases databases) {
    this(databases, 32 * MIB);
  }

  /** With smaller files, a test has many of them sooner. */
  public Tuning(Databases databases, long fileBytes) {
    this.databases = databases;
    this.fileBytes = fileBytes;
    shelfBytes = fileBytes / 2;
  }

  /** With less room than this for all else, a store that leads two busy shards collects nonstop. */
  private static long recordBytes(long heapBytes) {
    return Math.clamp(heapBytes - 2304 * MIB, heapBytes / 4, heapBytes * 2 / 5);
  }

  private static RocksDatabase.Layout layout(long memoryBytes) {
    RocksDatabase.loadLibrary();
    Cache cache = new LRUCache(memoryBytes);
    // Compaction can wait for a free core, and a delivery cannot.
    Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
    DBOptions database =
        new DBOptions()
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            .setAtomicFlush(true)
            .setAllowFAllocate(false)
            .setAllowConcurrentMemtableWrite(false)
            .setWriteBufferManager(new WriteBufferManager(memoryBytes / 2, cache))
            .setMaxManifestFileSize(8 * MIB) // Each snapshot copies it.
            .setMaxBackgroundJobs(4)
            .setMaxOpenFiles(160) // Bounds descriptors, and the indexes and filters in memory.
            .setTableCacheNumshardbits(0) // Split 64 ways, it would keep reopening hot files.
            .setBytesPerSync(MIB) // A large sync at the end would hold up the log's small ones.
            .setAvoidUnnecessaryBlockingIO(true)
            .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
            .setKeepLogFileNum(2);
    ColumnFamilyOptions facts =
        family(tables(cache))
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(0.02);
    // Ciphertext never changes, so it is written once, to files that compaction leaves alone.
    ColumnFamilyOptions payloads =
        family(partitioned(tables(cache))).setEnableBlobFiles(true).setMinBlobSize(128);
    List<ColumnFamilyDescriptor> families =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, facts),
            named("payloads", payloads),
            named("entries", family(partitioned(tables(cache)))),
            named("chains", family(tables(cache))));
    return new RocksDatabase.Layout(database, families, true, 0);
  }

  private static ColumnFamilyDescriptor named(String name, ColumnFamilyOptions options) {
    return new ColumnFamilyDescriptor(name.getBytes(StandardCharsets.US_ASCII), options);
  }

  /** For indexes that grow with history, and so are read in parts, through the cache. */
  private static BlockBasedTableConfig partitioned(BlockBasedTableConfig tables) {
    return tables
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setCacheIndexAndFilterBlocks(true);
  }

  private static BlockBasedTableConfig tables(Cache cache) {
    return new BlockBasedTableConfig().setBlockCache(cache).setFilterPolicy(new BloomFilter(10));
  }

  private static ColumnFamilyOptions family(BlockBasedTableConfig tables) {
    return new ColumnFamilyOptions()
        .setTableFormatConfig(tables)
        .setTargetFileSizeBase(128 * MIB)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setCompactionStyle(CompactionStyle.LEVEL)
        .setLevel0FileNumCompactionTrigger(8)
        .setWriteBufferSize(64 * MIB)
        .setMaxWriteBufferNumber(4)
        .setLevel0SlowdownWritesTrigger(48)
        .setLevel0StopWritesTrigger(96);
  }
}
