package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.client.Outcome;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.Test;

/** A successor's founding is made at level 2, and reaches its shard only at level 3. */
class OutdatedFoundingTest extends DisasterWard {
  OutdatedFoundingTest() {
    super(Level.TWO);
  }

  @Test
  void itsFounderMakesAnotherAndHerSendIsSaved() {
    restore(relay.backUp());
    suspend(sister, nurse);
    doctor.onNextFounding(() -> relay.nodes().forEach(node -> node.machine().kill()));
    send(doctor, "stop dose");
    assertThat(outcomes).isEmpty();

    site.authority().raiseLevel(Level.THREE);
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofMinutes(2));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    wake(sister);
    assertThat(wordsOn(sister)).containsExactly("stop dose");
    assertThat(summaryOn(sister, newestOn(sister)).predecessor().orElseThrow().bySeniority())
        .isTrue();
  }
}
