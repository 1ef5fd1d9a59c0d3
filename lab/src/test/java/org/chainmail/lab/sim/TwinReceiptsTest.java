package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.sim.servers.SimulatedRelay.TWIN;

import java.util.List;
import org.chainmail.device.DeviceCore;
import org.chainmail.lab.checker.Observation.Receipted;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.world.Network;
import org.junit.jupiter.api.Test;

class TwinReceiptsTest extends SimulatedWard {
  TwinReceiptsTest() {
    super(1);
  }

  private List<String> giversDuring(Runnable events) {
    int before = world.events().size();
    events.run();
    settle();
    return world.events().stream()
        .skip(before)
        .filter(Receipted.class::isInstance)
        .map(it -> ((Receipted) it).node())
        .distinct()
        .toList();
  }

  @Test
  void theRecordNamesWhoGaveAReceiptAndNotWhoseKeySignedIt() {
    doctor.run(DeviceCore::suspend);
    settle();
    send(sister, "saved before the fork");
    switchOff(sister, nurse);
    site.relay().twin(TWIN).nodes().forEach(SimulatedNode::start);

    doctor.reroute(_ -> Network.addressOf(TWIN));
    assertThat(giversDuring(() -> doctor.run(DeviceCore::resume))).containsExactly(TWIN);

    doctor.reroute(_ -> site.relay().addresses().getFirst());
    assertThat(giversDuring(() -> send(doctor, "back again"))).isNotEmpty().doesNotContain(TWIN);
  }
}
