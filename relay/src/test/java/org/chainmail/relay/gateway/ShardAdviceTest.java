package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.time.Duration;
import java.util.List;
import org.chainmail.consensus.Cluster;
import org.junit.jupiter.api.Test;

class ShardAdviceTest {
  @Test
  void aNearShardIsPreferredOnlyWhereZonesAreFarApartAndItIsNotCrowded() {
    assertThat(ShardAdvice.of(seenFromZoneOne(), false)).containsExactly(0, 1, 2);
    assertThat(ShardAdvice.of(seenFromZoneOne(), true)).containsExactly(1);
    assertThat(ShardAdvice.of(seenFromZoneOne(1), true)).containsExactly(0, 2);
  }

  @Test
  void devicesAreToldOnceOfAdviceThatHasChangedAndLasts() {
    ShardAdvice advice = new ShardAdvice();
    List<Integer> all = List.of(0, 1, 2);
    advice.onGiven(all);
    assertThat(advice.isDue(all, seconds(0))).isFalse();
    assertThat(advice.isDue(all, seconds(100))).as("while they have it").isFalse();
    assertThat(advice.isDue(List.of(1), seconds(101))).as("during an election").isFalse();
    advice.onGiven(List.of(1));
    assertThat(advice.isDue(all, seconds(105))).isFalse();

    assertThat(advice.isDue(all, seconds(135))).as("since one connected meanwhile").isTrue();
    assertThat(advice.isDue(all, seconds(136))).isFalse();
  }

  private static long seconds(long count) {
    return Duration.ofSeconds(count).toNanos();
  }

  /** Shard N is led by node N, in zone N. */
  private static Cluster seenFromZoneOne(Integer... crowded) {
    return Reflection.newProxy(
        Cluster.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "self" -> "n1";
              case "shardCount" -> 3;
              case "crowdedShards" -> List.of(crowded);
              case "leaderOf" -> "n" + arguments[0];
              case "members" -> List.of(member(0), member(1), member(2));
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private static Cluster.Member member(int number) {
    return new Cluster.Member("n" + number, "host", 1, true, true, "z" + number);
  }
}
