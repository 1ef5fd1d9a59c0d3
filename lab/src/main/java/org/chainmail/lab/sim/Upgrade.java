package org.chainmail.lab.sim;

import java.time.Duration;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Level;

/** A hasty upgrade: some nodes restart in order, and at any moment the feature level rises. */
final class Upgrade {
  private Upgrade() {}

  static void begin(SimulatedServers site, Dice dice) {
    World world = site.world();
    Duration at = Duration.ZERO;
    for (SimulatedNode node : site.relay().nodes()) {
      if (dice.nextBoolean()) {
        at = at.plus(dice.millis(100, 400));
        world.after(
            at,
            () -> {
              world.recordFault(node.name() + " restarts in order");
              node.restartInOrder();
            });
      }
    }
    world.after(
        dice.millis(500, 30_000),
        () -> {
          world.recordFault("the feature level rises");
          site.authority().raiseLevel(Level.NEWEST);
        });
  }
}
