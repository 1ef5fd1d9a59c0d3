package org.chainmail.bucket;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;

/**
 * What each shard's leader has said of the files that it saved last. That holds while the shard has
 * no leader. One thread calls {@link #listen}.
 */
final class LastSaved {
  private final Map<Integer, List<String>> byShard = new ConcurrentSkipListMap<>();
  private volatile boolean isKnown;

  void listen(Tenants tenants) {
    for (int shard = 0; shard < tenants.shardCount(); shard++) {
      int told = shard;
      tenants.lastSavedIn(shard).ifPresent(keys -> byShard.put(told, keys));
    }
    // A shard that is added later starts with no files.
    isKnown = isKnown || unheard(tenants).stream().allMatch(tenants::hasMuteLeader);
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
