package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Notice;
import org.chainmail.client.Summary;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** The sister decides in the successor, while what the doctor had decided is still lost. */
class ConflictsAfterRestoreTest extends DisasterWard {
  private final SimulatedDevice agency = enrol("agency");

  @Test
  void anAdditionYieldsToALostRemovalUntilAnAdminChooses() {
    lose(
        () -> {
          seat(doctor, false);
          remove(doctor);
        });
    seat(sister, false);

    assertThat(onceTheDoctorIsBack().members()).doesNotContainKey(agency.user());
    assertThat(noticesOn(sister))
        .containsExactly(
            "In “Ward 7”, agency was removed before the relay was restored, and has since been"
                + " added by a device that did not know. They stay out unless an admin adds them"
                + " again.");

    seat(sister, false);
    send(doctor, "welcome");

    assertThat(newest().members()).containsKey(agency.user());
    assertThat(noticesOn(doctor)).isEmpty();
  }

  @Test
  void aNoticeThatWasDismissedStaysAway() {
    lose(
        () -> {
          seat(doctor, false);
          remove(doctor);
        });
    seat(sister, false);
    onceTheDoctorIsBack();
    assertThat(noticesOn(sister)).hasSize(1);

    sister.run(it -> it.notices().forEach(notice -> it.dismissNotice(notice.id())));
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));

    assertThat(noticesOn(sister)).isEmpty();
  }

  @Test
  void aDemotionIsNotUndoneByALostPromotion() {
    seat(doctor, true);
    lose(
        () -> {
          seat(doctor, false);
          seat(doctor, true);
        });
    seat(sister, false);

    assertThat(onceTheDoctorIsBack().isAdmin(agency.user())).isFalse();
  }

  @Test
  void aRemovalIsNotUndoneByALostAddition() {
    seat(doctor, false);
    lose(
        () -> {
          remove(doctor);
          seat(doctor, false);
        });
    remove(sister);

    assertThat(onceTheDoctorIsBack().members()).doesNotContainKey(agency.user());
  }

  @Test
  void adminsAreToldOfALostAdditionByOneWhoIsNoAdminNow() {
    lose(() -> seat(doctor, false));
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(doctor.user(), false))));

    assertThat(onceTheDoctorIsBack().members()).doesNotContainKey(agency.user());
    assertThat(noticesOn(sister))
        .singleElement()
        .asString()
        .contains("agency was added by doctor", "no admin now vouches");
    assertThat(noticesOn(doctor)).isEmpty();
  }

  @Test
  void nobodyIsToldOfWhatIsSimplyMadeAgain() {
    lose(() -> seat(doctor, false));

    assertThat(onceTheDoctorIsBack().members()).containsKey(agency.user());
    assertThat(noticesOn(sister)).isEmpty();
  }

  private void lose(Runnable changes) {
    List<Long> backup = relay.backUp();
    switchOff(sister, nurse, agency);
    changes.run();
    switchOff(doctor);
    wipeWitnesses();
    restore(backup);
    sister.start();
    send(sister, "we go on");
    world.runFor(Duration.ofSeconds(30));
  }

  private Summary onceTheDoctorIsBack() {
    doctor.start();
    world.runFor(Duration.ofMinutes(1));
    return newest();
  }

  private Summary newest() {
    return summaryOn(sister, newestOn(sister));
  }

  private List<String> noticesOn(SimulatedDevice device) {
    return now(device, DeviceCore::notices).stream()
        .filter(it -> it.kind() == Notice.Kind.MEMBERS)
        .map(Notice::text)
        .toList();
  }

  private void remove(SimulatedDevice by) {
    change(by, new Control.Members(List.of(agency.user()), List.of()));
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
