package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.Test;

class SecondOwnerAtLevelTwoTest extends SimulatedWard {
  SecondOwnerAtLevelTwoTest() {
    super(1, Level.ONE);
  }

  @Test
  void whatOneOwnerKeptAtLevelOneOutlastsItOnceTheLevelIsRaised() {
    switchOff(doctor, nurse);
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    switchOff(sister);
    site.relay().nodes().forEach(node -> node.machine().kill());
    SimulatedWitness only = Iterables.getOnlyElement(site.ownersOf(ward));

    site.authority().raiseLevel(Level.TWO);
    settle();
    only.machine().kill();
    doctor.start();
    settle();
    List<RosterChange> kept = new ArrayList<>();
    doctor.run(it -> it.heads().removals(ward, 0, answer -> answer.ifPresent(kept::addAll)));
    settle();

    assertThat(kept).hasSize(1);
  }
}
