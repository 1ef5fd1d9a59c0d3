package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.chainmail.client.Summary;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.Test;

/** With marks, a repeat also yields to a later change that gave more. */
class SupersededRepeatsTest extends SupersededRepeats {
  SupersededRepeatsTest() {
    super(Level.NEWEST);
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
