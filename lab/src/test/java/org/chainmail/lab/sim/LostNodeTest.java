package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.chainmail.client.Outcome;
import org.chainmail.frames.Addresses;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** What a device is spared when a node fails. */
class LostNodeTest {
  private static final Duration SOON = Duration.ofSeconds(4);

  @Test
  void aSendThatDiesWithItsLeaderIsSavedOnceThoughItsDeviceNeverRepeatsIt() {
    SimulatedWard it = wardWhere(_ -> true);
    List<DeviceFrame> sent = new ArrayList<>();
    it.doctor.watchRequests(sent::add);

    for (SimulatedNode store : stores(it)) {
      sent.clear();
      var _ = store.machine().process().freeze();
      it.beginSending(it.doctor, "stop dose");
      it.world.runFor(Duration.ofMillis(50));
      store.machine().kill();
      it.settle();
      store.start();
      it.settle();

      assertThat(sent).filteredOn(DeviceFrame::hasAppend).hasSize(1);
    }
    assertThat(it.messagesOn(it.nurse)).hasSameSizeAs(stores(it));
  }

  @Test
  void pushesThatDiedWithAGatewayReachItsDevicesWithNoReadAndNoListing() {
    SimulatedWard it = wardWhere(_ -> true);
    it.beginSending(it.doctor, "give dose");
    it.world.runFor(Duration.ofMillis(100)); // So the nurse has no ping due.
    long held = headOn(it.nurse, it);
    int asked = it.nurse.requests();
    it.nurse.setLie(ServerRole.RELAY, LostNodeTest::withoutListings);

    var _ = homeOf(it.nurse, it).machine().cutWayTo(it.nurse.machine());
    it.beginSending(it.doctor, "stop dose");
    it.world.runFor(Duration.ofMillis(30));
    homeOf(it.nurse, it).machine().cutPower();

    assertThat(it.world.runUntil(() -> headOn(it.nurse, it) > held, SOON)).isTrue();
    assertThat(it.nurse.questionsSince(asked))
        .noneMatch(question -> question.kind() == DeviceFrame.KindCase.READ);
  }

  @Test
  void soDoThoseWhoseLeaderDiedWithIt() {
    SimulatedWard it = wardWhere(ward -> leaders(ward).size() == 1);
    it.beginSending(it.doctor, "give dose");
    it.world.runFor(Duration.ofMillis(100));
    long held = headOn(it.nurse, it);
    it.nurse.setLie(ServerRole.RELAY, LostNodeTest::withoutListings);

    var _ = homeOf(it.nurse, it).machine().cutWayTo(it.nurse.machine());
    it.beginSending(it.doctor, "stop dose");
    assertThat(it.world.runUntil(() -> headOn(it.doctor, it) > held, SOON)).isTrue();
    long marks = it.site.relay().marksAccepted();
    leaders(it).getFirst().machine().cutPower();
    homeOf(it.nurse, it).machine().cutPower();

    assertThat(it.world.runUntil(() -> headOn(it.nurse, it) > held, SOON)).isTrue();
    assertThat(it.site.relay().marksAccepted()).isGreaterThan(marks);
  }

  @Test
  void theLastMessageArrivesWheneverACutBeginsAndEnds() {
    SimulatedWard it = wardWhere(ward -> leaders(ward).size() == 1);
    it.nurse.setLie(ServerRole.WITNESS, _ -> List.of()); // Its notices would mend a loss too.
    Random chance = new Random(1);
    for (int round = 0; round < 40; round++) {
      long held = headOn(it.nurse, it);
      Duration cutFor = Duration.ofMillis(50L << chance.nextInt(10));
      Duration cutAt = Duration.ofMillis(20);
      long afterMicros = chance.nextLong(-3000, 2000L << chance.nextInt(11));
      Duration sendAt =
          cutAt.plus(chance.nextBoolean() ? cutFor : Duration.ZERO).plusNanos(1000 * afterMicros);
      List<SimulatedNode> both = List.of(homeOf(it.nurse, it), leaders(it).getFirst());
      List<SimulatedNode> site = chance.nextBoolean() ? both : List.of(both.get(chance.nextInt(2)));
      List<Runnable> mends = new ArrayList<>();
      Map<Duration, Runnable> plan =
          ImmutableSortedMap.of(
              cutAt,
              () -> site.forEach(node -> mends.add(node.machine().unplug())),
              cutAt.plus(cutFor),
              () -> mends.forEach(Runnable::run),
              sendAt.plusNanos(1),
              () -> it.beginSending(it.doctor, "stop dose"));
      Duration now = Duration.ZERO;
      for (Map.Entry<Duration, Runnable> step : plan.entrySet()) {
        it.world.runFor(step.getKey().minus(now));
        now = step.getKey();
        step.getValue().run();
      }

      assertThat(it.world.runUntil(() -> headOn(it.nurse, it) > held, Duration.ofSeconds(10)))
          .as("round %d", round)
          .isTrue();
      it.world.runFor(Duration.ofSeconds(5L << chance.nextInt(6)));
    }
  }

  @Test
  void aSpareThatOnlyFeignsATakeoverHidesNoMessage() {
    SimulatedWard it = wardWhere(_ -> true);
    String home = homeOf(it.nurse, it).name();
    long held = headOn(it.nurse, it);
    it.nurse.feignTakeOver();
    it.beginSending(it.doctor, "stop dose");

    assertThat(it.world.runUntil(() -> headOn(it.nurse, it) > held, Duration.ofSeconds(11)))
        .isTrue();
    assertThat(it.nurse.lastHeardFrom()).isNotEqualTo(home);
  }

