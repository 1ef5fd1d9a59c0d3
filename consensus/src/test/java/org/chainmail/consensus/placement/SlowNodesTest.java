package org.chainmail.consensus.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.NodeReport;
import org.chainmail.consensus.peer.Verdict;
import org.junit.jupiter.api.Test;

class SlowNodesTest {
  private static final int DOWN = -1;

  private final ClusterMap.Builder map = ClusterMap.newBuilder();
  private boolean warmingUp;

  @Test
  void aNodeIsSlowOnlyBesideQuickerOnes() {
    assertThat(slow(0, 1, 14, 0)).isEmpty();
    assertThat(slow(0, 90, 200, 60)).isEmpty();
    assertThat(slow(0, 200)).isEmpty();
    assertThat(slow(0, 1, 40, 2)).containsExactly("n1");
  }

  @Test
  void severalSlowNodesDoNotHideEachOtherButAMajorityMovesNothing() {
    assertThat(slow(0, 900, 1000, 4, 5, 4)).containsExactlyInAnyOrder("n0", "n1");
    assertThat(slow(0, 900, 1000, 800, 5, 4)).isEmpty();
    assertThat(slow(0, 200, 200, 1)).isEmpty();
  }

  @Test
  void distantGatewaysAreComparedWithEachOtherAndNotWithStores() {
    assertThat(slow(3, 0, 0, 0, 40, 40)).isEmpty();
    assertThat(slow(3, 0, 0, 0, 40, 190)).containsExactly("n4");
  }

  @Test
  void aNodeThatHasOnlyJustStartedIsNotJudged() {
    warmingUp = true;
    assertThat(slow(0, 1, 400, 2)).isEmpty();
  }

  @Test
  void norIsOneThatIsBusyWithABulkLoad() {
    OwnExertion exertion = new OwnExertion(0);
    exertion.onBulkLoad(TimeUnit.SECONDS.toNanos(60));
    warmingUp = exertion.explainsDelay(TimeUnit.SECONDS.toNanos(65));
    assertThat(slow(0, 1, 400, 2)).isEmpty();
    warmingUp = exertion.explainsDelay(TimeUnit.SECONDS.toNanos(71));
    assertThat(slow(0, 1, 400, 2)).containsExactly("n1");
  }

  @Test
  void aSlowNodeIsNamedWhileAnotherIsDown() {
    assertThat(slow(0, 1, 400, DOWN)).containsExactly("n1");
  }

  @Test
  void devicesLeaveFasterTheWorseItIsButSlowlyIfManyGatewaysAreSlow() {
    assertThat(shares(0, 20, 0, 0)).containsOnly(entry("n0", 0.05));
    assertThat(shares(0, 900, 0, 0)).containsOnly(entry("n0", 2.0));
    assertThat(shares(0, 900, 900, 900, 900, 0, 0, 0, 0, 0).values()).containsOnly(0.2);
  }

  @Test
  void aSlowStoreDoesNotHoldBackAGatewaysDevices() {
    assertThat(shares(3, 900, 0, 0, 900, 0, 0)).containsOnly(entry("n3", 2.0));
  }

  @Test
  void onlyTheQuickerHalfOfBusyGatewaysIsAtEase() {
    assertThat(judge(0, 1, 2, 3).getEaseMillis()).isEqualTo(Slowness.LEAST_MILLIS);
    assertThat(judge(0, 20, 30, 50, 900).getEaseMillis()).isEqualTo(30);
  }

  @Test
  void aBadSpellCountsForHalfAMinuteAndABlipForNothing() {
    LastingDelay delay = new LastingDelay(0);
    delay.note(100, 0);
    assertThat(delay.note(0, TimeUnit.SECONDS.toNanos(1))).isLessThan(Slowness.LEAST_MILLIS);
    delay.note(30_000, TimeUnit.SECONDS.toNanos(100));
    delay.note(0, TimeUnit.SECONDS.toNanos(110));
    assertThat(delay.note(0, TimeUnit.SECONDS.toNanos(140))).isGreaterThan(Slowness.LEAST_MILLIS);
    assertThat(delay.note(0, TimeUnit.SECONDS.toNanos(170))).isLessThan(Slowness.LEAST_MILLIS);
  }

  private Set<String> slow(int stores, int... delayMillis) {
    return judge(stores, delayMillis).getExcessMillisMap().keySet();
  }

  private Map<String, Double> shares(int stores, int... delayMillis) {
    return SlowNodes.sharesLeaving(judge(stores, delayMillis), Groups.gateways(map.build()));
  }

  private Verdict judge(int stores, int... delayMillis) {
    map.clear();
    NodeReports reports = new NodeReports();
    for (int i = 0; i < delayMillis.length; i++) {
      map.addNodesBuilder()
          .getSpecBuilder()
          .setName("n" + i)
          .setJob(i < stores ? NodeSpec.Job.STORE : NodeSpec.Job.GATEWAY);
      if (delayMillis[i] != DOWN) {
        reports.put(
            "n" + i,
            NodeReport.newBuilder().setWarmingUp(warmingUp).setDelayMillis(delayMillis[i]).build());
      }
    }
    return SlowNodes.judge(map.build(), reports);
  }
}
