package org.chainmail.relay.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.relay.ChangeAge;
import org.chainmail.wire.relay.ChangeAges;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentChangesTest {
  private static final ConversationId WARD = new ConversationId(0, Hash.digest(new byte[1]));
  private static final ConversationId OTHER = new ConversationId(0, Hash.digest(new byte[2]));

  private long nowMillis = -5000;

  @ParameterizedTest
  @ValueSource(ints = {2, 50, 1000})
  void everyChangeThatIsYoungerThanTheListReachesIsInIt(int oneIn) {
    Random random = new Random(oneIn);
    RecentChanges changes = new RecentChanges(() -> nowMillis * 1_000_000);
    List<Long> times = new ArrayList<>();
    for (int i = 1; i < 3 * RecentChanges.MOST_KEPT; i++) {
      nowMillis += random.nextInt(3);
      if (random.nextInt(oneIn) == 0) {
        changes.add(WARD, times.size());
        times.add(nowMillis);
      } else {
        changes.add(OTHER, i);
      }
      if (i == 2 * RecentChanges.MOST_KEPT + 100) {
        changes.restart();
      } else if (i % 4000 == 0) {
        check(changes.agesIn(WARD, times.size() - 2), times.subList(0, times.size() - 1));
      }
    }
  }

  private void check(ChangeAges ages, List<Long> times) {
    List<ChangeAge> all = new ArrayList<>();
    for (long time : times) {
      all.add(ChangeAge.newBuilder().setIndex(all.size()).setAgeMs(nowMillis - time).build());
    }
    assertThat(ages.getListedMs()).isPositive();
    assertThat(ages.getChangesList()).hasSizeLessThanOrEqualTo(RecentChanges.MOST_LISTED);
    assertThat(ages.getChangesList().stream().allMatch(all::contains)).isTrue();
    assertThat(all.stream().filter(it -> it.getAgeMs() < ages.getListedMs()))
        .allMatch(ages.getChangesList()::contains);
  }
}
