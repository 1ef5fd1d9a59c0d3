package org.chainmail.device.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.chainmail.device.directory.ClockLeaps.Reading;
import org.junit.jupiter.api.Test;

class ClockLeapsTest {
  private static final long HOUR = 3_600_000;

  private final ClockLeaps leaps = new ClockLeaps();

  @Test
  void datesFromBeforeAndAfterEachLeapKeepTheirAges() {
    note(0, 0, 0, true);
    note(21, 1, 1, true);
    note(52, 2, 2, true);

    assertThat(leaps.aheadMillis(2 * HOUR)).isEqualTo(50 * HOUR);
    assertThat(leaps.leastAge(52 * HOUR, 2 * HOUR)).isEqualTo(2 * HOUR);
    assertThat(leaps.leastAge(31 * HOUR, 2 * HOUR)).isEqualTo(HOUR);
    assertThat(leaps.leastAge(1000, 2 * HOUR)).isEqualTo(1000);
    assertThat(leaps.aheadMillis(15 * HOUR)).as("a shift later").isZero();
  }

  @Test
  void aSleepOrASettingOfTheDevicesOwnClockIsNoLeap() {
    note(0, 0, 0, true);
    note(14, 14, 1, true);
    note(15, -10, 2, true);

    assertThat(leaps.aheadMillis(2 * HOUR)).isZero();
  }

  @Test
  void norIsTheFirstCorrectionOfASlowClock() {
    note(0, 0, 0, false);
    note(13, 0, 0, true);

    assertThat(leaps.aheadMillis(0)).isZero();
  }

  private void note(long hospital, long wall, long steady, boolean isChecked) {
    leaps.note(new Reading(hospital * HOUR, wall * HOUR, steady * HOUR), isChecked);
  }
}
