package org.chainmail.witness;

import java.util.List;
import org.chainmail.storage.KeySpace;
import org.chainmail.storage.RocksDatabase;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.HashLinkedListMemTableConfig;
import org.rocksdb.RocksDB;

/** RocksDB's settings for a witness. */
final class WitnessTuning {
  /**
   * Keys that share this many bytes form a group, and only a group can be read in order. New
   * records can so be held in a hash table, where a skip list misses the cache at every level.
   */
  static final int GROUP_BYTES = 17;

  static final KeySpace RECORDS = () -> 0;

  private static final int GROUPS_IN_MEMORY = 1 << 18;

  static final RocksDatabase.Layout LAYOUT = layout();

  private WitnessTuning() {}

  private static RocksDatabase.Layout layout() {
    RocksDatabase.loadLibrary();
    DBOptions database =
        new DBOptions()
            .setCreateIfMissing(true)
            .setAllowConcurrentMemtableWrite(false)
            .setBytesPerSync(1 << 20) // A large sync at a file's end would hold up lodgements.
            .setMaxOpenFiles(256)
            .setKeepLogFileNum(3);
    ColumnFamilyOptions records =
        new ColumnFamilyOptions()
            .setCompressionType(CompressionType.NO_COMPRESSION) // Hashes and signatures.
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            // Little is read back, so files may pile up, and each byte is rewritten less often.
            .setLevel0FileNumCompactionTrigger(8)
            // Records that are read often are cached decoded, and the system caches the files.
            .setTableFormatConfig(
                new BlockBasedTableConfig()
                    .setFilterPolicy(new BloomFilter(10))
                    .setNoBlockCache(true))
            .useCappedPrefixExtractor(GROUP_BYTES)
            .setMemTableConfig(
                new HashLinkedListMemTableConfig()
                    .setBucketCount(GROUPS_IN_MEMORY)
                    .setIfLogBucketDistWhenFlush(false));
    return new RocksDatabase.Layout(
        database,
        List.of(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, records)),
        true,
        GROUP_BYTES);
  }
}
