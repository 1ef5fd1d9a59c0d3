package org.chainmail.relay.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.relay.gateway.FilePace.LONGEST_GAP_NANOS;
import static org.chainmail.relay.gateway.FilePace.LONGEST_WAIT_NANOS;

import org.junit.jupiter.api.Test;

class FilePaceTest {
  private static final long MINUTE = 60_000_000_000L;

  private final FilePace pace = new FilePace(0);

  @Test
  void noChunkWaitsWhileMessagesAreOnTime() {
    for (int chunk = 0; chunk < 1000; chunk++) {
      assertThat(pace.takeTurn(0, 0)).isZero();
    }
    assertThat(pace.isFull(0)).isFalse();
  }

  @Test
  void filesSlowDownButNeverStopWhileMessagesAreLate() {
    for (long turn = 0; turn <= LONGEST_WAIT_NANOS; turn += LONGEST_GAP_NANOS) {
      assertThat(pace.isFull(0)).isFalse();
      assertThat(pace.takeTurn(MINUTE, 0)).isEqualTo(turn);
    }
    assertThat(pace.isFull(0)).isTrue();
    assertThat(pace.isFull(LONGEST_GAP_NANOS)).isFalse();
    assertThat(pace.takeTurn(0, MINUTE)).isZero();
  }

  @Test
  void aCrowdThatIsTurnedAwayComesBackOneByOne() {
    for (int chunk = 1; chunk <= 100; chunk++) {
      assertThat(pace.turnAway(0)).isEqualTo(chunk * LONGEST_GAP_NANOS);
    }
    assertThat(pace.turnAway(MINUTE)).isEqualTo(LONGEST_GAP_NANOS);
  }
}
