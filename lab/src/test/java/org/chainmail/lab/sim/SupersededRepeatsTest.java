package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Summary;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/**
 * A restore loses the doctor's change, and the sister's that undid it. The doctor is back first.
 */
class SupersededRepeatsTest extends DisasterWard {
  private final SimulatedDevice agency = enrol("agency");

  @Test
  void aPromotionDoesNotOutliveTheDemotion() {
    seat(doctor, false);

    Summary next = afterLosing(() -> seat(doctor, true), () -> seat(sister, false), () -> {});

    assertThat(next.members()).containsKey(agency.user());
    assertThat(next.isAdmin(agency.user())).as("whether she is an admin").isFalse();
  }

  @Test
  @KnownIssue(failsAt = "the members in the end")
  void anAdditionDoesNotOutliveTheRemovalThoughTheWitnessHasLostThat() {
    Control removal = new Control.Members(List.of(agency.user()), List.of());

    Summary next =
        afterLosing(() -> seat(doctor, false), () -> change(sister, removal), this::wipeWitnesses);

    assertThat(summaryOn(nurse, ward).members()).doesNotContainKey(agency.user());
    assertThat(next.members()).as("the members in the end").doesNotContainKey(agency.user());
  }

  @Test
  @KnownIssue(failsAt = "the title in the end")
  void aRenameDoesNotOutliveALaterOne() {
    Summary next =
        afterLosing(() -> rename(doctor, "Ward 8"), () -> rename(sister, "Ward 9"), () -> {});

    assertThat(summaryOn(nurse, ward).title()).isEqualTo("Ward 9");
    assertThat(next.title()).as("the title in the end").isEqualTo("Ward 9");
  }

  private Summary afterLosing(Runnable first, Runnable second, Runnable alsoLost) {
    List<Long> backup = relay.backUp();
    switchOff(nurse, agency);
    first.run();
    switchOff(doctor);
    second.run();
    switchOff(sister);
    alsoLost.run();
    restore(backup);
    for (SimulatedDevice device : List.of(nurse, doctor, sister)) {
      device.start();
      send(device, "I am back");
      world.runFor(Duration.ofMinutes(1));
    }
    return summaryOn(nurse, newestOn(nurse));
  }

  private void rename(SimulatedDevice admin, String title) {
    admin.run(it -> it.conversation(ward).rename(title, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  private void seat(SimulatedDevice by, boolean admin) {
    List<Control.Seat> seats = List.of(new Control.Seat(agency.user(), admin));
    by.run(
        it ->
            it.conversation(ward)
                .changeMembers(List.of(), seats, it.newSendId(), SendWatcher.NONE));
    settle();
  }
}
