package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.NewConversation;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The authority's word reaches every ward, though nobody opens any. */
class QuietWardsTest extends DisasterWard {
  private static final int WARDS = 100;

  private final SimulatedDevice keeper = enrol("records");

  private void foundWards(int count) {
    for (int i = 0; i < count; i++) {
      NewConversation plan = NewConversation.of("Team " + i, List.of(doctor.user(), nurse.user()));
      sister.run(it -> it.found(plan, it.newSendId(), SendWatcher.NONE));
    }
  }

  private void nameTheKeeperLate() {
    switchOff(doctor, nurse);
    foundWards(WARDS);
    settle();
    site.authority().nameKeeper(Optional.of(keeper.user()), false);
  }

  @Test
  void oneDeviceSeatsALateKeeperEverywhereWithinHalfAMinute() {
    nameTheKeeperLate();
    world.runFor(Duration.ofSeconds(30));

    assertThat(keeper.views()).hasSize(WARDS + 1).noneMatch(it -> it.title().isEmpty());
  }

  @Test
  void colleaguesRemoveALeaverEverywhereWithinHalfAMinute() {
    foundWards(WARDS);
    settle();
    site.authority().recordDeparture(nurse.user());
    world.runFor(Duration.ofSeconds(30));

    assertThat(sister.views())
        .hasSize(WARDS + 1)
        .noneMatch(it -> it.access().isMember(nurse.user()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 600})
  void anOutageAndACrashInTheMiddleLoseNoWard(int seconds) {
    nameTheKeeperLate();
    while (keeper.views().size() < WARDS / 2) {
      world.runFor(Duration.ofMillis(10));
    }
    Runnable signal = sister.machine().unplug();
    world.runFor(Duration.ofSeconds(seconds));
    switchOff(sister);
    signal.run();
    sister.start();
    world.runFor(Duration.ofSeconds(30));

    assertThat(keeper.views()).hasSize(WARDS + 1);
  }

  @Test
  void aWardThatLandsWhileARevocationIsFetchedGetsTheKeeper() {
    switchOff(doctor, nurse);
    site.authority().nameKeeper(Optional.of(keeper.user()), false);
    world.runFor(Duration.ofMinutes(2));
    int wards = 1;
    for (int millis = 0; millis < 60; millis += 3) {
      SimulatedDevice outsider = enrol("outsider" + millis);
      settle();
      foundWards(1);
      wards++;
      world.runFor(Duration.ofMillis(millis));
      Runnable thaw = sister.machine().process().freeze();
      outsider.revoke();
      world.runFor(Duration.ofSeconds(1));
      thaw.run();
      settle();

      assertThat(keeper.views()).as("after %d ms", millis).hasSize(wards);
    }
  }
}
