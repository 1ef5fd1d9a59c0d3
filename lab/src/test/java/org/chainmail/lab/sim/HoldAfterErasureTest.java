package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.chainmail.client.Outcome;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.OutgoingFile;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedBucket;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A legal hold that follows an order to erase stops the bucket's objects from being deleted. */
class HoldAfterErasureTest extends DisasterWard {
  private SimulatedBucket bucket;
  private SimulatedDevice keeper;

  @BeforeEach
  void useABucket() {
    bucket = relay.addBucket();
    relay.nodes().forEach(node -> node.machine().kill());
    relay.nodes().forEach(SimulatedNode::start);
    keeper = enrol("keeper");
    site.authority().nameKeeper(Optional.of(keeper.user()));
    world.runFor(Duration.ofMinutes(2));
  }

  @Test
  void theyStayUntilItIsLifted() {
    sendScans(40); // More than one search looks at.
    eraseAll();
    save(keeper, new Control.Hold(true));
    outlastTheBackups();
    assertThat(bucket.chunks()).as("during the hold").hasSize(40);

    save(keeper, new Control.Hold(false));
    assertThat(bucket.chunks()).isEmpty();
  }

  @Test
  void soDoThoseOfARestoredPart() {
    sendScans(1);
    restoreAndGoOn();
    eraseAll();
    save(keeper, new Control.Hold(true));
    outlastTheBackups();
    assertThat(bucket.chunks()).as("during the hold").hasSize(1);
  }

  private void sendScans(int count) {
    OutgoingFile file = new OutgoingFile("scan.txt", "text/plain", new byte[100_000]);
    for (int sent = 0; sent < count; sent++) {
      Attachment scan =
          await(doctor, (it, done) -> it.conversation(ward).chunks().upload(file, done));
      post(doctor, Content.of("the scan").with(scan));
    }
  }

  private void eraseAll() {
    change(sister, new Control.Erase(summaryOn(sister, ward).head().index() + 1));
  }

  private void save(SimulatedDevice device, Control control) {
    assertThat(outcomeOf(device, control)).isInstanceOf(Outcome.Saved.class);
  }

  private void outlastTheBackups() {
    world.runFor(SimulatedBucket.KEEP.multipliedBy(2));
    enrol("porter").revoke(); // Only then does this authority sign the time.
    world.runFor(Duration.ofSeconds(30));
  }
}
