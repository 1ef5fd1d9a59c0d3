package org.chainmail.bucket;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What each shard's leader has said of the files that it saved last. That holds while the shard has
 * no leader, and nodes that start meanwhile take it from the others. One thread calls {@link
 * #listen}.
 */
final class LastSaved {
  private final Map<Integer, List<String>> byShard = new ConcurrentSkipListMap<>();
  private volatile Map<Integer, List<String>> withoutLeader = Map.of();
  private volatile boolean isKnown;

  void listen(Tenants tenants) {
    Map<Integer, List<String>> unled = new TreeMap<>();
    for (int shard = 0; shard < tenants.shardCount(); shard++) {
      Optional<List<String>> word = tenants.lastSavedIn(shard);
      if (word.isPresent()) {
        byShard.put(shard, word.get());
      } else {
        byShard.computeIfAbsent(shard, it -> unionOf(tenants.hearsayOf(it)));
        if (byShard.containsKey(shard)) {
          unled.put(shard, byShard.get(shard));
        }
      }
    }
    withoutLeader = unled;
    // A shard that is added later starts with no files.
    isKnown = isKnown || unheard(tenants).stream().allMatch(tenants::hasMuteLeader);
  }

  private static @Nullable List<String> unionOf(List<List<String>> words) {
    return words.isEmpty() ? null : words.stream().flatMap(List::stream).distinct().toList();
  }

  Map<Integer, List<String>> withoutLeader() {
    return withoutLeader;
  }

  List<Integer> unheard(Tenants tenants) {
    return IntStream.range(0, tenants.shardCount())
        .boxed()
        .filter(it -> !byShard.containsKey(it))
        .toList();
  }

  boolean isKnown() {
    return isKnown;
  }

  List<String> keys() {
    return byShard.values().stream().flatMap(List::stream).toList();
  }
}
