package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Summary;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A restore loses the doctor's change, and the sister's that undid it. The doctor is back first.
 */
class SupersededRepeatsTest extends DisasterWard {
  final SimulatedDevice agency = enrol("agency");

  @ParameterizedTest(name = "and the witness has lost that: {0}")
  @ValueSource(booleans = {false, true})
  void aPromotionDoesNotOutliveTheDemotion(boolean wiped) {
    seat(doctor, false);

    Summary next =
        afterLosing(() -> seat(doctor, true), () -> seat(sister, false), () -> wipeIf(wiped));

    assertThat(next.members()).containsKey(agency.user());
    assertThat(next.isAdmin(agency.user())).as("whether she is an admin").isFalse();
  }

  @Test
  void anAdditionDoesNotOutliveTheRemovalThoughTheWitnessHasLostThat() {
    Summary next = afterLosing(() -> seat(doctor, false), this::remove, this::wipeWitnesses);
    agency.start();
    send(sister, "not for her");
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(nurse, ward).members()).doesNotContainKey(agency.user());
    assertThat(next.members()).as("the members in the end").doesNotContainKey(agency.user());
    assertThat(wordsOn(nurse)).contains("not for her");
    assertThat(held(agency)).map(RestorableWard::words).doesNotContain("not for her");
  }

  @ParameterizedTest(name = "after a repeat that was undone: {0}")
  @ValueSource(booleans = {false, true})
  void anAdminWhoKnowsOfTheRemovalCanAddHerAgain(boolean wiped) {
    afterLosing(() -> seat(doctor, false), this::remove, () -> wipeIf(wiped));

    seat(doctor, false);

    assertThat(onceAllHaveWritten().members()).containsKey(agency.user());
  }

  @Test
  void soCanOneWhoOnlyHasTheWitnessesWordForIt() {
    List<Long> backup = relay.backUp();
    switchOff(nurse, agency, doctor);
    seat(sister, false);
    remove();
    switchOff(sister);
    restore(backup);
    doctor.start();
    seat(doctor, false);
    world.runFor(Duration.ofMinutes(1));

    assertThat(onceAllHaveWritten().members()).containsKey(agency.user());
  }

  @ParameterizedTest(name = "after a repeat that was undone: {0}")
  @ValueSource(booleans = {false, true})
  void anAdminWhoKnowsOfTheDemotionCanPromoteHerAgain(boolean wiped) {
    seat(doctor, false);
    afterLosing(() -> seat(doctor, true), () -> seat(sister, false), () -> wipeIf(wiped));

    seat(doctor, true);

    assertThat(onceAllHaveWritten().isAdmin(agency.user())).isTrue();
  }

  @Test
  void aRenameDoesNotOutliveALaterOne() {
    Summary next =
        afterLosing(() -> rename(doctor, "Ward 8"), () -> rename(sister, "Ward 9"), () -> {});

    assertThat(summaryOn(nurse, ward).title()).isEqualTo("Ward 9");
    assertThat(next.title()).as("the title in the end").isEqualTo("Ward 9");

    rename(doctor, "Ward 8");
    assertThat(onceAllHaveWritten().title()).as("a title that is chosen again").isEqualTo("Ward 8");
  }

  Summary afterLosing(Runnable first, Runnable second, Runnable alsoLost) {
    List<Long> backup = relay.backUp();
    switchOff(nurse, agency);
    first.run();
    switchOff(doctor);
    second.run();
    switchOff(sister);
    alsoLost.run();
    restore(backup);
    return onceAllHaveWritten();
  }

  Summary onceAllHaveWritten() {
    for (SimulatedDevice device : List.of(nurse, doctor, sister)) {
      switchOff(device);
      device.start();
      send(device, "I am back");
      world.runFor(Duration.ofMinutes(1));
    }
    return summaryOn(nurse, newestOn(nurse));
  }

  void wipeIf(boolean wiped) {
    if (wiped) {
      wipeWitnesses();
    }
  }

  void remove() {
    change(sister, new Control.Members(List.of(agency.user()), List.of()));
  }

  void rename(SimulatedDevice admin, String title) {
    admin.run(it -> it.conversation(ward).rename(title, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  void seat(SimulatedDevice by, boolean admin) {
    List<Control.Seat> seats = List.of(new Control.Seat(agency.user(), admin));
    by.run(
        it ->
            it.conversation(ward)
                .changeMembers(List.of(), seats, it.newSendId(), SendWatcher.NONE));
    settle();
  }

  @Test
  void undoingARepeatDoesNotHideALaterAddition() {
    SimulatedDevice tablet = enrol("doctor");
    settle();
    afterLosing(
        () -> seat(doctor, false),
        this::remove,
        () -> {
          seat(tablet, false);
          switchOff(tablet);
          wipeWitnesses();
        });

    tablet.start();
    send(tablet, "I am back");
    Summary next = onceAllHaveWritten();

    assertThat(summaryOn(nurse, ward).members()).containsKey(agency.user());
    assertThat(next.members()).as("the addition that was saved last").containsKey(agency.user());
  }

  @Test
  void aRepeatedAdditionDoesNotHideALaterPromotion() {
    Summary next = afterLosing(() -> seat(doctor, false), () -> seat(sister, true), () -> {});

    assertThat(summaryOn(nurse, ward).isAdmin(agency.user())).isTrue();
    assertThat(next.members()).containsKey(agency.user());
    assertThat(next.isAdmin(agency.user())).as("the rights that were saved last").isTrue();
  }
}
