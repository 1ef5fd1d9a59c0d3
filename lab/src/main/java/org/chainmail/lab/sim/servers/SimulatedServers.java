package org.chainmail.lab.sim.servers;

import java.util.List;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Level;

/** A hospital's servers. */
public record SimulatedServers(
    World world,
    Network network,
    SimulatedAuthority authority,
    SimulatedRelay relay,
    List<SimulatedWitness> witnesses) {

  /** Draws its shape, and starts it. */
  public static SimulatedServers start(World world) {
    return start(world, Level.NEWEST);
  }

  public static SimulatedServers start(World world, Level level) {

    Dice dice = world.dice().split();
    Network network = new Network();
    SimulatedAuthority authority = new SimulatedAuthority(world);
    authority.raiseLevel(level);
    int gateways = dice.nextBoolean() ? 0 : dice.between(1, 3);
    SimulatedRelay relay =
        SimulatedRelay.of(authority, network, dice.between(1, 3), dice.between(3, 4), gateways);
    List<SimulatedWitness> witnesses = SimulatedWitness.of(authority, network, dice.between(1, 2));
    relay.tellOf(witnesses);
    relay.nodes().forEach(SimulatedNode::start);
    witnesses.forEach(SimulatedWitness::start);
    if (!dice.oneIn(4)) {
      SimulatedDesk.open(authority, network);
    }
    return new SimulatedServers(world, network, authority, relay, witnesses);
  }

  /** For a run in which devices must be able to ask the authority, whatever its seed drew. */
  public void openDesk() {
    if (authority.machine().process() == null) {
      SimulatedDesk.open(authority, network);
    }
  }

  @Override
  public String toString() {
    return "%d nodes, %d shards, %d witnesses"
        .formatted(relay.nodes().size(), relay.shardCount(), witnesses.size());
  }
}
