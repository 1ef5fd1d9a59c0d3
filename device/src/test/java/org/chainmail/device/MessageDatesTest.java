package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import org.chainmail.client.SendOptions;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message is dated when it was written, by the authority's clock. */
class MessageDatesTest {
  private static final SendOptions PATIENT = SendOptions.DEFAULT.withExpiry(Duration.ofDays(1));

  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");
  private final TestDevice nurse = ward.enrol("nurse");
  private final ConversationId id = ward.found(doctor, nurse);

  @ParameterizedTest
  @ValueSource(ints = {30, -30})
  void theFirstMessageOfADeviceWithAWrongClockWaitsForTheTime(int minutesAhead) {
    ward.authorityAnswers = true;
    doctor.clockAhead = Duration.ofMinutes(minutesAhead);
    doctor.open();

    long written = write("give dose");
    ward.pass(Duration.ofSeconds(1));

    assertDated("give dose", written);
  }

  @Test
  void aSilentAuthorityHoldsUpOnlyTheFirstAndOnlyBriefly() {
    doctor.clockAhead = Duration.ofMinutes(30);
    doctor.open();

    write("give dose");
    ward.pass(Duration.ofSeconds(3));
    assertThat(nurse.texts).containsExactly("give dose");

    ward.pass(Duration.ofMinutes(1));
    write("stop dose");
    ward.settle();
    assertThat(nurse.texts).containsExactly("give dose", "stop dose");
  }

  @ParameterizedTest
  @CsvSource({"-50, 0", "50, 0", "0, 50", "0, -50"})
  void aMessageKeepsItsDateIfTheClockIsSetWhileItWaits(int minutesBefore, int minutesAfter) {
    ward.authorityAnswers = true;
    setClockAndCheckIt(minutesBefore);
    doctor.cutOff();
    long written = write("gave 5 mg just now");

    doctor.clockAhead = Duration.ofMinutes(minutesAfter);
    ward.pass(Duration.ofMinutes(1));
    doctor.reachable = true;
    ward.pass(Duration.ofMinutes(1));

    assertDated("gave 5 mg just now", written);
  }

  @Test
  void aMessageThatWaitedIsCorrectedByWhatTheDeviceLearntSince() {
    ward.authorityAnswers = true;
    doctor.reachable = false;
    doctor.clockAhead = Duration.ofMinutes(30);
    doctor.open();
    long written = write("gave 5 mg just now");

    ward.pass(Duration.ofMinutes(5));
    doctor.reachable = true;
    ward.pass(Duration.ofMinutes(1));

    assertDated("gave 5 mg just now", written);
  }

  @ParameterizedTest
  @CsvSource({"-50, 0", "50, 0", "0, 50", "0, -50"})
  void messagesFromBeforeAndAfterTheClockWasSetWhileOffKeepTheirDates(
      int minutesBefore, int minutesAfter) {
    ward.authorityAnswers = true;
    setClockAndCheckIt(minutesBefore);
    doctor.cutOff();
    long first = write("gave 5 mg");

    doctor.clockAhead = Duration.ofMinutes(minutesAfter);
    doctor.open();
    ward.pass(Duration.ofMinutes(1));
    long second = write("gave 2 mg");
    doctor.open();
    doctor.reachable = true;
    ward.pass(Duration.ofMinutes(1));

    assertDated("gave 5 mg", first);
    assertDated("gave 2 mg", second);
  }

  private void setClockAndCheckIt(int minutesAhead) {
    doctor.clockAhead = Duration.ofMinutes(minutesAhead);
    doctor.open();
    ward.pass(Duration.ofSeconds(10));
    ward.pushHead(ward.authorityMillis());
  }

  private long write(String text) {
    doctor.send(id, text, PATIENT);
    return ward.authorityMillis();
  }

  private void assertDated(String text, long millis) {
    assertThat(nurse.dates.get(text)).isCloseTo(millis, within(1000L));
  }
}
