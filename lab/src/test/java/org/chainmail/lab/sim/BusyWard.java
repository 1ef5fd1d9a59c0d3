package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.store.View;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.sim.devices.SentWraps;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedServers;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.World;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;

/** A ward of many admins on the simulated clock, and a count of the work that they do. */
final class BusyWard {
  final World world;
  final List<SimulatedDevice> admins;

  /** Members whose devices are never switched on. */
  final List<UserId> porters;

  final ConversationId id;
  final List<Outcome> outcomes = new ArrayList<>();
  private final SimulatedServers site;
  private final List<DeviceFrame> requests = new ArrayList<>();
  private final SentWraps wraps = new SentWraps();
  private int begun;

  BusyWard(long seed, int adminCount, int porterCount, IntFunction<Machine.Uplink> links) {
    world = new World(seed, null);
    site = SimulatedServers.start(world);
    admins =
        IntStream.range(0, adminCount).mapToObj(i -> start("admin" + i, links.apply(i))).toList();
    porters =
        IntStream.range(0, porterCount).mapToObj(i -> enrol("porter" + i, away(2)).user()).toList();
    SimulatedDevice founder = admins.getFirst();
    List<UserId> others = new ArrayList<>(porters);
    admins.stream().skip(1).forEach(admin -> others.add(admin.user()));
    founder.run(
        it ->
            it.found(NewConversation.ofAdmins("Ward 7", others), it.newSendId(), SendWatcher.NONE));
    pass(15_000);
    id = founder.recorder().heardOf().iterator().next();
    forgetRequests();
  }

  static Machine.Uplink away(int roundTripMillis) {
    return new Machine.Uplink(roundTripMillis * 500_000L, 0, 3_000_000);
  }

  SimulatedDevice start(String user, Machine.Uplink link) {
    SimulatedDevice device = enrol(user, link);
    device.watchRequests(requests::add);
    device.start();
    return device;
  }

  SimulatedDevice enrol(String user, Machine.Uplink link) {
    Machine machine = new Machine(world, user + "-" + world.dice().nextInt(1 << 30), link);
    return new SimulatedDevice(site, machine, new UserId(user), wraps);
  }

  void pass(long millis) {
    world.runFor(Duration.ofMillis(millis));
  }

  void passUntil(BooleanSupplier condition) {
    long deadline = world.millis() + 30_000;
    while (!condition.getAsBoolean()) {
      assertThat(world.millis()).as("the time by which it should happen").isLessThan(deadline);
      pass(5);
    }
  }

  /** From now on the relay's frames reach it without their wraps. */
  static void withholdKeysFrom(SimulatedDevice device) {
    device.setLie(ServerRole.RELAY, frame -> List.of(withoutWraps(frame)));
  }

  private static byte[] withoutWraps(byte[] bytes) {
    try {
      RelayFrame frame = RelayFrame.parseFrom(bytes);
      return frame.hasKeys()
          ? frame.toBuilder()
              .setKeys(frame.getKeys().toBuilder().clearWraps())
              .build()
              .toByteArray()
          : bytes;
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  boolean wasSentAnOpenKey(SimulatedDevice device) {
    return viewOf(admins.getFirst()).access().openEpochs().keySet().stream()
        .anyMatch(epoch -> wraps.first(epoch, device.certificate().id()).isPresent());
  }

  void send(SimulatedDevice sender) {
    SendWatcher watcher = watcher();
    sender.run(it -> it.conversation(id).send(Payload.ofText("obs"), SendOptions.DEFAULT, watcher));
  }

  void change(SimulatedDevice admin, List<UserId> removed, List<UserId> added) {
    List<Control.Seat> seats = added.stream().map(user -> new Control.Seat(user, false)).toList();
    SendWatcher watcher = watcher();
    admin.run(it -> it.conversation(id).changeMembers(removed, seats, it.newSendId(), watcher));
  }

  private SendWatcher watcher() {
    begun++;
    return new SendWatcher() {
      @Override
      public void onSettled(Outcome outcome) {
        outcomes.add(outcome);
      }
    };
  }

  /** How many messages and changes are pending or were refused. */
  long unsaved() {
    return begun - outcomes.stream().filter(Outcome.Saved.class::isInstance).count();
  }

  View viewOf(SimulatedDevice device) {
    return device.view(id).orElseThrow();
  }

  void forgetRequests() {
    requests.clear();
  }

  long requests(Predicate<DeviceFrame> which) {
    return requests.stream().filter(which).count();
  }

  /** One that was sent again counts once. */
  long wrapsMade() {
    return requests.stream()
        .map(it -> it.hasGrant() ? it.getGrant().getWrapsList() : it.getAppend().getWrapsList())
        .flatMap(List::stream)
        .distinct()
        .count();
  }
}
