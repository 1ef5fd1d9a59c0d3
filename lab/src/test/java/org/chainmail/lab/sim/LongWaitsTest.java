package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.device.chain.Gap;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;

/** What becomes of a device, and of its sends, while it is away. */
class LongWaitsTest extends DisasterWard {
  @Test
  void aBacklogThatEndsInAnErasureIsFetchedOnce() {
    assertThatItIsFetchedOnce(Gap.PAGE_ENTRIES + 10, "note ");
  }

  @Test
  void andSoIsOneOfOver4MiB() {
    assertThatItIsFetchedOnce(400, "x".repeat(30_000));
  }

  private void assertThatItIsFetchedOnce(int backlog, String text) {
    suspend(sister, nurse);
    for (int i = 0; i < backlog; i++) {
      beginSending(doctor, text + i);
    }
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomeOf(doctor, new Control.Erase(3))).isInstanceOf(Outcome.Saved.class);
    List<Object> fetched = new ArrayList<>();
    nurse.setLie(
        ServerRole.RELAY,
        frame -> {
          fetched.addAll(Lie.parse(frame).getDelivery().getEntriesList());
          return List.of(frame);
        });

    wake(nurse);

    assertThat(summaryOn(nurse, ward).head().index()).isGreaterThan(backlog);
    assertThat(fetched.size()).as("the entries that she fetches").isLessThan(backlog * 3 / 2);
  }

  @Test
  void aMessageKeepsItsDateIfTheClockIsSetWhileItsDeviceIsOff() {
    long hour = Duration.ofHours(1).toMillis();
    doctor.machine().shiftClock(-hour);
    enrol("porter").revoke(); // Only then does this authority sign a new head.
    settle();
    assertThat(ask(doctor, it -> it.time()).errorMillis()).isCloseTo(-hour, within(60_000L));
    suspend(doctor);
    long written = world.millis();
    SendOptions patient = SendOptions.DEFAULT.withExpiry(Duration.ofDays(1));
    doctor.run(it -> it.conversation(ward).send(Payload.ofText("gave 5 mg"), patient, noted()));
    settle();

    doctor.machine().kill();
    doctor.machine().shiftClock(hour);
    doctor.start();
    settle();

    assertThat(messagesOn(nurse).getLast().writtenAtMillis())
        .as("the date of what waited")
        .isCloseTo(written, within(60_000L));
  }
}
