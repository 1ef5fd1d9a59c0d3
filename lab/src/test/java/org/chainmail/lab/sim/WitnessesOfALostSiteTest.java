package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.chainmail.client.Outcome;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.chainmail.wire.witness.Bulletin;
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

  /** In a crowd, a dial that goes unanswered is left alone for 3 s. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void itsDevicesDialNoOtherWitnessThere(int lost) {
    spreadWitnesses();
    Set<SimulatedDevice> told = new HashSet<>();
    List<SimulatedDevice> crowd = IntStream.range(0, 30).mapToObj(it -> enrol("u" + it)).toList();
    for (SimulatedDevice device : crowd) {
      device.setLie(
          ServerRole.WITNESS,
          frame -> {
            told.add(device);
            Bulletin bulletin = assertDoesNotThrow(() -> Bulletin.parseFrom(frame));
            return List.of(bulletin.toBuilder().setCrowded(true).build().toByteArray());
          });
    }
    world.runFor(Duration.ofSeconds(20));

    for (int i = lost; i < WITNESSES; i += SITES) {
      site.witnesses().get(i).machine().cutPower();
    }
    world.runFor(Duration.ofMillis(500));
    told.clear();
    world.runFor(Duration.ofMillis(7500));

    assertThat(told).hasSameSizeAs(crowd);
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
