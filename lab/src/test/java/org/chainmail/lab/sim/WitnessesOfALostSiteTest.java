package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three sites have a node and three witnesses each. One falls silent, and never comes back. */
class WitnessesOfALostSiteTest extends DisasterWard {
  private static final int SITES = 3;
  private static final int WITNESSES = 9;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void noRemovalWaitsForIt(int lost) {
    spreadWitnesses();
    List<SimulatedDevice> admins = List.of(sister, doctor, nurse);
    List<SimulatedDevice> porters =
        admins.stream().map(it -> enrol("porter-" + it.user())).toList();
    porters.forEach(
        it ->
            change(
                sister,
                new Control.Members(List.of(), List.of(new Control.Seat(it.user(), false)))));
    world.runFor(Duration.ofMinutes(1));
    outcomes.clear();

    relay.nodes().get(lost).machine().cutPower();
    for (int i = lost; i < WITNESSES; i += SITES) {
      site.witnesses().get(i).machine().cutPower();
    }
    for (int i = 0; i < admins.size(); i++) {
      Control removal = new Control.Members(List.of(porters.get(i).user()), List.of());
      admins.get(i).run(it -> it.conversation(ward).change(removal, it.newSendId(), noted()));
    }
    world.runFor(Duration.ofSeconds(15));

    assertThat(outcomes).hasSameSizeAs(admins).hasOnlyElementsOfType(Outcome.Saved.class);
  }

  private void spreadWitnesses() {
    site.openDesk();
    List<SimulatedWitness> all = site.witnesses();
    while (all.size() < WITNESSES) {
      site.addWitness().start();
    }
    for (int i = 0; i < WITNESSES; i++) {
      all.get(i).setZone("z" + i % SITES);
    }
    site.listWitnesses(all);
    settle();
  }
}
