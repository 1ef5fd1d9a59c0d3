package org.chainmail.lab.sim;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.Outcome;
import org.chainmail.client.Summary;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;

/** A ward whose relay loses what came after a backup, and the verbs for that. */
class DisasterWard extends RestorableWard {
  final SimulatedRelay relay = site.relay();

  DisasterWard() {
    this(1);
  }

  DisasterWard(long seed) {
    super(seed);
  }

  /** Every node comes back with the backup. The authority has yet to announce it. */
  void loseAllSince(List<Long> backup) {
    relay.nodes().forEach(node -> node.machine().kill());
    relay.shards(false).forEach(it -> relay.restore(it, it < backup.size() ? backup.get(it) : 0));
    relay.nodes().forEach(SimulatedNode::start);
    settle();
  }

  /** As the operator's command does. */
  void resume() {
    relay.addShard();
    settle();
    site.authority().announceRestore(Maps.toMap(relay.shards(true), _ -> relay.shardCount() - 1));
    settle();
  }

  void restore(List<Long> backup) {
    loseAllSince(backup);
    resume();
  }

  /** The ward's first shard, which is closed already, goes back to the backup too. */
  void restoreEveryPart(List<Long> backup) {
    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(ward.shard(), backup.get(ward.shard()));
    restore(backup);
  }

  static void suspend(SimulatedDevice... devices) {
    Stream.of(devices).forEach(device -> device.run(DeviceCore::suspend));
  }

  void wake(SimulatedDevice... devices) {
    Stream.of(devices).forEach(device -> device.run(DeviceCore::resume));
    settle();
  }

  Summary summaryOn(SimulatedDevice device, ConversationId part) {
    return await(device, (it, result) -> it.conversation(part).catchUp(result));
  }

  ConversationId newestOn(SimulatedDevice device) {
    return partsOn(device).getLast();
  }

  List<String> wordsOn(SimulatedDevice device) {
    return partsOn(device).stream()
        .flatMap(part -> messagesOn(device, part).stream())
        .map(RestorableWard::words)
        .toList();
  }

  /** Adds the send's end to the outcomes. */
  SendWatcher noted() {
    return new SendWatcher() {
      @Override
      public void onSettled(Outcome outcome) {
        outcomes.add(outcome);
      }
    };
  }

  /** Pending, if it has not ended within a minute. */
  Outcome outcomeOf(SimulatedDevice device, Control control) {
    outcomes.clear();
    device.run(it -> it.conversation(ward).change(control, it.newSendId(), noted()));
    world.runFor(Duration.ofMinutes(1));
    return outcomes.isEmpty() ? Outcome.PENDING : outcomes.getFirst();
  }

  /** Only then do they record a part's length at a restore. */
  void letTheWitnessesAge() {
    site.witnesses().forEach(it -> it.machine().shiftClock(Duration.ofDays(8).toMillis()));
    passDays(8);
  }

  void passDays(int days) {
    Stream.of(site.authority().machine(), sister.machine(), doctor.machine(), nurse.machine())
        .forEach(machine -> machine.shiftClock(Duration.ofDays(days).toMillis()));
    world.runFor(Duration.ofSeconds(30));
    enrol("porter").revoke(); // Only then does this authority sign a new head.
    world.runFor(Duration.ofSeconds(30));
  }
}
