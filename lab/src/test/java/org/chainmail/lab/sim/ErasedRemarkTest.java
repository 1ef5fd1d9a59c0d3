package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.client.Message;
import org.chainmail.client.content.Caveats;
import org.chainmail.client.content.Content;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

class ErasedRemarkTest extends DisasterWard {
  @Test
  void aReaderIsToldThatWhatWasCrossedMayHaveBeenAnAcknowledgement() {
    Message later = afterAnErasedAcknowledgement();

    assertThat(Caveats.of(later, from(later, nurse), Long::toString))
        .anyMatch(it -> it.startsWith("crossed"))
        .anyMatch(it -> it.contains("may have been only an acknowledgement"));
  }

  @Test
  @KnownIssue(failsAt = "crossed on a device that came later")
  void anAcknowledgementCrossesNothingOnceItIsErased() {
    assertThat(afterAnErasedAcknowledgement().crossed())
        .as("crossed on a device that came later")
        .isFalse();
  }

  private Message afterAnErasedAcknowledgement() {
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
    return held(nurse, "give dose");
  }

  @Test
  void notIfItAlsoCrossedAnOrderThatIsKept() {
    suspend(nurse, sister);
    post(doctor, Content.of("checking"));
    post(doctor, Content.of("stop dose"));
    post(sister, Content.of("give dose"));
    wake(sister);

    change(sister, new Control.Erase(held(doctor, "stop dose").index()));
    wake(nurse);

    Message later = held(nurse, "give dose");
    assertThat(Caveats.of(later, from(later, nurse), Long::toString))
        .singleElement()
        .matches(it -> it.startsWith("crossed"));
  }
}
