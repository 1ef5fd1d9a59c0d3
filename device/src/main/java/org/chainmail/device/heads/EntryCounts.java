package org.chainmail.device.heads;

import com.google.common.primitives.Longs;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.protocol.ConversationId;

/**
 * How many entries a device's chains have, in each of many small groups of conversations. Chains
 * only grow, so two counts show where any has grown, and by how much at most.
 */
final class EntryCounts {
  private static final int GROUPS = 8192;

  private final long[] counts = new long[GROUPS];

  EntryCounts(Map<ConversationId, Long> heads) {
    heads.forEach((id, index) -> add(id, index + 1));
  }

  void add(ConversationId id, long entries) {
    counts[groupOf(id)] += entries;
  }

  List<Long> asList() {
    return Longs.asList(counts);
  }

  /**
   * For each chain that may have grown since, an index that it had reached then, or -1. Empty if
   * the earlier counts cannot be of these chains.
   *
   * @param heads those that are counted here
   */
  Optional<Map<ConversationId, Long>> grownSince(
      List<Long> earlier, Map<ConversationId, Long> heads) {
    if (earlier.size() != GROUPS) {
      return Optional.empty();
    }
    long[] growth = new long[GROUPS];
    for (int group = 0; group < GROUPS; group++) {
      growth[group] = counts[group] - earlier.get(group);
      if (growth[group] < 0) {
        return Optional.empty();
      }
    }
    Map<ConversationId, Long> grown = new HashMap<>();
    heads.forEach(
        (id, index) -> {
          if (index >= 0 && growth[groupOf(id)] > 0) {
            grown.put(id, Math.max(-1, index - growth[groupOf(id)]));
          }
        });
    return Optional.of(grown);
  }

  private static int groupOf(ConversationId id) {
    return (int) id.founding().a() & (GROUPS - 1);
  }
}
