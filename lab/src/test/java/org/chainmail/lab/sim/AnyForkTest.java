package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.chainmail.client.store.View;
import org.chainmail.device.DeviceCore;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.Control;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever two branches hold, and whoever they remove, the witness alone exposes them to all. */
class AnyForkTest {
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("forks", 40));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyDeviceFlagsItWithinFifteenSeconds(long seed) {
    RandomWard it = new RandomWard(seed);
    it.write(it.staff, it.dice.nextInt(3), false);
    it.site.witnesses().forEach(witness -> witness.machine().kill());
    List<SimulatedNode> twins = it.site.relay().twin("twin").nodes();
    twins.forEach(SimulatedNode::start);
    int split = 1 + it.dice.nextInt(it.staff.size() - 1);
    List<SimulatedDevice> apart = it.staff.subList(split, it.staff.size());
    apart.forEach(device -> device.reroute(_ -> Network.addressOf("twin")));
    it.settle();
    it.write(it.staff.subList(0, split), 1 + it.dice.nextInt(5), true);
    it.write(apart, 1 + it.dice.nextInt(5), true);

    it.staff.forEach(device -> device.run(DeviceCore::suspend));
    twins.forEach(node -> node.machine().kill());
    it.site.relay().nodes().forEach(node -> node.machine().kill());
    it.site.witnesses().forEach(SimulatedWitness::start);
    it.settle();
    Collections.shuffle(it.staff, it.dice);
    for (SimulatedDevice device : it.staff) {
      it.world.runFor(Duration.ofMillis(it.dice.nextInt(8000)));
      device.run(DeviceCore::resume);
    }
    it.world.runFor(Duration.ofSeconds(15));

    assertThat(it.staff)
        .filteredOn(device -> !it.viewOn(device).standing().isForked())
        .extracting(SimulatedDevice::user)
        .as("after %s", it.story)
        .isEmpty();
  }

  private static final class RandomWard extends SimulatedWard {
    final Random dice;
    final List<String> story = new ArrayList<>();
    final List<SimulatedDevice> staff = new ArrayList<>(List.of(sister, doctor, nurse));

    RandomWard(long seed) {
      super(seed);
      dice = new Random(world.dice().nextLong());
      Collections.shuffle(staff, dice);
    }

    View viewOn(SimulatedDevice device) {
      return device.view(ward).orElseThrow();
    }

    private String describe(SimulatedDevice device) {
      View view = viewOn(device);
      return device.user() + " at " + view.head().index() + " " + view.access().members().keySet();
    }

    /** Before the fork the first and the last of the staff stay, so that each side can write. */
    void write(List<SimulatedDevice> side, int times, boolean forked) {
      for (int i = 0; i < times; i++) {
        List<SimulatedDevice> members =
            side.stream().filter(it -> viewOn(it).access().isMember(it.user())).toList();
        if (members.isEmpty()) {
          return;
        }
        SimulatedDevice author = members.get(dice.nextInt(members.size()));
        SimulatedDevice subject = staff.get(forked ? dice.nextInt(staff.size()) : 1);
        if (dice.nextInt(3) == 0 || viewOn(author).access().members().size() == 1) {
          send(author, "dose " + i);
        } else if (viewOn(author).access().isMember(subject.user())) {
          change(author, new Control.Members(List.of(subject.user()), List.of()));
        } else {
          Control.Seat seat = new Control.Seat(subject.user(), true);
          change(author, new Control.Members(List.of(), List.of(seat)));
        }
        story.add(side.stream().map(this::describe).toList().toString());
      }
    }
  }
}
