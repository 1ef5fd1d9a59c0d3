package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.device.DeviceCore;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.MemoryDisk;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The doctor's last entries come back only after the sister has demoted him in the successor. */
class UndatedEntriesTest extends DisasterWard {
  enum Witnesses {
    KNEW_OF_IT,
    WERE_CUT_OFF,
    LOST_THEIR_DISKS
  }

  @BeforeEach
  void ageTheWitnesses() {
    letTheWitnessesAge();
  }

  @ParameterizedTest
  @EnumSource
  void hisRemovalCountsUnlessTheWitnessCanSayThatItWasNeverDone(Witnesses witnesses) {
    lose(new Control.Members(List.of(nurse.user()), List.of()), witnesses);

    boolean isVoid = witnesses == Witnesses.WERE_CUT_OFF;
    assertThat(summaryOn(sister, ward).members()).doesNotContainKey(nurse.user());
    assertThat(summaryOn(sister, newestOn(sister)).members().containsKey(nurse.user()))
        .isEqualTo(isVoid);
    assertThat(now(sister, DeviceCore::notices))
        .filteredOn(it -> it.text().contains("nurse was removed by doctor, who is no admin now"))
        .hasSize(isVoid ? 1 : 0);
  }

  @Test
  void heCannotUnseatWhoeverUnseatedHim() {
    lose(new Control.Members(List.of(sister.user()), List.of()), Witnesses.WERE_CUT_OFF);
    nurse.start();
    send(nurse, "I am back");

    Summary next = summaryOn(nurse, newestOn(nurse));
    assertThat(next.isAdmin(sister.user())).isTrue();
    assertThat(next.isAdmin(doctor.user())).isFalse();
  }

  @ParameterizedTest
  @EnumSource
  void hisOrderToEraseRaisesAnAlarmOnlyThen(Witnesses witnesses) {
    send(sister, "evidence");
    lose(new Control.Erase(held(sister, "evidence").index() + 1), witnesses);

    SimulatedDevice tablet = enrol("nurse");
    tablet.machine().shiftClock(Duration.ofDays(8).toMillis());
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .containsExactly(Message.Legibility.ERASED);
    assertThat(summaryOn(tablet, ward).status().alarms())
        .hasSize(witnesses == Witnesses.WERE_CUT_OFF ? 1 : 0);
    assertThat(summaryOn(sister, ward).status().alarms()).as("on a device with its copy").isEmpty();
  }

  @Test
  void hisHonestOrderRaisesNoneThoughOnlyTheLeaderToldAWitness() {
    relay.lodgeWith(site.witnesses().getFirst());
    send(sister, "evidence");
    lose(new Control.Erase(held(sister, "evidence").index() + 1), Witnesses.WERE_CUT_OFF);

    SimulatedDevice tablet = enrol("nurse");
    tablet.machine().shiftClock(Duration.ofDays(8).toMillis());
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(tablet))
        .map(Message::legibility)
        .containsExactly(Message.Legibility.ERASED);
    assertThat(summaryOn(tablet, ward).status().alarms())
        .as("the alarms over an honest relay")
        .isEmpty();
  }

  /** This leader lodges nothing, as none does below level 3. */
  @Test
  @KnownIssue(failsAt = "the alarms over an honest relay")
  void norDoesItIfNoWitnessHeardOfIt() {
    send(sister, "evidence");
    lose(new Control.Erase(held(sister, "evidence").index() + 1), Witnesses.WERE_CUT_OFF);

    SimulatedDevice tablet = enrol("nurse");
    tablet.machine().shiftClock(Duration.ofDays(8).toMillis());
    world.runFor(Duration.ofMinutes(1));

    assertThat(summaryOn(tablet, ward).status().alarms())
        .as("the alarms over an honest relay")
        .isEmpty();
  }

  @Test
  void anOrderThatOnlyTheLeaderLodgedDoesNotDisplaceOneWithItsGrounds() {
    relay.lodgeWith(site.witnesses().getFirst());
    send(sister, "first");
    send(sister, "second");
    long first = held(sister, "first").index();
    long second = held(sister, "second").index();
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(doctor.user(), false))));
    List<Long> backup = relay.backUp();
    switchOff(nurse);
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(doctor.user(), true))));
    switchOff(sister);
    change(doctor, new Control.Erase(first + 1));
    site.witnesses().forEach(it -> doctor.machine().cutWayTo(it.machine()));
    change(doctor, new Control.Erase(second + 1));
    switchOff(doctor);
    restore(backup);

    nurse.start();
    send(nurse, "we go on");
    world.runFor(Duration.ofMinutes(1));
    SimulatedDevice tablet = enrol("nurse");
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(tablet).getFirst().legibility()).isEqualTo(Message.Legibility.ERASED);
    assertThat(summaryOn(tablet, ward).status().alarms()).isEmpty();
  }

  @Test
  @KnownIssue(failsAt = "the members of the successor")
  void hisRemovalCountsThoughTheWitnessesWereRolledBack() {
    Path heads = Path.of("heads");
    List<Runnable> rollbacks = new ArrayList<>();
    for (SimulatedWitness witness : site.witnesses()) {
      MemoryDisk snapshot =
          new Machine(world, "snapshot" + rollbacks.size(), Machine.Uplink.DATA_CENTRE).disk();
      witness.machine().disk().copyTo(snapshot, heads);
      rollbacks.add(() -> snapshot.copyTo(witness.machine().disk(), heads));
    }

    lose(
        new Control.Members(List.of(nurse.user()), List.of()),
        Witnesses.KNEW_OF_IT,
        () -> {
          site.witnesses().forEach(it -> it.machine().kill());
          rollbacks.forEach(Runnable::run);
          site.witnesses().forEach(SimulatedWitness::start);
        });

    assertThat(summaryOn(sister, ward).members()).doesNotContainKey(nurse.user());
    assertThat(summaryOn(sister, newestOn(sister)).members())
        .as("the members of the successor")
        .doesNotContainKey(nurse.user());
  }

  private void lose(Control last, Witnesses witnesses) {
    lose(last, witnesses, witnesses == Witnesses.LOST_THEIR_DISKS ? this::wipeWitnesses : () -> {});
  }

  private void lose(Control last, Witnesses witnesses, Runnable mishap) {
    List<Long> backup = relay.backUp();
    switchOff(sister, nurse);
    List<Runnable> cuts =
        site.witnesses().stream()
            .filter(_ -> witnesses == Witnesses.WERE_CUT_OFF)
            .map(it -> doctor.machine().cutWayTo(it.machine()))
            .toList();
    change(doctor, last);
    switchOff(doctor);
    mishap.run();
    loseAllSince(backup);
    sister.start();
    resume();
    Control demotion =
        new Control.Members(List.of(), List.of(new Control.Seat(doctor.user(), false)));
    assertThat(outcomeOf(sister, demotion)).isInstanceOf(Outcome.Saved.class);
    cuts.forEach(Runnable::run);
    doctor.start();
    world.runFor(Duration.ofMinutes(1));
  }
}
