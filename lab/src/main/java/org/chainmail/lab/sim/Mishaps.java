package org.chainmail.lab.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.Program;
import org.chainmail.lab.sim.world.SimulatedProcess;
import org.chainmail.lab.sim.world.World;

/**
 * Draws mishaps, which may overlap, and undoes each. A run has only some kinds, because a mixture
 * of all would seldom let any one go far.
 */
final class Mishaps {
  private final SimulatedServers site;
  private final List<? extends Program> devices;
  private final World world;
  private final Dice dice;
  private final List<Mishap> kinds;
  private final long meanGapMillis;
  private final List<Runnable> undoings = new ArrayList<>();
  private boolean healed;

  /** The list of devices may grow. */
  Mishaps(SimulatedServers site, List<? extends Program> devices) {
    this(site, devices, EnumSet.allOf(Mishap.class));
  }

  Mishaps(SimulatedServers site, List<? extends Program> devices, Set<Mishap> possible) {
    this.site = site;
    this.devices = devices;
    world = site.world();
    dice = world.dice().split();
    kinds = possible.stream().sorted().filter(_ -> dice.oneIn(3)).toList();
    meanGapMillis = dice.spread(200, 4000);
  }

  void begin() {
    if (!kinds.isEmpty()) {
      world.after(Duration.ofMillis(dice.nextLong(2 * meanGapMillis)), this::strike);
    }
  }

  void heal() {
    healed = true;
    List.copyOf(undoings).reversed().forEach(this::undo);
    world.recordFault("all is healed");
  }

  private void strike() {
    if (healed) {
      return;
    }
    Mishap kind = dice.pick(kinds);
    Duration lasts = dice.millis(20, dice.oneIn(8) ? 20_000 : 3000);
    Program victim =
        switch (kind) {
          case ISOLATE, HAND_OVER, BLACKOUT, FULL_QUEUE, FULL_DISK -> anyNode();
          case WIPE -> anyServer();
          default -> devices.isEmpty() || dice.nextInt(5) < 3 ? anyServer() : dice.pick(devices);
        };
    world.recordFault("%s %s for %d ms".formatted(kind, victim.name(), lasts.toMillis()));
    inflict(kind, victim, lasts);
    begin();
  }

  private void inflict(Mishap kind, Program victim, Duration lasts) {
    Machine machine = victim.machine();
    switch (kind) {
      case KILL -> stop(victim, Machine::kill, lasts);
      case POWER_LOSS -> stop(victim, Machine::cutPower, lasts);
      case BLACKOUT -> servers().forEach(it -> stop(it, Machine::cutPower, dice.millis(20, 3000)));
      case WIPE -> stop(victim, Mishaps::wipe, lasts);
      case FREEZE -> ifRunning(machine, process -> undoAfter(lasts, process.freeze()));
      case STALL -> ifRunning(machine, it -> undoAfter(lasts, it.stallOneThread()));
      case OVERLOAD -> ifRunning(machine, process -> overload(process, lasts));
      case UNPLUG -> undoAfter(lasts, machine.unplug());
      case CUT -> cut(machine, anyServer().machine(), dice.nextBoolean(), lasts);
      case ISOLATE -> isolate(machine, lasts);
      case SLOW_LINK -> {
        slowDown(machine, lasts);
        if (victim instanceof SimulatedNode node) {
          undoAfter(lasts, node.callSlow());
        }
      }
      case HAND_OVER -> ((SimulatedNode) victim).handOver();
      case FULL_QUEUE -> undoAfter(lasts, ((SimulatedNode) victim).fillQueue());
      case FULL_DISK -> undoAfter(lasts, ((SimulatedNode) victim).fillDisk());
      case CLOCK_JUMP -> jump(machine, lasts);
    }
  }

  private void stop(Program victim, Consumer<Machine> how, Duration lasts) {
    if (victim.machine().process() != null) {
      how.accept(victim.machine());
      undoAfter(lasts, victim::start);
    }
  }

  private static void wipe(Machine machine) {
    machine.kill();
    machine.disk().wipe();
  }

  private void overload(SimulatedProcess process, Duration lasts) {
    process.setSlowness((int) dice.spread(10, 500));
    undoAfter(lasts, () -> process.setSlowness(1));
  }

  private void cut(Machine one, Machine other, boolean bothWays, Duration lasts) {
    world.recordFault(one.name() + (bothWays ? " -x- " : " -x> ") + other.name());
    undoAfter(lasts, one.cutWayTo(other));
    if (bothWays) {
      undoAfter(lasts, other.cutWayTo(one));
    }
  }

  private void isolate(Machine node, Duration lasts) {
    long from = world.millis();
    site.relay().nodes().forEach(peer -> cut(node, peer.machine(), true, lasts));
    undoAfter(
        lasts.minusMillis(1),
        () -> world.record(new Observation.CutOff(from, world.millis(), List.of(node.name()))));
  }

  private void slowDown(Machine machine, Duration lasts) {
    long delayNanos = dice.spread(5_000_000, 400_000_000);
    machine.setTrouble(
        new Machine.Uplink(delayNanos, delayNanos / 4, dice.spread(20_000, 100_000_000)));
    undoAfter(lasts, () -> machine.setTrouble(null));
  }

  private void jump(Machine machine, Duration lasts) {
    long millis = dice.spread(1000, 7_200_000) * (dice.nextBoolean() ? 1 : -1);
    shiftClock(machine, millis);
    undoAfter(lasts, () -> shiftClock(machine, -millis));
  }

  private void shiftClock(Machine machine, long millis) {
    machine.shiftClock(millis);
    world.record(new Observation.ClockSet(world.millis(), List.of(machine.name()), millis));
  }

  private static void ifRunning(Machine machine, Consumer<SimulatedProcess> action) {
    SimulatedProcess process = machine.process();
    if (process != null) {
      action.accept(process);
    }
  }

  private void undoAfter(Duration lasts, Runnable undoing) {
    undoings.add(undoing);
    world.after(lasts, () -> undo(undoing));
  }

  private void undo(Runnable undoing) {
    if (undoings.remove(undoing)) {
      undoing.run();
    }
  }

  @Override
  public String toString() {
    return "every %d ms one of %s".formatted(meanGapMillis, kinds);
  }

  /** Most often a leader. */
  private SimulatedNode anyNode() {
    List<SimulatedNode> nodes = site.relay().nodes();
    List<SimulatedNode> leaders = nodes.stream().filter(SimulatedNode::leadsAShard).toList();
    List<SimulatedNode> choices = dice.nextBoolean() && !leaders.isEmpty() ? leaders : nodes;
    return choices.get((int) (dice.nextDouble() * choices.size()));
  }

  private Program anyServer() {
    return dice.oneIn(4) ? dice.pick(site.witnesses()) : anyNode();
  }

  private List<Program> servers() {
    List<Program> servers = new ArrayList<>(site.relay().nodes());
    servers.addAll(site.witnesses());
    return servers;
  }
}
