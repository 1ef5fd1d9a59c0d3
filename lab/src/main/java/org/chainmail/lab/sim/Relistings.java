package org.chainmail.lab.sim;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.lab.sim.world.Dice;

/** In some runs the operator adds witnesses, and now and then takes one off the list. */
final class Relistings {
  private static final int MOST_WITNESSES = 4;

  private final SimulatedServers site;
  private final Dice dice;
  private boolean underWay;

  Relistings(SimulatedServers site) {
    this.site = site;
    dice = site.world().dice().split();
  }

  void begin() {
    underWay = dice.oneIn(3);
    changeLater();
  }

  void end() {
    underWay = false;
    site.listWitnesses(site.witnesses());
  }

  private void changeLater() {
    site.world().after(dice.millis(500, 20_000), this::change);
  }

  private void change() {
    if (!underWay) {
      return;
    }
    changeLater();
    List<SimulatedWitness> listed = new ArrayList<>(site.witnesses());
    if (listed.size() == 1 || (listed.size() < MOST_WITNESSES && dice.nextBoolean())) {
      listed.add(site.addWitness());
      listed.getLast().start();
    } else if (listed.stream()
        .allMatch(it -> it.machine().process() != null && it.whyNotReady().isEmpty())) {
      listed.remove(dice.pick(listed)); // The manual says to wait until all are ready.
    }
    site.world()
        .recordFault("the witnesses are " + Lists.transform(listed, SimulatedWitness::name));
    site.listWitnesses(listed);
  }
}
