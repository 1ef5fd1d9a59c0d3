package org.chainmail.bucket;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The nodes that are to share a bucket, as one of them knows them. Never blocks. */
public interface Tenants {
  /**
   * What a node says of its own bucket.
   *
   * @param run with the beat: the last mark that it left there
   * @param proposal an identity that it has given the bucket, by the name to record it under
   */
  record Word(long run, long beat, Map<String, String> proposal) {
    /** What {@link OwnedBucket#run} gives on that node. */
    public long wholeRun() {
      return Marks.withoutPage(run);
    }
  }

  /** The few nodes with whom all compare their buckets. None until the cluster is known. */
  List<String> referees();

  /** Whether every node hears from this one. */
  boolean isHeardByAll();

  /** Empty if the node is down, or has left no mark. */
  Optional<Word> wordOf(String node);

  /** Whether the node is up, and of release 0.5.0, which leaves a mark that never changes. */
  boolean leavesFixedMark(String node);

  /** The identity that the cluster has recorded. */
  Optional<String> recorded(String name);

  void tell(Word own);

  int shardCount();

  /** The keys of the files that a shard saved last. Empty unless its leader says. */
  Optional<List<String>> lastSavedIn(int shard);

  /** What any node that is up says of those, which it may only have heard. */
  List<List<String>> hearsayOf(int shard);

  /** Whether its leader will never say, since it is of release 0.5.0 or has no bucket. */
  boolean hasMuteLeader(int shard);

  /** For the shards that this node leads, and for those whose leader is silent. */
  void tellLastSaved(Map<Integer, List<String>> byShard);
}
