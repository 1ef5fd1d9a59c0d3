package org.chainmail.bucket;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Three nodes of one cluster, which hear each other at once, on a clock of their own. */
final class Nodes {
  static final List<String> NAMES = List.of("n1", "n2", "n3");

  private static final Duration BEAT = Duration.ofSeconds(2);
  private static final AtomicLong RUNS = new AtomicLong();

  private final BucketUse use;
  private final String hospital;
  private final Map<String, OwnedBucket> running = new TreeMap<>();
  private final Map<String, Tenants.Word> words = new HashMap<>();
  private final Map<String, String> recorded = new HashMap<>();
  private List<String> lastSaved = List.of();
  private long nanos;
  boolean hasLeader = true;

  Nodes(BucketUse use, String hospital) {
    this.use = use;
    this.hospital = hospital;
  }

  Nodes restoredCopy() {
    Nodes copy = new Nodes(use, hospital);
    copy.recorded.putAll(recorded);
    copy.lastSaved = lastSaved;
    return copy;
  }

  Nodes startAll(Bucket bucket) {
    NAMES.forEach(node -> start(node, bucket));
    return this;
  }

  void start(String node, Bucket bucket) {
    words.remove(node);
    running.put(node, new OwnedBucket(bucket, use, hospital, node, BEAT, RUNS.addAndGet(1_000)));
  }

  OwnedBucket on(String node) {
    return running.get(node);
  }

  /** An upload, and the message that cites it, in the cluster's one shard. */
  boolean send(String node, List<String> saved) {
    String key = "shard-0/" + RUNS.incrementAndGet();
    try {
      on(node).put(key, new byte[] {1, 2, 3}, lastSaved);
      lastSaved = List.of(key);
      return saved.add(key);
    } catch (IOException _) {
      return false;
    }
  }

  /** As in a map that release 0.5.0 wrote. */
  void forgetIdentities() {
    recorded.clear();
  }

  /** Four make a second. */
  Nodes tend(int times) {
    for (int time = 0; time < times; time++) {
      nanos += BEAT.toNanos() / OwnedBucket.TENDINGS_A_BEAT;
      running.forEach((node, bucket) -> bucket.tend(seenBy(node), nanos));
    }
    return this;
  }

  private Tenants seenBy(String self) {
    return new Tenants() {
      @Override
      public List<String> referees() {
        return NAMES;
      }

      @Override
      public boolean isHeardByAll() {
        return true;
      }

      @Override
      public Optional<Tenants.Word> wordOf(String node) {
        return Optional.ofNullable(words.get(node));
      }

      @Override
      public boolean leavesFixedMark(String node) {
        return false;
      }

      @Override
      public Optional<String> recorded(String name) {
        return Optional.ofNullable(recorded.get(name));
      }

      @Override
      public int shardCount() {
        return 1;
      }

      @Override
      public Optional<List<String>> lastSavedIn(int shard) {
        return hasLeader ? Optional.of(lastSaved) : Optional.empty();
      }

      @Override
      public List<List<String>> hearsayOf(int shard) {
        return running.values().stream()
            .flatMap(it -> Stream.ofNullable(it.hearsay().get(shard)))
            .toList();
      }

      @Override
      public boolean hasMuteLeader(int shard) {
        return false;
      }

      @Override
      public void tellLastSaved(Map<Integer, List<String>> byShard) {}

      @Override
      public void tell(Tenants.Word own) {
        words.put(self, own);
        own.proposal().forEach(recorded::putIfAbsent);
      }
    };
  }
}
