package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.chainmail.client.Item;
import org.chainmail.client.Outcome;
import org.chainmail.client.store.Outgoing;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SentWraps;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

class SendBehindHistoryTest extends SimulatedWard {
  private static final int MESSAGES = 8000;

  SendBehindHistoryTest() {
    super(1);
  }

  private void fill() {
    for (int i = 0; i < MESSAGES; i++) {
      beginSending(sister, "obs");
      if (i % 200 == 0) {
        world.runFor(Duration.ofSeconds(1));
      }
    }
    settle();
  }

  @Test
  void onlyOnePageOfHistoryTravelsWhileASendAwaitsItsAnswer() {
    fill();
    Machine phone = new Machine(world, "phone", new Machine.Uplink(10_000_000, 0, 200_000));
    SimulatedDevice slow = new SimulatedDevice(site, phone, doctor.user(), new SentWraps());
    List<RelayFrame> pages = new ArrayList<>();
    slow.setLie(
        ServerRole.RELAY,
        bytes -> {
          RelayFrame frame = Lie.parse(bytes);
          boolean isPush = frame.hasDelivery() && frame.getRequest() == 0;
          if (frame.hasDelivery() && !isPush) {
            pages.add(frame);
          }
          return isPush ? List.of() : List.of(bytes);
        });
    slow.start();
    world.runFor(Duration.ofSeconds(6));

    beginSending(slow, "stop dose");
    world.runFor(Duration.ofSeconds(2));

    assertThat(slow.pendingIn(ward)).singleElement().matches(Outgoing::exposed);
    assertThat(slow.view(ward).orElseThrow().origin().oldest()).isPositive();
    assertThat(slow.questionsSince(0))
        .filteredOn(it -> it.kind() == DeviceFrame.KindCase.READ)
        .hasSizeLessThanOrEqualTo(pages.size() + 1);
  }

  @Test
  void aNewDeviceDoesNotKeepTryingToJoinAClosedPartAtAHeadThatIsLost() {
    fill();
    SimulatedRelay relay = site.relay();
    List<Long> backup = relay.backUp();
    switchOff(sister, nurse);
    send(doctor, "lost");
    switchOff(doctor);
    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(ward.shard(), backup.get(ward.shard()));
    relay.addShard();
    relay.nodes().forEach(SimulatedNode::start);
    site.authority().announceRestore(Map.of(ward.shard(), relay.shardCount() - 1));
    sister.start();
    send(sister, "founds the successor");
    world.runFor(Duration.ofSeconds(30));

    SimulatedDevice tablet = enrol("nurse");
    world.runFor(Duration.ofSeconds(30));

    assertThat(tablet.questionsSince(0))
        .filteredOn(it -> it.kind() == DeviceFrame.KindCase.FETCH_CHECKPOINT)
        .hasSizeLessThan(3);
    assertThat(tablet.view(ward).orElseThrow().head().index()).isEqualTo(MESSAGES);
  }

  @Test
  void aSendDoesNotWaitBehindAllTheHistoryThatASlowLinkIsFetching() {
    fill();
    Machine phone = new Machine(world, "phone", new Machine.Uplink(10_000_000, 0, 60_000));
    SimulatedDevice slow = new SimulatedDevice(site, phone, doctor.user(), new SentWraps());
    slow.start();
    world.runFor(Duration.ofSeconds(25));
    outcomes.clear();

    List<Item> oldest = new ArrayList<>();
    slow.run(
        it -> it.conversation(ward).history().from(1, 1, Callback.of(oldest::addAll, _ -> {})));
    for (int sent = 1; sent <= 4; sent++) {
      beginSending(slow, "stop dose");
      world.runFor(Duration.ofSeconds(5));
      assertThat(outcomes).hasSize(sent).allMatch(Outcome.Saved.class::isInstance);
    }
    world.runFor(Duration.ofMinutes(3));

    assertThat(oldest).hasSize(1);
  }
}
