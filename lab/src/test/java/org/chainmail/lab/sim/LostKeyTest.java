package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** A restore takes the wraps of a key, and the one device that holds it is revoked. */
class LostKeyTest extends DisasterWard {
  @Test
  @KnownIssue(failsAt = "what a member reads")
  void aMessageOutlastsItsKeysOnlyHolder() {
    List<Long> backup = relay.backUp();
    suspend(sister, nurse);
    change(doctor, new Control.Members(List.of(nurse.user()), List.of()));
    send(doctor, "stop dose");
    switchOff(doctor);
    enrol("sister"); // It gets the entries to hand back, but nobody is there to give it the key.
    settle();
    doctor.revoke();

    restore(backup);
    wake(sister);

    assertThat(messagesOn(sister)).hasSize(1);
    assertThat(wordsOn(sister)).as("what a member reads").containsExactly("stop dose");
  }
}
