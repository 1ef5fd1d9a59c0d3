package org.chainmail.lab.sim.servers;

import com.google.common.net.HostAndPort;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Level;
import org.chainmail.wire.directory.ListedWitness;
import org.chainmail.witness.Ownership;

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
    return start(world, level, false);
  }

  public static SimulatedServers start(World world, Level level, boolean threeAuthorities) {

    Dice dice = world.dice().split();
    Network network = new Network();
    SimulatedAuthority authority = new SimulatedAuthority(world);
    authority.raiseLevel(level);
    if (threeAuthorities) {
      authority.growToThree();
    }
    int gateways = dice.nextBoolean() ? 0 : dice.between(1, 3);
    SimulatedRelay relay =
        SimulatedRelay.of(authority, network, dice.between(1, 3), dice.between(3, 4), gateways);
    List<SimulatedWitness> witnesses = new ArrayList<>();
    SimulatedServers site = new SimulatedServers(world, network, authority, relay, witnesses);
    IntStream.range(0, dice.between(1, 2)).forEach(_ -> site.addWitness());
    site.listWitnesses(witnesses);
    relay.nodes().forEach(SimulatedNode::start);
    witnesses.forEach(SimulatedWitness::start);
    if (!dice.oneIn(4)) {
      SimulatedDesk.open(authority, network);
    }
    return site;
  }

  /** It does not run yet, and is not listed. */
  public SimulatedWitness addWitness() {
    witnesses.add(new SimulatedWitness(authority, network, "w" + (witnesses.size() + 1)));
    return witnesses.getLast();
  }

  /** As an operator changes the authority's list. Each witness hears of it a little later. */
  public void listWitnesses(List<SimulatedWitness> listed) {
    authority.listWitnesses(listed.stream().map(SimulatedWitness::listing).toList());
    relay.tellOf(listed);
  }

  /** As 0.4.0 listed them. Each goes by its own settings, and so must be started again. */
  public void listWitnessesByAddress(List<SimulatedWitness> listed) {
    List<HostAndPort> addresses = listed.stream().map(it -> it.listing().address()).toList();
    listed.forEach(witness -> witness.configure(addresses));
    authority.listWitnesses(ListedWitness.unnamed(addresses));
    relay.tellOf(listed);
  }

  /** The one that normally serves it comes first. */
  public List<SimulatedWitness> ownersOf(ConversationId conversation) {
    return new Ownership(authority.witnesses(), "")
        .ownersOf(conversation.shard()).stream()
            .flatMap(owner -> witnesses.stream().filter(it -> it.listing().equals(owner)))
            .toList();
  }

  /** For a run in which devices must be able to ask the authority, whatever its seed drew. */
  public void openDesk() {
    SimulatedDesk.open(authority, network);
  }

  @Override
  public String toString() {
    return "%d nodes, %d shards, %d witnesses"
        .formatted(relay.nodes().size(), relay.shardCount(), witnesses.size());
  }
}
