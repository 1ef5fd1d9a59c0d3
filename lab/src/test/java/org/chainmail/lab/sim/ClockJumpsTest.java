package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Caution;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;

/** A running device's clock is set an hour fast, while the authority is up. */
class ClockJumpsTest extends DisasterWard {
  private static final long HOUR = Duration.ofHours(1).toMillis();

  @Test
  void theNextMessageIsDatedByTheAuthority() {
    site.openDesk();
    doctor.machine().shiftClock(HOUR);

    assertDatedRightly("heparin given", "its date");
  }

  @Test
  void soIsItIfThatHasHappenedBefore() {
    site.openDesk();
    doctor.machine().shiftClock(HOUR);
    assertDatedRightly("heparin given", "the first date");
    doctor.machine().shiftClock(-HOUR);
    assertDatedRightly("obs done", "the date once the clock is right");
    doctor.machine().shiftClock(HOUR);

    assertDatedRightly("heparin stopped", "the date after the second jump");
  }

  @Test
  void withNoAuthorityToAskAReaderWhoComesLaterIsToldThatTheDateIsUnchecked() {
    nurse.run(DeviceCore::suspend);
    doctor.machine().shiftClock(HOUR);
    post(doctor, Content.of("heparin given"));
    world.runFor(Duration.ofMinutes(65));
    site.openDesk();
    doctor.machine().shiftClock(HOUR);
    post(doctor, Content.of("heparin stopped"));
    world.runFor(Duration.ofMinutes(5));

    nurse.run(DeviceCore::resume);
    settle();

    assertThat(cautionsOn("heparin given")).containsExactly(Caution.Plain.DATE_UNCHECKED);
    assertThat(cautionsOn("heparin stopped")).isEmpty();
  }

  @Test
  @KnownIssue(failsAt = "the date with no authority")
  void aFastClockMisdatesNothingWhileTheAuthorityIsAway() {
    doctor.machine().shiftClock(HOUR);

    assertDatedRightly("heparin given", "the date with no authority");
  }

  @Test
  void aSendGainsNoTimeFromAClockThatIsSetBackWhileItsMachineIsOff() {
    assertExpiredAfterBeingOffFor(Duration.ofMinutes(10));
  }

  @Test
  @KnownIssue(failsAt = "the send after the restart")
  void norIfItIsSetBackByJustTheTimeThatItWasOff() {
    assertExpiredAfterBeingOffFor(Duration.ofMillis(HOUR));
  }

  @Test
  @KnownIssue(failsAt = "the send that is seconds old")
  void aSendLosesNoTimeFromAClockThatIsSetBackWhileItsMachineIsOff() {
    assertThat(outcomeAfterBeingOffFor(Duration.ofSeconds(5)))
        .as("the send that is seconds old")
        .isInstanceOf(Outcome.Saved.class);
  }

  private void assertExpiredAfterBeingOffFor(Duration off) {
    assertThat(outcomeAfterBeingOffFor(off))
        .as("the send after the restart")
        .isEqualTo(new Outcome.Refused(Refusal.EXPIRED));
  }

  private Outcome outcomeAfterBeingOffFor(Duration off) {
    suspend(doctor);
    doctor.machine().shiftClock(HOUR);
    SendId order =
        ask(
            doctor,
            it ->
                it.conversation(ward)
                    .send(Payload.ofText("give dose"), SendOptions.DEFAULT, SendWatcher.NONE));
    switchOff(doctor);
    doctor.machine().shiftClock(-HOUR);
    world.runFor(off);

    doctor.start();
    settle();

    return ask(doctor, it -> it.outcome(order).orElseThrow());
  }

  private List<Caution> cautionsOn(String text) {
    Message message = held(nurse, text);
    return Caution.allOf(message, from(message, nurse));
  }

  private void assertDatedRightly(String text, String what) {
    long written = site.authority().machine().wallMillis();
    post(doctor, Content.of(text));
    assertThat(held(nurse, text).writtenAtMillis()).as(what).isCloseTo(written, within(120_000L));
  }

  /** Or every device would dial it at once, whenever the witnesses fell two minutes behind. */
  @Test
  void aClockThatAHeadBoreOutIsNotCheckedAgainJustBecauseThatHeadGrowsOld() {
    site.openDesk();
    site.witnesses().forEach(witness -> witness.machine().cutWayTo(nurse.machine()));
    var _ = nurse.machine().cutWayTo(site.authority().machine());
    world.runFor(Duration.ofMinutes(3));

    beginSending(nurse, "Stop heparin");
    world.runFor(Duration.ofSeconds(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }
}
