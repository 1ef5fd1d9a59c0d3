package org.chainmail.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.chainmail.client.Status;
import org.chainmail.client.content.Content;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.evidence.Audit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A device that has just started makes a file, and only the witness knows of the last message. */
class WithheldFromRecordsTest extends DisasterWard {
  @BeforeEach
  void withhold() {
    post(sister, Content.of("heparin 5000 units"));
    switchOff(nurse);
    relay.twin("twin").nodes().forEach(SimulatedNode::start);
    nurse.reroute(_ -> Network.addressOf("twin"));
    post(sister, Content.of("heparin 1000 units"));
    nurse.start();
    world.runFor(Duration.ofMillis(300));
  }

  @Test
  void aTranscriptSaysThatItIsIncomplete() {
    byte[] text = whole(nurse, it -> it.conversation(ward).history().transcript(Long::toString));

    assertThat(new String(text, UTF_8)).contains("5000 units", "INCOMPLETE");
  }

  @Test
  void afterAnExportTheWardIsKnownToBeBehind() {
    whole(nurse, it -> it.conversation(ward).history().export(false));

    assertThat(now(nurse, it -> it.conversation(ward).history().summary()).status().state())
        .isEqualTo(Status.State.BEHIND);
  }

  @Test
  void aFormerMembersNewDeviceSaysThatItLacksTheKey() {
    change(sister, new Control.Members(List.of(doctor.user()), List.of()));
    switchOff(doctor);

    assertThat(summaryOn(enrol("doctor"), ward).status().waitingFor()).contains(Status.Wait.KEY);
  }

  @Test
  void anExtractSaysThatItLacksEntries() throws IOException {
    byte[] file = whole(nurse, it -> it.conversation(ward).extract(0, Long.MAX_VALUE));

    Audit.Finding found =
        new Audit(site.authority().trust(), _ -> false)
            .check(new ByteArrayInputStream(file), (_, _, _) -> {});
    assertThat(((Audit.SoundExtract) found).extent().beyond().lacksEntries()).isTrue();
  }
}
