package org.chainmail.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SparingTest {
  private static final UserId OFF = new UserId("off");
  private static final UserId SUSPENDED = new UserId("suspended");

  @Test
  void someoneWhoIsSuspendedDoesNotCountAsTheOneOnDuty() {
    assertThat(spared(OFF, SUSPENDED, new UserId("on"))).containsExactly(OFF);
    assertThat(spared(OFF, SUSPENDED)).isEmpty();
  }

  private static List<UserId> spared(UserId... called) {
    return OffDuty.sparedAmong(List.of(called), OFF::equals, SUSPENDED::equals);
  }
}
