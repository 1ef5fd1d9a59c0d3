package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whether an entry came before a revocation does not depend on who was online. */
class RevocationDatingTest extends SimulatedWard {
  RevocationDatingTest() {
    super(1);
  }

  @Test
  void aMessageThatNobodySawStandsThoughItsPhoneNeverReachedTheWitnessAgain() {
    switchOff(doctor, nurse);
    writeAndDie(sister, "stop the heparin");
    revoke(sister);

    restart(doctor);

    assertStand(doctor, 1);
  }

  @Test
  void itStandsIfTheWitnessWasDownAtTheRevocation() {
    switchOff(doctor, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    writeAndDie(sister, "stop the heparin");
    revoke(sister);
    site.witnesses().forEach(SimulatedWitness::start);
    settle();

    restart(doctor);

    assertStand(doctor, 1);
  }

  @Test
  void itStandsIfTheRelayWasDownAtTheRevocation() {
    switchOff(doctor, nurse);
    writeAndDie(sister, "stop the heparin");
    site.relay().nodes().forEach(node -> node.machine().kill());
    revoke(sister);
    site.relay().nodes().forEach(SimulatedNode::start);
    settle();

    restart(doctor);

    assertStand(doctor, 1);
  }

  @Test
  @KnownIssue(failsAt = "an honest message")
  void itStandsIfBothWereDown() {
    switchOff(doctor, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    writeAndDie(sister, "stop the heparin");
    site.relay().nodes().forEach(node -> node.machine().kill());
    site.witnesses().forEach(SimulatedWitness::start);
    revoke(sister);
    settle();
    site.relay().nodes().forEach(SimulatedNode::start);
    settle();

    restart(doctor);

    assertThat(messagesOn(doctor))
        .singleElement()
        .as("an honest message")
        .matches(it -> !it.disowned());
  }

  @Test
  void aLossOfPowerDoesNotHaveARevocationDatedAgain() {
    // The witness syncs for this, so that what it knew of the list outlasts the loss.
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    switchOff(doctor, nurse);
    var chain = sister.view(ward).orElseThrow().chain();
    UserId outsider = enrol("outsider").user();
    switchOff(sister);
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    revoke(sister);
    site.witnesses().forEach(witness -> witness.machine().cutPower());
    var _ = modified(sister).post(chain, List.of(seating(outsider)));
    settle();
    undoings.forEach(Runnable::run);
    settle();
    site.witnesses().forEach(SimulatedWitness::start);
    world.runFor(Duration.ofMinutes(1));

    restart(doctor);

    assertThat(doctor.view(ward).orElseThrow().roster().cutoffs().unconfirmed())
        .containsExactly(outsider);
  }

  @Test
  void aNodeThatHasNotHeardOfTheRevocationVouchesForNothing() {
    switchOff(doctor, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    revoke(sister);
    writeAndDie(sister, "give 50 mg");
    site.witnesses().forEach(SimulatedWitness::start);
    settle();
    undoings.forEach(Runnable::run);
    settle();

    restart(doctor);

    assertThat(messagesOn(doctor)).singleElement().matches(Message::disowned);
  }

  @Test
  void aDoubtFromWhileTheWitnessWasDownIsWithdrawn() {
    switchOff(doctor, nurse);
    writeAndDie(sister, "stop the heparin");
    revoke(sister);
    site.witnesses().forEach(witness -> witness.machine().kill());
    restart(doctor);
    assertThat(messagesOn(doctor)).singleElement().matches(Message::disowned);

    site.witnesses().forEach(SimulatedWitness::start);
    world.runFor(Duration.ofMinutes(1));
    site.witnesses().forEach(witness -> witness.machine().kill());
    restart(nurse);

    assertStand(doctor, 1);
    assertStand(nurse, 1);
  }

  @Test
  void moreRevocationsThanOneQuestionHoldsStopNoChatWhileTheWitnessIsDown() {
    switchOff(doctor);
    List<SimulatedDevice> phones = new ArrayList<>();
    for (int i = 0; i <= PostLimits.REVOKED_DEVICES; i++) {
      phones.add(enrol("nurse"));
      settle();
      writeAndDie(phones.getLast(), "from another phone");
    }
    phones.forEach(SimulatedDevice::revoke);
    settle();
    site.witnesses().forEach(witness -> witness.machine().kill());
    restart(doctor);
    outcomes.clear();

    send(doctor, "give dose");

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void theHistoryStandsWhenEveryPhoneHasBeenReplaced() {
    send(sister, "give 5 mg");
    send(doctor, "given");
    switchOff(sister, doctor, nurse);
    revoke(sister);
    revoke(doctor);
    SimulatedDevice next = enrol("sister");
    settle();
    send(next, "new phone");

    assertStand(next, 3);
  }

  @Test
  void anHeirCanAddPeopleAfterARemovalThatNobodySaw() {
    switchOff(nurse);
    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    switchOff(doctor);
    change(sister, new Control.Members(List.of(doctor.user()), List.of()));
    switchOff(sister);
    revoke(sister);
    site.authority().recordDeparture(sister.user());
    SimulatedDevice porter = enrol("porter");
    restart(nurse);
    send(nurse, "welcome");

    change(nurse, seating(porter.user()));

    assertThat(messagesOn(porter)).singleElement().matches(it -> it.content().isPresent());
  }

  @Test
  void aNewDeviceDoubtsAnAdditionThatCameLate() {
    UserId outsider = enrol("outsider").user();

    SimulatedDevice fresh = letAThiefSeat(outsider);

    assertThat(fresh.view(ward).orElseThrow().roster().cutoffs().unconfirmed())
        .containsExactly(outsider);
  }

  @Test
  void aNewDeviceDoubtsItThoughTheWitnessHadNoDiskAtTheRevocation() {
    UserId outsider = enrol("outsider").user();
    site.witnesses().forEach(witness -> witness.machine().kill());
    SimulatedDevice fresh = letAThiefSeat(outsider);

    forgetUnfinishedDatings();
    world.runFor(Duration.ofMinutes(1));

    var view = fresh.view(ward).orElseThrow();
    assertThat(
            Sets.union(
                view.roster().cutoffs().unconfirmed(), view.roster().presumedSeats(view.chain())))
        .as("who gets no key")
        .containsExactly(outsider);
  }

  @Test
  void norDoesItHelpTheThiefToLeaveAndHaveHisAccompliceWrite() {
    SimulatedDevice outsider = enrol("outsider");
    SimulatedDevice fresh = letAThiefSeatAndLeaveUndated(outsider);

    send(fresh, "the patient's name is");
    restart(outsider);

    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(messagesOn(outsider)).noneMatch(it -> it.content().isPresent());
  }

  @Test
  void norDoesSomeoneWhomTheFirstHasAddedSince() {
    SimulatedDevice outsider = enrol("outsider");
    SimulatedDevice porter = enrol("porter");
    change(letAThiefSeatAndLeaveUndated(outsider), seating(porter.user()));

    assertWithholdsKeys(porter, outsider.user());
  }

  @Test
  @KnownIssue(failsAt = "who gets no key")
  void norDoesSomeoneWhomTheThiefAddedToo() {
    UserId outsider = enrol("outsider").user();
    SimulatedDevice porter = enrol("porter");
    switchOff(porter);
    site.witnesses().forEach(witness -> witness.machine().kill());
    List<Control.Seat> both =
        List.of(new Control.Seat(outsider, false), new Control.Seat(porter.user(), false));
    var _ = letAThiefSeat(new Control.Members(List.of(), both), _ -> {});
    forgetUnfinishedDatings();
    restart(porter);

    assertWithholdsKeys(porter, outsider);
  }

  @Test
  void anAdminEndsTheDoubtBySeatingThatPersonAgain() {
    SimulatedDevice porter = enrol("porter");
    SimulatedDevice fresh = letAThiefSeatAndLeaveUndated(porter);
    send(fresh, "give dose");
    restart(porter);

    change(fresh, seating(porter.user()));
    world.runFor(Duration.ofMinutes(1));

    assertThat(messagesOn(porter)).singleElement().matches(it -> it.content().isPresent());
  }

  @Test
  void aSecondNewDeviceDoesNotTakeTheFirstForAWitness() {
    SimulatedDevice outsider = enrol("outsider");
    send(letAThiefSeatAndLeaveUndated(outsider), "who is that?");
    SimulatedDevice second = enrol("nurse");
    settle();
    send(second, "the patient's name is");

    assertWithholdsKeys(second, outsider.user());
  }

  private void assertWithholdsKeys(SimulatedDevice device, UserId from) {
    world.runFor(Duration.ofMinutes(1));
    var view = device.view(ward).orElseThrow();
    assertThat(
            Sets.union(
                view.roster().cutoffs().unconfirmed(), view.roster().presumedSeats(view.chain())))
        .as("who gets no key")
        .contains(from);
  }

  private SimulatedDevice letAThiefSeatAndLeaveUndated(SimulatedDevice outsider) {
    switchOff(outsider);
    site.witnesses().forEach(witness -> witness.machine().kill());
    SimulatedDevice fresh =
        letAThiefSeat(
            new Control.Members(
                List.of(sister.user()), List.of(new Control.Seat(outsider.user(), true))),
            chain ->
                modified(outsider).post(chain, List.of(new Control.Members(List.of(), List.of()))));
    forgetUnfinishedDatings();
    world.runFor(Duration.ofMinutes(1));
    return fresh;
  }

  enum Disks {
    KEPT,
    LOST_AFTERWARDS,
    LOST_AT_THE_REVOCATION
  }

  /** No ward that she has left is dated. */
  @ParameterizedTest
  @EnumSource
  void whoeverAFormerAdminAddedGetsANewDevicesKey(Disks disks) {
    SimulatedDevice porter = enrol("porter");
    change(sister, seating(porter.user()));
    change(sister, new Control.Members(List.of(sister.user()), List.of()));
    switchOff(sister);
    if (disks == Disks.LOST_AT_THE_REVOCATION) {
      site.witnesses().forEach(witness -> witness.machine().kill());
    }
    revoke(sister);
    world.runFor(Duration.ofMinutes(1));
    if (disks != Disks.KEPT) {
      forgetUnfinishedDatings();
    }
    SimulatedDevice fresh = enrol("doctor");
    world.runFor(Duration.ofMinutes(1));
    if (disks == Disks.LOST_AT_THE_REVOCATION) {
      send(nurse, "welcome");
      world.runFor(Duration.ofMinutes(1));
    }
    switchOff(doctor, nurse);

    send(fresh, "give dose");

    assertThat(messagesOn(porter).getLast().text()).contains("give dose");
  }

  @Test
  void whoeverTheThiefSeatedCannotVouchForThatByWriting() {
    SimulatedDevice outsider = enrol("outsider");
    switchOff(outsider);

    SimulatedDevice fresh =
        letAThiefSeat(
            new Control.Members(List.of(), List.of(new Control.Seat(outsider.user(), true))),
            chain -> {
              ModifiedDevice accomplice = modified(outsider);
              accomplice.post(chain, List.of(new Control.Members(List.of(), List.of())));
            });

    assertThat(fresh.view(ward).orElseThrow().roster().cutoffs().unconfirmed())
        .containsExactly(outsider.user());
  }

  @Test
  void aNewDeviceGivesNoKeyUntilTheWitnessHasDatedARevokedDevicesAddition() {
    SimulatedDevice porter = enrol("porter");
    switchOff(doctor, nurse, porter);
    change(sister, seating(porter.user()));
    switchOff(sister);
    revoke(sister);
    site.witnesses().forEach(witness -> witness.machine().kill());
    SimulatedDevice fresh = enrol("doctor");
    settle();
    outcomes.clear();

    send(fresh, "the patient's name is");
    restart(porter);
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(messagesOn(porter)).noneMatch(it -> it.content().isPresent());

    site.witnesses().forEach(SimulatedWitness::start);
    world.runFor(Duration.ofMinutes(2));
    assertThat(messagesOn(porter)).singleElement().matches(it -> it.content().isPresent());
  }

  @Test
  void aNewDeviceNeedsNoWitnessOnceAnEarlierMemberHasVouchedForTheAddition() {
    SimulatedDevice porter = enrol("porter");
    change(sister, seating(porter.user()));
    switchOff(sister);
    revoke(sister);
    send(nurse, "welcome");
    site.witnesses().forEach(witness -> witness.machine().kill());
    SimulatedDevice fresh = enrol("doctor");
    settle();
    outcomes.clear();

    send(fresh, "give dose");

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    var view = fresh.view(ward).orElseThrow();
    assertThat(view.roster().presumedSeats(view.chain())).isEmpty();
  }

  @Test
  void anUnconfirmedMemberAsksForNoKeyUntilAnAdminConfirmsThem() {
    send(sister, "the history");
    SimulatedDevice outsider = enrol("outsider");
    var _ = letAThiefSeat(outsider.user());
    restart(doctor);
    int asked = outsider.requests();

    world.runFor(Duration.ofMinutes(5));
    assertThat(outsider.requests()).isEqualTo(asked);

    change(doctor, seating(outsider.user()));
    assertThat(messagesOn(outsider)).singleElement().matches(it -> it.content().isPresent());
  }

  /** Gives a device that is new to the ward, and is the first of a member's to see that. */
  private SimulatedDevice letAThiefSeat(UserId outsider) {
    return letAThiefSeat(seating(outsider), _ -> {});
  }

  private SimulatedDevice letAThiefSeat(Control seating, Consumer<ChainState> then) {
    switchOff(doctor, nurse);
    settle();
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    var chain = sister.view(ward).orElseThrow().chain();
    switchOff(sister);
    SimulatedDevice fresh = enrol("doctor");
    switchOff(fresh);
    revoke(sister);
    ChainState seated = modified(sister).post(chain, List.of(seating));
    settle();
    then.accept(seated);
    settle();
    undoings.forEach(Runnable::run);
    settle();

    restart(fresh);
    return fresh;
  }

  private ModifiedDevice modified(SimulatedDevice device) {
    ModifiedDevice modified =
        new ModifiedDevice(site, device.signer(), site.relay().addresses().getFirst());
    settle();
    return modified;
  }

  private static Control seating(UserId user) {
    return new Control.Members(List.of(), List.of(new Control.Seat(user, false)));
  }

  private void writeAndDie(SimulatedDevice device, String text) {
    outcomes.clear();
    beginSending(device, text);
    world.runUntil(() -> !outcomes.isEmpty(), Duration.ofMinutes(1));
    switchOff(device);
  }

  private void revoke(SimulatedDevice device) {
    device.revoke();
    settle();
  }

  private void restart(SimulatedDevice device) {
    device.start();
    settle();
  }

  private void assertStand(SimulatedDevice device, int messages) {
    assertThat(messagesOn(device)).hasSize(messages).noneMatch(Message::disowned);
  }
}
