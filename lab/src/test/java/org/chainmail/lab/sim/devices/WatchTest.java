package org.chainmail.lab.sim.devices;

import static org.assertj.core.api.Assertions.assertThat;

import org.chainmail.wire.relay.DeviceFrame;
import org.junit.jupiter.api.Test;

class WatchTest {
  private final Watch watch = new Watch();

  @Test
  void onlyAPageThatStaysInUseRenewsAndOnlyOnceAMinute() {
    assertThat(says(true, 100)).as("its start").isFalse();
    assertThat(says(true, 160)).isTrue();
    assertThat(says(true, 205)).as("too soon").isFalse();
    assertThat(says(false, 300)).as("put away").isFalse();
    assertThat(says(false, 360)).as("still put away").isFalse();
    assertThat(says(true, 420)).as("taken up again").isFalse();
    assertThat(watch.isRenewedBy(DeviceFrame.getDefaultInstance(), 480_000)).isFalse();
    assertThat(says(true, 480)).isTrue();
  }

  private boolean says(boolean inUse, long second) {
    return watch.isRenewedBy(DeviceFrame.newBuilder().setWatching(inUse).build(), second * 1000);
  }
}
