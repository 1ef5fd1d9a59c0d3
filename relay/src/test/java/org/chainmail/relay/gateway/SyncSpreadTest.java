package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.consensus.Cluster.Member;
import org.junit.jupiter.api.Test;

class SyncSpreadTest {
  private static final List<Member> NINE_A_SITE =
      IntStream.range(0, 27)
          .mapToObj(i -> new Member("n" + i, "host", 7000, true, false, "z" + i % 3))
          .toList();

  @Test
  void theDevicesOfOneGatewaySyncSoon() {
    assertThat(SyncSpread.millis(500, "n0", Set.of("n0"), NINE_A_SITE)).isLessThan(2000);
    assertThat(SyncSpread.millis(500, "n0", Set.of("n0", "n1"), NINE_A_SITE)).isLessThan(2000);
  }

  @Test
  void twoNodesOfASiteLeaveRoomForAllItsDevices() {
    assertThat(SyncSpread.millis(500, "n0", Set.of("n0", "n3"), NINE_A_SITE)).isGreaterThan(9000);
  }

  @Test
  void aSmallSitesDevicesStillSyncSoon() {
    assertThat(SyncSpread.millis(5, "n0", Set.of("n0", "n3"), NINE_A_SITE)).isLessThan(500);
  }
}
