package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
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
import org.chainmail.device.queue.FileSource;
import org.chainmail.device.queue.Request;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of a colleague's tags a waiting tag may replace. */
class StalledTagTest extends DisasterWard {
  private static final Patient BOB = new Patient("Bob", "H2");
  private static final Patient ZED = new Patient("Zed", "H3");
  private static final Outcome REFUSED = new Outcome.Refused(Refusal.CHANGED_SINCE);

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 13, 29, 58, 600})
  void aDeviceThatWasCaughtUpReplacesNoLaterTag(int idleSeconds) {
    world.runFor(Duration.ofSeconds(idleSeconds));
    Runnable plugIn = doctor.machine().unplug();
    SendId stalled = tag(doctor, BOB);
    overtakeThen(plugIn);

    assertThat(patient()).as("the patient").contains(ZED);
    assertThat(outcomeOf(stalled)).isEqualTo(REFUSED);
  }

  @Test
  void aDeviceThatWasOfflineReplacesNoLaterTag() {
    suspend(doctor);
    SendId stalled = tag(doctor, BOB);
    overtakeThen(() -> doctor.run(DeviceCore::resume));

    assertThat(patient()).as("the patient").contains(ZED);
    assertThat(outcomeOf(stalled)).isEqualTo(REFUSED);
  }

  @Test
  void aDeviceThatWasOfflineUndoesNoLaterRemoval() {
    UserId porter = enrol("porter").user();
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(porter, false))));
    suspend(doctor);
    SendId stalled =
        give(doctor, new Deed.Members(List.of(), List.of(porter), Optional.of(true)), null);
    give(sister, new Deed.Members(List.of(porter), List.of(), Optional.empty()), null);
    world.runFor(Duration.ofSeconds(1));
    wake(doctor);

    assertThat(summaryOn(nurse, ward).members()).doesNotContainKey(porter);
    assertThat(outcomeOf(stalled)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommandReplacesNoTagThatIsMadeDuringItsLookUp(boolean isOnline) {
    if (!isOnline) {
      suspend(doctor);
    }
    SendId place = keepPlace();
    overtakeThen(() -> doctor.run(DeviceCore::resume));
    SendId late = give(doctor, new Deed.Tag(Optional.of(BOB)), place);
    settle();

    assertThat(patient()).contains(ZED);
    assertThat(outcomeOf(late)).isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aCommandAfterADayOffReplacesTheTagThatItMissed(int lookUpSeconds) {
    doctor.machine().kill();
    passDays(1);
    tag(sister, ZED);
    world.runFor(Duration.ofMillis(300));
    doctor.start();
    SendId place = keepPlace();
    world.runFor(Duration.ofSeconds(lookUpSeconds));
    give(doctor, new Deed.Tag(Optional.of(BOB)), place);
    settle();

    assertThat(patient()).contains(BOB);
  }

  @Test
  void aTagThatWaitsBehindAnotherRequestReplacesTheOneThatItsDeviceMissed() {
    doctor.machine().kill();
    tag(sister, ZED);
    settle();
    doctor.start();
    SendId ahead = keepPlace();
    tag(doctor, BOB);
    settle();
    assertThat(patient()).contains(ZED);

    doctor.run(core -> core.requests().release(ahead));
    settle();

    assertThat(patient()).contains(BOB);
  }

  @Test
  void nodesThatHaveRestartedSinceVouchForNoTag() {
    suspend(doctor);
    SendId place = keepPlace();
    tag(sister, ZED);
    restartTheRelay();
    wake(doctor);
    SendId late = give(doctor, new Deed.Tag(Optional.of(BOB)), place);
    settle();

    assertThat(patient()).contains(ZED);
    assertThat(outcomeOf(late)).isEqualTo(REFUSED);
  }

  @Test
  void nodesThatRestartedEarlierVouchForATagFromBeforeThat() {
    doctor.machine().kill();
    tag(sister, ZED);
    restartTheRelay();
    doctor.start();
    tag(doctor, BOB);
    settle();

    assertThat(patient()).contains(BOB);
  }

  @Test
  void aChangeOfMembersWhileItWaitsDoesNotMakeAnEarlierTagLater() {
    UserId porter = enrol("porter").user();
    suspend(doctor);
    tag(sister, ZED);
    settle();
    tag(doctor, BOB);
    give(sister, new Deed.Members(List.of(), List.of(porter), Optional.empty()), null);
    world.runFor(Duration.ofSeconds(1));
    wake(doctor);

    assertThat(patient()).contains(BOB);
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
    return give(device, new Deed.Tag(Optional.of(patient)), null);
  }

  private SendId give(SimulatedDevice device, Deed deed, @Nullable SendId place) {
    SendId id = now(device, DeviceCore::newSendId);
    Request request = new Request(new Address.Part(ward), deed, SendOptions.DEFAULT.withId(id));
    device.run(
        core ->
            core.requests()
                .submit(request, Optional.ofNullable(place), FileSource.NONE, SendWatcher.NONE));
    return id;
  }

  private SendId keepPlace() {
    SendId place = SendId.random(world.dice());
    doctor.run(core -> core.requests().keepPlaceForChange(place, ward.toString()));
    return place;
  }

  private void restartTheRelay() {
    settle();
    relay.nodes().forEach(node -> node.machine().kill());
    relay.nodes().forEach(SimulatedNode::start);
    settle();
  }

  private Outcome outcomeOf(SendId id) {
    return now(doctor, core -> core.outcome(id)).orElseThrow();
  }

  private Optional<Patient> patient() {
    return Patient.inTitle(summaryOn(nurse, ward).title());
  }
}
