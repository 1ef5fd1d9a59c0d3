package org.chainmail.lab.sim;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.chainmail.client.Summary;
import org.chainmail.device.DeviceCore;
import org.chainmail.frames.Protos;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.chaos.devices.Auditor;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Dice;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Append;

/** The relay loses its disks with sends in flight, and the operator restores it and resumes. */
final class Restores {
  private final SimulatedServers site;
  private final SimulatedRelay relay;
  private final World world;
  private final SimulatedStaff staff;
  private final Actions actions;
  private final Duties duties;
  private final Secrecy secrecy;
  private final Dice dice;
  private final List<Runnable> returns = new ArrayList<>();
  private final Map<Integer, Integer> successorShards = new HashMap<>();

  Restores(
      SimulatedServers site,
      SimulatedStaff staff,
      Actions actions,
      Duties duties,
      Secrecy secrecy) {
    this.duties = duties;
    this.site = site;
    this.staff = staff;
    this.actions = actions;
    this.secrecy = secrecy;
    relay = site.relay();
    world = site.world();
    dice = world.dice().split();
  }

  /** From the backup until some time after the notice. Some devices stay away for longer. */
  void goThroughOne() {
    for (int left = dice.oneIn(4) ? 3 : 0; left > 0; left--) {
      duties.keepRecords(dice.split());
      world.runFor(Duration.ofSeconds(1));
    }
    // A founder waits 15 s for what the witness knows of, and then goes on without it.
    boolean outlastsTheWait = dice.oneIn(3);
    boolean othersMustRepeat = outlastsTheWait && !dice.oneIn(3);
    List<Long> backup = relay.backUp();
    staff.devices().stream().filter(_ -> dice.oneIn(5)).forEach(it -> unplug(it, anyAbsence()));
    world.runFor(dice.millis(100, 4000));
    if (!outlastsTheWait && dice.nextBoolean()) {
      race();
      staff.devices().stream().filter(_ -> dice.oneIn(4)).forEach(it -> unplug(it, anyAbsence()));
      world.runFor(dice.millis(2, 300));
    } else {
      leaveTheLastEntriesWithOneDevice(
          outlastsTheWait ? Duration.ofSeconds(dice.between(25, 40)) : anyAbsence(),
          othersMustRepeat);
    }
    restore(backup);
    world.runFor(dice.millis(200, 5000));
    resume();
    if (othersMustRepeat) {
      cutOffEachFounder(dice.millis(2000, 8000));
    }
    race();
    world.runFor(
        outlastsTheWait ? Duration.ofSeconds(dice.between(17, 25)) : dice.millis(300, 8000));
  }

  /**
   * The others' sends land unanswered. It changes the ward, may tell the witness, and goes away.
   */
  private void leaveTheLastEntriesWithOneDevice(Duration absence, boolean witnessedRemovals) {
    SimulatedDevice last = dice.pick(staff.unrevoked());
    List<Runnable> cuts = new ArrayList<>();
    for (SimulatedDevice other : staff.devices()) {
      if (!other.equals(last)) {
        relay.nodes().forEach(node -> cuts.add(node.machine().cutWayTo(other.machine())));
      }
    }
    if (!witnessedRemovals && dice.oneIn(3)) {
      site.witnesses().forEach(witness -> cuts.add(last.machine().cutWayTo(witness.machine())));
    }
    race();
    for (int left = dice.between(1, 3); left > 0; left--) {
      actions.inAnyConversation(last, anyChange(last));
    }
    if (witnessedRemovals) {
      staff.conversations().forEach(id -> removeSomeone(last, id));
    }
    world.runFor(dice.millis(300, 1500));
    last.run(core -> last.views().forEach(view -> showTheWitness(core, view.id())));
    world.runFor(Duration.ofMillis(300));
    unplug(last, absence);
    // What was held up on its way dies with the nodes.
    staff.devices().forEach(device -> device.cutFrom(ServerRole.RELAY));
    world.after(Duration.ofMillis(100), () -> cuts.forEach(Runnable::run));
  }

  /** A founder hears nothing more from the relay, so the others must repeat the lost removals. */
  private void cutOffEachFounder(Duration time) {
    for (SimulatedDevice device : staff.devices()) {
      device.onNextFounding(
          () -> {
            world.recordFault(
                "%s founds, and hears nothing for %d ms".formatted(device.name(), time.toMillis()));
            relay
                .nodes()
                .forEach(node -> undoAfter(time, node.machine().cutWayTo(device.machine())));
          });
    }
  }

