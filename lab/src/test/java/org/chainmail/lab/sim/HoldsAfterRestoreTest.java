package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.content.Content;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A legal hold outlasts a restore, and can be placed after one. */
class HoldsAfterRestoreTest extends DisasterWard {
  private static final Outcome ON_HOLD = new Outcome.Refused(Refusal.ON_HOLD);

  private final SimulatedDevice keeper = enrol("keeper");

  @BeforeEach
  void seatTheKeeper() {
    site.authority().nameKeeper(Optional.of(keeper.user()));
    settle();
    post(doctor, Content.of("evidence"));
    outcomes.clear();
  }

  @Test
  void theKeeperHoldsAWardInWhichNobodyHasWrittenSince() {
    restore(relay.backUp());
    suspend(sister, doctor, nurse);

    assertThat(outcomeOf(keeper, new Control.Hold(true))).isInstanceOf(Outcome.Saved.class);

    wake(sister, doctor, nurse);
    assertThat(outcomeOf(sister, new Control.Erase(3))).isEqualTo(ON_HOLD);
    post(nurse, Content.of("we go on"));
    assertThat(wordsOn(doctor)).containsExactly("evidence", "we go on");
  }

  @Test
  void aKeeperWhoFoundedTheSuccessorIsStillReplaced() {
    restore(relay.backUp());
    outcomeOf(keeper, new Control.Hold(true));

    site.authority().nameKeeper(Optional.of(enrol("auditor").user()));
    settle();
    post(nurse, Content.of("we go on"));

    assertThat(summaryOn(nurse, newestOn(nurse)).members())
        .containsKey(new UserId("auditor"))
        .doesNotContainKey(keeper.user());
  }
}
