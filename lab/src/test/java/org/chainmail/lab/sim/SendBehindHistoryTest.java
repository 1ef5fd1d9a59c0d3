package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Item;
import org.chainmail.client.Outcome;
import org.chainmail.device.host.Callback;
import org.chainmail.lab.sim.devices.SentWraps;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.world.Machine;
import org.junit.jupiter.api.Test;

class SendBehindHistoryTest extends SimulatedWard {
  private static final int MESSAGES = 8000;

  SendBehindHistoryTest() {
    super(1);
  }

  @Test
  void aSendDoesNotWaitBehindAllTheHistoryThatASlowLinkIsFetching() {
    for (int i = 0; i < MESSAGES; i++) {
      beginSending(sister, "obs");
      if (i % 200 == 0) {
        world.runFor(Duration.ofSeconds(1));
      }
    }
    settle();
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
