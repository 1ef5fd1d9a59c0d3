package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.client.Message;
import org.chainmail.client.content.Content;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

class ErasedRemarkTest extends DisasterWard {
  @Test
  @KnownIssue(failsAt = "crossed on a device that came later")
  void anAcknowledgementCrossesNothingOnceItIsErased() {
    suspend(nurse);
    post(sister, Content.of("stop dose").asUrgent());
    suspend(sister);
    post(doctor, Content.acknowledging(held(doctor, "stop dose")));
    post(sister, Content.of("give dose"));
    wake(sister);
    Message given = held(doctor, "give dose");
    assertThat(given.crossed()).isFalse();
    change(sister, new Control.Erase(given.index()));
    world.runFor(Duration.ofMinutes(1));

    wake(nurse);

    assertThat(held(nurse, "give dose").crossed())
        .as("crossed on a device that came later")
        .isFalse();
  }
}
