package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.client.Status;
import org.chainmail.frames.identity.ServerRole;
import org.junit.jupiter.api.Test;

/** Nobody renews the list of revocations, and the nurse's laptop sleeps for two hours. */
class OldListTest extends SimulatedWard {
  OldListTest() {
    super(1);
  }

  @Test
  void itIsShownAsOldThoughTheConnectionBroughtNoNews() {
    site.authority().machine().kill();
    site.witnesses().forEach(witness -> witness.machine().kill());
    settle();
    nurse.cutFrom(ServerRole.RELAY);
    settle();
    assertThat(status().staleRevocationsAsOfMillis()).isEmpty();

    nurse.machine().shiftClock(Duration.ofHours(2).toMillis());

    assertThat(status().staleRevocationsAsOfMillis()).isPresent();
  }

  private Status status() {
    return ask(nurse, it -> it.conversation(ward).summary().orElseThrow().status());
  }
}