  @Test
  void aGatewaysPassingTroubleCostsItsDevicesNoHandshakeEitherWay() {
    SimulatedWard it = wardWhere(_ -> true);
    List<HostAndPort> dialled = new ArrayList<>();
    it.nurse.reroute(
        address -> {
          dialled.add(address);
          return address;
        });
    it.world.runFor(Duration.ofMinutes(1));
    dialled.clear();

    SimulatedNode home = homeOf(it.nurse, it);
    for (Supplier<Runnable> trouble :
        List.<Supplier<Runnable>>of(home.machine().process()::freeze, home::callSlow)) {
      Runnable end = trouble.get();
      it.world.runFor(SOON);
      end.run();
      it.world.runFor(Duration.ofMinutes(2));
    }

    List<String> used = new ArrayList<>();
    it.nurse.watchRuns((node, _) -> used.add(node));
    it.send(it.nurse, "here");
    assertThat(used).containsOnly(home.name());
    assertThat(dialled).isEmpty();
  }

  @Test
  void aSlowGatewayStillTakesOverFromASilentOne() {
    SimulatedWard it = wardWhere(_ -> true);
    it.world.runFor(Duration.ofMinutes(1));
    SimulatedNode home = homeOf(it.nurse, it);
    it.site.relay().nodes().stream()
        .filter(node -> !node.equals(home))
        .forEach(SimulatedNode::callSlow);
    it.world.runFor(Duration.ofSeconds(30));
    it.nurse.lieOnSparesToo();
    List<RelayFrame.KindCase> heard = new ArrayList<>();
    it.nurse.setLie(
        ServerRole.RELAY,
        frame -> {
          heard.add(Lie.parse(frame).getKindCase());
          return List.of(frame);
        });

    home.machine().cutPower();
    it.world.runFor(Duration.ofSeconds(2));

    assertThat(heard).contains(RelayFrame.KindCase.TAKE_OVER);
  }

  @Test
  void aSlowGatewaysDevicesDoNotTryItAgainUntilItIsAtEase() {
    SimulatedWard it = wardWhere(_ -> true);
    it.world.runFor(Duration.ofMinutes(1));
    SimulatedNode home = homeOf(it.nurse, it);
    Runnable end = home.callSlow();
    it.world.runFor(Duration.ofSeconds(10));
    int asked = it.nurse.requests();

    it.world.runFor(Duration.ofMinutes(2));

    assertThat(it.nurse.questionsSince(asked))
        .noneMatch(question -> question.kind() == DeviceFrame.KindCase.SYNC);
    List<String> used = new ArrayList<>();
    it.nurse.watchRuns((node, _) -> used.add(node));
    it.send(it.nurse, "away");
    assertThat(used).isNotEmpty().doesNotContain(home.name());

    end.run();
    it.world.runFor(Duration.ofSeconds(40));
    used.clear();
    it.send(it.nurse, "back");
    assertThat(used).containsOnly(home.name());
  }

  @Test
  void aGatewayThatReachesOnlySomeLeadersGivesUpItsDevices() {
    SimulatedWard it = wardWhere(ward -> leaders(ward).size() > 1);

    for (SimulatedNode leader : leaders(it)) {
      it.outcomes.clear();
      Runnable mend = homeOf(it.doctor, it).machine().cutWayTo(leader.machine());
      it.send(it.doctor, "stop dose");

      assertThat(it.outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
      mend.run();
      it.world.runFor(Duration.ofMinutes(3));
    }
  }

  @Test
  void afterARollingRestartEveryDeviceIsBackWhereItWas() {
    SimulatedWard it = wardWhere(_ -> true);

    for (SimulatedNode node : it.site.relay().nodes()) {
      node.restartInOrder();
      it.settle();
    }
    it.world.runFor(Duration.ofMinutes(3));

    for (SimulatedDevice device : List.of(it.sister, it.doctor, it.nurse)) {
      List<String> used = new ArrayList<>();
      device.watchRuns((node, _) -> used.add(node));
      it.send(device, "here");
      assertThat(used).containsOnly(homeOf(device, it).name());
    }
  }

  /** The first seed's that has three gateways apart from its stores, and meets the condition. */
  private static SimulatedWard wardWhere(Predicate<SimulatedWard> condition) {
    return LongStream.range(1, 100)
        .mapToObj(SimulatedWard::new)
        .filter(ward -> ward.site.relay().nodes().size() - stores(ward).size() == 3)
        .filter(condition)
        .findFirst()
        .orElseThrow();
  }

  /** As when the device's sync waits behind a crowd's. */
  private static List<byte[]> withoutListings(byte[] frame) {
    try {
      return RelayFrame.parseFrom(frame).hasHeads() ? List.of() : List.of(frame);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<SimulatedNode> stores(SimulatedWard ward) {
    return ward.site.relay().nodes().stream().filter(SimulatedNode::stores).toList();
  }

  private static List<SimulatedNode> leaders(SimulatedWard ward) {
    return stores(ward).stream().filter(SimulatedNode::leadsAShard).toList();
  }

  private static SimulatedNode homeOf(SimulatedDevice device, SimulatedWard ward) {
    String host =
        Addresses.rankedFor(device.user(), ward.site.relay().addresses()).getFirst().getHost();
    return ward.site.relay().nodes().stream()
        .filter(node -> node.name().equals(host))
        .findFirst()
        .orElseThrow();
  }

  private static long headOn(SimulatedDevice device, SimulatedWard ward) {
    return device.view(ward.ward).orElseThrow().head().index();
  }
}
