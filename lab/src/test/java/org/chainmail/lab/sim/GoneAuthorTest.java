package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The doctor adds someone and renames the ward. That comes back only once he has gone. */
class GoneAuthorTest extends DisasterWard {
  private final SimulatedDevice agency = enrol("agency");
  private final Control hisRemoval = new Control.Members(List.of(doctor.user()), List.of());

  enum Going {
    LEAVES_THE_WARD,
    LOSES_HIS_PHONE,
    LEAVES_THE_HOSPITAL
  }

  @ParameterizedTest
  @EnumSource
  void hisChangesStandIfHeWentBeforeTheRestore(Going going) {
    loseHisChanges(() -> go(going), () -> {});

    assertThatTheyStand();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSES_HIS_PHONE", "LEAVES_THE_HOSPITAL"})
  void orAfterIt(Going going) {
    loseHisChanges(() -> {}, () -> go(going));

    assertThatTheyStand();
  }

  @Test
  void orIfAnAdminWhoKnewNothingOfThemDismissedHim() {
    letTheWitnessesAge();
    loseHisChanges(() -> {}, () -> change(sister, hisRemoval));

    assertThatTheyStand();
  }

  @Test
  @KnownIssue(failsAt = "the members and the title")
  void evenIfTheWitnessesAreTooYoungToDateThem() {
    loseHisChanges(() -> {}, () -> change(sister, hisRemoval));

    assertThatTheyStand();
  }

  @Test
  @KnownIssue(failsAt = "the members and the title")
  void evenIfOnlyAPlainMemberHadSeenThem() {
    letTheWitnessesAge();
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    loseHisChanges(() -> {}, () -> change(sister, hisRemoval));

    assertThatTheyStand();
  }

  @Test
  void whatHisPhoneDidOnceRevokedIsNotRepeated() {
    settle();
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    site.witnesses().forEach(it -> doctor.machine().cutWayTo(it.machine()));
    doctor.machine().cutWayTo(site.authority().machine());
    suspend(sister, nurse);
    doctor.revoke();
    world.runFor(Duration.ofMinutes(1));

    loseHisChanges(
        () -> {
          wake(nurse);
          undoings.forEach(Runnable::run);
        },
        () -> {});

    assertThat(summaryOn(sister, ward).members()).containsKey(agency.user());
    Summary next = summaryOn(sister, newestOn(sister));
    assertThat(next.members()).doesNotContainKey(agency.user());
    assertThat(next.title()).isEqualTo("Ward 7");
  }

  private void go(Going going) {
    if (going == Going.LEAVES_THE_WARD) {
      change(doctor, hisRemoval);
    } else {
      switchOff(doctor);
      doctor.revoke();
    }
    if (going == Going.LEAVES_THE_HOSPITAL) {
      site.authority().recordDeparture(doctor.user());
    }
    world.runFor(Duration.ofMinutes(2));
  }

  private void loseHisChanges(Runnable beforeRestore, Runnable afterRestore) {
    List<Long> backup = relay.backUp();
    switchOff(sister, agency);
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    doctor.run(it -> it.conversation(ward).rename("Ward 8", it.newSendId(), SendWatcher.NONE));
    settle();
    beforeRestore.run();
    switchOff(doctor, nurse);
    restore(backup);
    sister.start();
    post(sister, Content.of("we go on"));
    world.runFor(Duration.ofMinutes(1));
    afterRestore.run();
    nurse.start();
    world.runFor(Duration.ofMinutes(2));
  }

  private void assertThatTheyStand() {
    Summary next = summaryOn(sister, newestOn(sister));
    assertThat(next.id()).isNotEqualTo(ward);
    assertThat(next)
        .as("the members and the title")
        .returns(true, it -> it.members().containsKey(agency.user()))
        .returns("Ward 8", Summary::title);
  }
}
