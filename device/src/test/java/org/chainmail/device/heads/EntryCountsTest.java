package org.chainmail.device.heads;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntryCountsTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 5_000, 50_000})
  void everyChainThatHasGrownIsFoundWithFewOthersAndNoneOfItsNewEntriesIsMissed(int chains) {
    SplittableRandom random = new SplittableRandom(chains);
    List<ConversationId> ids =
        Stream.generate(() -> new ConversationId(0, new Hash(random.nextLong(), 0, 0, 0)))
            .limit(chains)
            .toList();
    Map<ConversationId, Long> before = new HashMap<>();
    ids.forEach(id -> before.put(id, random.nextLong(-1, 5)));
    Map<ConversationId, Long> now = new HashMap<>(before);
    for (int i = 0; i < 40; i++) {
      now.merge(ids.get(random.nextInt(chains)), random.nextLong(1, 4), Long::sum);
    }

    Map<ConversationId, Long> grown =
        new EntryCounts(now).grownSince(new EntryCounts(before).asList(), now).orElseThrow();

    assertThat(ids.stream().filter(id -> !now.get(id).equals(before.get(id))))
        .isNotEmpty()
        .allSatisfy(id -> assertThat(grown.get(id)).isBetween(-1L, before.get(id)));
    assertThat(grown).hasSizeLessThan(400);
  }

  @Test
  void countsThatAreAheadOrOfAnEarlierReleaseShowNothing() {
    Map<ConversationId, Long> heads = Map.of(new ConversationId(0, Hash.ZERO), 4L);
    EntryCounts ahead = new EntryCounts(heads);
    ahead.add(new ConversationId(0, Hash.ZERO), 1);

    assertThat(new EntryCounts(heads).grownSince(ahead.asList(), heads)).isEmpty();
    assertThat(new EntryCounts(heads).grownSince(List.of(5L), heads)).isEmpty();
  }
}
