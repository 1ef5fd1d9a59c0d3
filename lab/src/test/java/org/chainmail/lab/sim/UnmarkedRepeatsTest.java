package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import org.chainmail.client.store.View;
import org.chainmail.protocol.Level;
import org.junit.jupiter.api.AfterEach;

/** At level 1 a repeat looks like a new decision, and must still not outlive a loss of rights. */
class UnmarkedRepeatsTest extends SupersededRepeats {
  UnmarkedRepeatsTest() {
    super(Level.ONE);
  }

  @AfterEach
  void nothingOfALaterLevelWasWritten() {
    View next = nurse.view(newestOn(nurse)).orElseThrow();
    assertThat(next.origin().predecessor().orElseThrow().bySeniority()).isFalse();
    assertThat(next.roster().steps()).allMatch(step -> step.control().level().equals(Level.ONE));
  }
}
