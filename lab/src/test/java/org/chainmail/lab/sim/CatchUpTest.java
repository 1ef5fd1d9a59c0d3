package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.chainmail.client.Summary;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.protocol.Control;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A read that catches up gives all that was saved, whatever went wrong before it began. */
class CatchUpTest extends DisasterWard {
  @ParameterizedTest
  @EnumSource
  void afterALie(Lie lie) {
    lieToTheNurse(lie);
    send(doctor, "give 5 mg");
    send(doctor, "stop the dose");

    assertThatTheNurseCatchesUp();
  }

  @ParameterizedTest
  @EnumSource
  void afterALieThatHidAnErasure(Lie lie) {
    lieToTheNurse(lie);
    send(doctor, "give 5 mg");
    send(doctor, "stop the dose");
    change(doctor, new Control.Erase(summaryOn(doctor, ward).head().index()));

    assertThatTheNurseCatchesUp();
  }

  @ParameterizedTest
  @EnumSource
  void andSoDoesTheWholeDevice(Lie lie) {
    lieToTheNurse(lie);
    send(doctor, "give 5 mg");
    send(doctor, "stop the dose");
    Summary whole = summaryOn(doctor, ward);
    nurse.setLie(ServerRole.RELAY, List::of);

    Summary caughtUp =
        await(
            nurse, (it, then) -> it.catchUp(then.after(_ -> it.conversation(ward).summary(then))));

    assertThat(caughtUp.head()).isEqualTo(whole.head());
  }

  private void lieToTheNurse(Lie lie) {
    SplittableRandom random = new SplittableRandom(1);
    List<byte[]> sent = new ArrayList<>();
    nurse.setLie(
        ServerRole.RELAY,
        frame -> {
          sent.add(frame);
          return lie.inPlaceOf(frame, sent, random);
        });
  }

  private void assertThatTheNurseCatchesUp() {
    Summary whole = summaryOn(doctor, ward);
    nurse.setLie(ServerRole.RELAY, List::of);
    assertThat(summaryOn(nurse, ward).head()).isEqualTo(whole.head());
  }
}
