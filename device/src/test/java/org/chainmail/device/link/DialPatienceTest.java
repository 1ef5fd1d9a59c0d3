package org.chainmail.device.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DialPatienceTest {
  private final DialPatience patience = new DialPatience(0);

  @Test
  void silentNodeHoldsUpAWaitingSendOnlyBriefly() {
    assertThat(patience.overdueAtMillis(true, 20)).isEqualTo(600);
    assertThat(patience.overdueAtMillis(false, 20)).isEqualTo(3100);
  }

  @Test
  void nodeThatHasAnsweredIsLeftToFinish() {
    patience.onAnswered(400);
    assertThat(patience.overdueAtMillis(true, 20)).isEqualTo(3500);
  }

  @Test
  void deviceThatIsItselfBehindDoesNotBlameTheNode() {
    patience.onLate(1000);
    patience.onLate(3);
    assertThat(patience.overdueAtMillis(true, 20)).isEqualTo(5600);
  }
}
