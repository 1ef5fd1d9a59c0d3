package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.client.Status;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.Control;
import org.chainmail.witness.WitnessConfig;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The witness at its default pace. Each seed begins the lie at another point of its round. */
class DetectionTimeTest {
  private static final Duration PROMISE = Duration.ofSeconds(15);
  private static final int SEEDS = 20;

  static LongStream seeds() {
    return LongStream.range(0, SEEDS);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aForkIsFlaggedOnBothSidesWithNobodysHelp(long seed) {
    SimulatedWard it = quietWard(seed);
    it.site.relay().twin("twin").nodes().forEach(SimulatedNode::start);
    it.nurse.reroute(_ -> Network.addressOf("twin"));
    it.settle();
    it.beginSending(it.doctor, "stop dose");
    it.beginSending(it.nurse, "give dose");
    assertThat(statesInTime(it, List.of(it.sister, it.doctor, it.nurse)))
        .containsExactly(Status.State.FORKED, Status.State.FORKED, Status.State.FORKED);
  }

  /** A busy witness tells of the other owner only in each turn, so a round must be to spare. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soIsOneWithALongerBranchThatBeginsAsTheServingOwnerFallsSilent(long seed) {
    SimulatedWard it = new SimulatedWard(seed);
    it.site.openDesk();
    while (it.site.witnesses().size() < 3) {
      it.site.addWitness().start();
    }
    it.site.listWitnesses(it.site.witnesses());
    it.world.runFor(Duration.ofMinutes(11)); // Until the devices know them all.
    SimulatedWitness serving = it.site.ownersOf(it.ward).getFirst();
    List<SimulatedDevice> members = List.of(it.sister, it.doctor, it.nurse);
    for (SimulatedDevice member : members) {
      var _ = member.machine().cutWayTo(serving.machine());
      var _ = serving.machine().cutWayTo(member.machine());
    }
    it.send(it.sister, "good morning");
    it.site.relay().twin("twin").nodes().forEach(SimulatedNode::start);
    it.nurse.reroute(_ -> Network.addressOf("twin"));
    it.world.runFor(Duration.ofMinutes(1).plusMillis(250 * seed));

    var _ = serving.machine().unplug();
    it.beginSending(it.doctor, "stop dose");
    it.beginSending(it.doctor, "and call me");
    it.beginSending(it.nurse, "give dose");

    Duration allowed = PROMISE.minus(WitnessConfig.LONGEST_ROUND);
    assertThat(statesAfter(allowed, it, members)).containsOnly(Status.State.FORKED);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aWithheldMessageIsFlaggedWithNobodysHelp(long seed) {
    SimulatedWard it = quietWard(seed);
    it.nurse.setLie(
        ServerRole.RELAY, frame -> Lie.parse(frame).hasDelivery() ? List.of() : List.of(frame));
    it.beginSending(it.doctor, "stop dose");
    assertThat(statesInTime(it, List.of(it.nurse))).containsExactly(Status.State.BEHIND);
  }

  /** He mostly leaves a fresh entry to the others, who are all away. */
  @ParameterizedTest
  @MethodSource("seeds")
  void soIsOneThatOnlyOneMemberOfALargeWardHolds(long seed) {
    SimulatedWard it = new SimulatedWard(seed);
    List<SimulatedDevice> away = IntStream.range(0, 20).mapToObj(n -> it.enrol("u" + n)).toList();
    List<Control.Seat> seats = Lists.transform(away, each -> new Control.Seat(each.user(), false));
    it.change(it.sister, new Control.Members(List.of(), List.copyOf(seats)));
    it.send(it.sister, "good morning");
    away.forEach(SimulatedWard::switchOff);
    it.nurse.setLie(
        ServerRole.RELAY, frame -> Lie.parse(frame).hasDelivery() ? List.of() : List.of(frame));
    int[] bulletins = {0};
    it.doctor.setLie(
        ServerRole.WITNESS,
        frame -> {
          bulletins[0]++;
          return List.of(frame);
        });
    it.settle();
    bulletins[0] = 0;
    it.world.runUntil(() -> bulletins[0] > 0, PROMISE);
    it.world.runFor(WitnessConfig.LONGEST_ROUND.minusMillis(100 + 50 * seed));
    it.outcomes.clear();

    it.beginSending(it.sister, "stop dose");
    it.world.runUntil(() -> !it.outcomes.isEmpty(), PROMISE);
    SimulatedWard.switchOff(it.sister);

    assertThat(statesInTime(it, List.of(it.nurse))).containsExactly(Status.State.BEHIND);
  }

  private static SimulatedWard quietWard(long seed) {
    SimulatedWard it = new SimulatedWard(seed);
    it.send(it.sister, "good morning");
    it.world.runFor(WitnessConfig.LONGEST_ROUND.multipliedBy(seed).dividedBy(SEEDS));
    return it;
  }

  private static List<Status.State> statesInTime(SimulatedWard it, List<SimulatedDevice> victims) {
    return statesAfter(PROMISE, it, victims);
  }

  /** Nobody looks before the time is up, since looking could make a device ask. */
  private static List<Status.State> statesAfter(
      Duration time, SimulatedWard it, List<SimulatedDevice> victims) {
    it.world.runFor(time);
    List<Status.State> states = new ArrayList<>();
    for (SimulatedDevice victim : victims) {
      victim.run(
          core -> states.add(core.conversation(it.ward).summary().orElseThrow().status().state()));
    }
    it.settle();
    return states;
  }
}
