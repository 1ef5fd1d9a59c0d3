package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A thief with the sister's revoked phone leaves the nurse as the heir. */
class ConfirmedHeirTest extends DisasterWard {
  enum Restore {
    NONE,
    BEFORE_IT,
    LOSES_IT,
    KEEPS_IT
  }

  private SimulatedDevice locum;

  @BeforeEach
  void oustTheAdmins() {
    locum = enrol("locum");
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    ChainState before = sister.views().getFirst().chain();
    switchOff(sister);
    ModifiedDevice thief = new ModifiedDevice(site, sister.signer(), relay.addresses().getFirst());
    settle();
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    suspend(doctor, nurse);
    revokeWhileTheWitnessHasNoDisk(sister);
    thief.post(
        before, List.of(new Control.Members(List.of(doctor.user(), sister.user()), List.of())));
    settle();
    undoings.forEach(Runnable::run);
    settle();
    wake(doctor, nurse);
    send(nurse, "who is in charge?");
  }

  @Test
  void untilAnOperatorConfirmsHerWhoeverSheAddsGetsNoKey() {
    addTheLocum();

    assertThat(summaryOn(nurse, ward).unconfirmed()).containsExactly(locum.user());
  }

  @ParameterizedTest
  @EnumSource
  void afterwardsTheyDo(Restore restore) {
    List<Long> backup = relay.backUp();
    if (restore == Restore.BEFORE_IT) {
      restore(backup);
      send(nurse, "we go on");
    }
    site.authority().confirmAdmin(newestOn(nurse), nurse.user());
    world.runFor(Duration.ofMinutes(2));
    if (restore == Restore.LOSES_IT || restore == Restore.KEEPS_IT) {
      restore(restore == Restore.LOSES_IT ? backup : relay.backUp());
    }

    addTheLocum();
    send(nurse, "welcome");
    settle();

    assertThat(wordsOn(locum)).contains("welcome");
  }

  private void addTheLocum() {
    outcomeOf(
        nurse, new Control.Members(List.of(), List.of(new Control.Seat(locum.user(), false))));
  }
}
