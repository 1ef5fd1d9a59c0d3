package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Patient;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.queue.Address;
import org.chainmail.device.queue.Deed;
import org.chainmail.device.queue.Request;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of a colleague's tags a waiting tag may replace. */
class StalledTagTest extends DisasterWard {
  private static final Patient BOB = new Patient("Bob", "H2");
  private static final Patient ZED = new Patient("Zed", "H3");

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 13, 29, 58, 600})
  void aDeviceThatWasCaughtUpReplacesNoLaterTag(int idleSeconds) {
    world.runFor(Duration.ofSeconds(idleSeconds));
    Runnable plugIn = doctor.machine().unplug();
    SendId stalled = tag(doctor, BOB);
    overtakeThen(plugIn);

    assertThat(patient()).as("the patient").contains(ZED);
    assertThat(outcomeOf(stalled)).isEqualTo(new Outcome.Refused(Refusal.CHANGED_SINCE));
  }

  @Test
  @KnownIssue(failsAt = "the patient")
  void aDeviceThatWasOfflineReplacesNoLaterTag() {
    suspend(doctor);
    tag(doctor, BOB);
    overtakeThen(() -> doctor.run(DeviceCore::resume));

    assertThat(patient()).as("the patient").contains(ZED);
  }

  @Test
  void aDeviceThatHasJustStartedReplacesTheTagThatItMissed() {
    doctor.machine().kill();
    tag(sister, ZED);
    settle();
    doctor.start();
    tag(doctor, BOB);
    settle();

    assertThat(patient()).contains(BOB);
  }

  @Test
  void aDevicesOwnTagsFollowEachOtherThroughAStall() {
    tag(sister, ZED);
    settle();
    Runnable plugIn = doctor.machine().unplug();
    SendId first = tag(doctor, new Patient("Ann", "H1"));
    SendId second = tag(doctor, BOB);
    world.runFor(Duration.ofSeconds(1));
    plugIn.run();
    settle();

    assertThat(outcomeOf(first)).isInstanceOf(Outcome.Saved.class);
    assertThat(outcomeOf(second)).isInstanceOf(Outcome.Saved.class);
    assertThat(patient()).contains(BOB);
  }

  private void overtakeThen(Runnable reconnect) {
    world.runFor(Duration.ofMillis(300));
    tag(sister, ZED);
    world.runFor(Duration.ofMillis(700));
    reconnect.run();
    world.runFor(Duration.ofSeconds(30));
  }

  private SendId tag(SimulatedDevice device, Patient patient) {
    SendId id = now(device, DeviceCore::newSendId);
    Request request =
        new Request(
            new Address.Part(ward),
            new Deed.Tag(Optional.of(patient)),
            SendOptions.DEFAULT.withId(id));
    device.run(core -> core.requests().submit(request, SendWatcher.NONE));
    return id;
  }

  private Outcome outcomeOf(SendId id) {
    return now(doctor, core -> core.outcome(id)).orElseThrow();
  }

  private Optional<Patient> patient() {
    return Patient.inTitle(summaryOn(nurse, ward).title());
  }
}