  private BiConsumer<DeviceCore, Summary> anyChange(SimulatedDevice device) {
    List<UserId> others =
        staff.users().stream()
            .filter(it -> !it.equals(device.user()) && !it.equals(staff.sister().user()))
            .toList();
    UserId user = others.isEmpty() ? device.user() : dice.pick(others);
    Control.Seat seat = new Control.Seat(user, dice.oneIn(4));
    return switch (dice.nextInt(4)) {
      case 0, 1 -> actions.change(device, List.of(user), List.of());
      case 2 -> actions.change(device, List.of(), List.of(user));
      default -> (core, it) -> actions.setRights(device, core, it, seat);
    };
  }

  private void removeSomeone(SimulatedDevice device, ConversationId id) {
    List<UserId> members =
        staff.users().stream()
            .filter(user -> !user.equals(device.user()) && !user.equals(staff.sister().user()))
            .filter(user -> device.view(id).filter(it -> it.access().isMember(user)).isPresent())
            .toList();
    if (!members.isEmpty()) {
      Actions.in(id, device, actions.change(device, List.of(dice.pick(members)), List.of()));
    }
  }

  /** What reaches a witness only after the notice comes too late for devices that have asked. */
  private void showTheWitness(DeviceCore core, ConversationId id) {
    int shards = relay.shardCount();
    core.heads()
        .removals(
            id,
            0,
            held ->
                held.filter(_ -> relay.shardCount() == shards)
                    .orElse(List.of())
                    .forEach(change -> secrecy.onWitnessed(id, change)));
  }

  private void race() {
    List<ConversationId> all = staff.conversations();
    if (!all.isEmpty()) {
      actions.race(dice.nextBoolean() ? all.getFirst() : dice.pick(all));
    }
    world.runFor(dice.millis(2, 300));
  }

  private Duration anyAbsence() {
    return dice.millis(2000, 40_000);
  }

  void end() {
    staff.devices().forEach(device -> device.onNextFounding(() -> {}));

    returns.forEach(Runnable::run);
    returns.clear();
  }

  private void unplug(SimulatedDevice device, Duration time) {
    world.recordFault("UNPLUG %s for %d ms".formatted(device.name(), time.toMillis()));
    undoAfter(time, device.machine().unplug());
  }

  private void undoAfter(Duration time, Runnable back) {
    returns.add(back);
    world.after(
        time,
        () -> {
          if (returns.remove(back)) {
            back.run();
          }
        });
  }

  /** A shard whose replicas outlived the disaster stays open. */
  private void restore(List<Long> backup) {
    List<SimulatedNode> running =
        relay.nodes().stream().filter(node -> node.machine().process() != null).toList();
    running.forEach(node -> node.machine().kill());
    for (int shard = 0; shard < backup.size(); shard++) {
      if (shard == backup.size() - 1 || !dice.oneIn(4)) {
        relay.runsAfter(shard, backup.get(shard)).forEach(this::recordCut);
        relay.restore(shard, backup.get(shard));
        world.record(new Observation.ShardRestored(world.millis(), "%04x".formatted(shard)));
      }
    }
    world.runFor(dice.millis(100, 3000));
    running.forEach(SimulatedNode::start);
  }

  private void recordCut(Append run) {
    Head head = Protos.headBefore(run.getIndex(), run.getPrevious());
    for (Entry entry :
        Protos.entries(Protos.conversation(run.getConversation()), run.getEntriesList())) {
      head = entry.headAfter(head);
      Observation.Held it = Auditor.held(world.millis(), entry, head);
      if (!it.removed().isEmpty() || !it.added().isEmpty()) {
        world.record(
            new Observation.Cut(it.at(), it.conversation(), it.index(), it.removed(), it.added()));
      }
    }
  }

  /** As {@code cluster resume}. */
  private void resume() {
    relay.addShard();
    world.runFor(dice.millis(200, 2000));
    List<Integer> open = relay.shards(false);
    Map<Integer, Integer> news = new TreeMap<>();
    for (int shard : relay.shards(true)) {
      if (!open.contains(successorShards.get(shard))) {
        news.put(shard, dice.pick(open));
      }
    }
    successorShards.putAll(news);
    world.recordFault("the authority announces " + news);
    site.authority().announceRestore(news);
  }
}
