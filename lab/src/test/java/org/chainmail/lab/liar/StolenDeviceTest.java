package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.people.Person;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Lookup;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Alice's phone, which founded the ward, is revoked. The relay goes on taking what it signs. */
class StolenDeviceTest extends Story {
  private Forger thief;
  private Forger mallory;
  private EpochKey stolenKey;

  @BeforeEach
  void steal() throws IOException {
    thief = new Forger(hospital.credentialsOf(alice));
    mallory = new Forger(hospital.enrol("mallory", "mallory"));
    stolenKey = get(in(alice).keys()).getFirst();
  }

  @Test
  void anOrderAfterTheRevocationIsDisownedOnEveryDeviceAndOneBeforeItStands() throws IOException {
    revokeAndTell(bob);
    relay.extend(ward, trunk -> thief.say(trunk, stolenKey, "give dose"));
    awaitTexts(bob, "give dose");
    assertThat(disowned(bob)).containsExactly("give dose");

    say(bob, "that was not Alice");
    Device tablet = hospital.device("alice");
    awaitTexts(tablet, "that was not Alice");
    assertThat(disowned(tablet)).containsExactly("give dose");
    assertNoAlarm(bob, tablet);
  }

  @Test
  void whoeverItSeatsGetsNoKeyUntilAnAdminConfirmsThem() throws IOException {
    revokeAndTell(bob);
    relay.extend(ward, trunk -> thief.post(trunk, Forger.seating(mallory.user(), true)));
    awaitUnconfirmed(bob, mallory.user());
    Hash epoch = epochOf(say(bob, "after the theft").index());
    Device tablet = hospital.device("alice");
    awaitTexts(tablet, "after the theft");
    awaitUnconfirmed(tablet, mallory.user());
    assertNoKeyForMallory(epoch, bob, tablet);

    saved(in(tablet).add(mallory.user()));

    awaitUnconfirmed(bob);
    eventually().until(() -> mallory.keyOf(relay, ward, epoch).isPresent());
  }

  @Test
  void removingAndReadmittingEveryoneDoesNotSilenceTheirDoubt() throws IOException {
    revokeAndTell(bob);
    Branch branch =
        thief.post(relay.trunk(ward), new Control.Members(List.of(bob.user()), List.of()));
    branch = thief.post(branch, Forger.seating(mallory.user(), false));
    relay.show(thief.post(branch, Forger.seating(bob.user(), false)));
    eventually().until(this::hasBobRecordedIt);

    assertThat(summary(bob).unconfirmed()).contains(mallory.user());
  }

  private boolean hasBobRecordedIt() {
    return relay.trunk(ward).state().access().revoked().contains(thief.device().id())
        && summary(bob).head().equals(relay.trunk(ward).state().head());
  }

  @Test
  void anIntrudersTitleDoesNotComeToStandWhenSheGoes() throws IOException {
    revokeAndTell(bob);
    Branch branch = thief.post(relay.trunk(ward), Forger.seating(mallory.user(), true));
    long closings = branch.state().access().closings();
    branch = mallory.post(branch, Sealing.sealTitle(stolenKey, closings, "Ward 8", Entropy.SOURCE));
    Branch left = mallory.post(branch, new Control.Members(List.of(mallory.user()), List.of()));

    relay.show(left);

    eventually().until(() -> summary(bob).head().index() >= left.head());
    assertThat(summary(bob).title()).isEqualTo("Ward 7");
  }

  @Test
  void aMemberWhoWasAwayDoubtsTheSeatToo() throws IOException {
    bob.suspend();
    revokeAndTell();
    Branch seated = thief.post(relay.trunk(ward), Forger.seating(mallory.user(), false));
    relay.show(thief.post(seated, new Control.Members(List.of(alice.user()), List.of())));

    resumeAndTell(bob);

    awaitUnconfirmed(bob, mallory.user());
    assertNoKeyForMallory(epochOf(say(bob, "after the theft").index()), bob);
  }

  @Test
  void theIntruderCannotVouchForHerselfOrSupplyTheKey() throws IOException {
    Revocation revocation = revokeAndTell(bob);
    Branch branch = thief.post(relay.trunk(ward), Forger.seating(mallory.user(), true));
    long seq = branch.state().lastSeq(thief.device().id());
    branch =
        mallory.post(
            branch, new Control.Revoke(revocation, Optional.of(new Control.Cutoff(seq, seq, 0))));
    UserId friend = hospital.enrol("trudy", "trudy").signer().certificate().subject();
    branch = mallory.post(branch, Forger.seating(friend, false));
    relay.show(branch);
    awaitUnconfirmed(bob, mallory.user(), friend);
    eventually().until(() -> relay.trunk(ward).state().lastSeq(bob.certificate().id()) > 0);

    EpochKey hers = EpochKey.generate(Entropy.SOURCE);
    relay.store(ward, Forger.wrap(ward, hers, bob.certificate()));
    // Bob is opening an epoch of his own just now.
    relay.extend(
        ward,
        trunk -> mallory.say(mallory.openEpoch(trunk, hers, "", List.of()), hers, "give dose"));
    awaitTexts(bob, "give dose");

    Hash epoch = epochOf(say(bob, "after the theft").index());
    assertThat(epoch).isNotEqualTo(hers.commitment());
    assertNoKeyForMallory(epoch, bob);
    assertThat(disowned(bob)).containsExactly("give dose");
  }

  @Test
  void aFounderWhoReplacesHerPhoneLocksNobodyOut() throws IOException {
    Device carol = hospital.device("carol");
    saved(in(alice).add(carol.user()));
    say(alice, "welcome");
    awaitTexts(carol, "welcome");
    awaitTexts(bob, "welcome");
    revokeAndTell(bob, carol);

    Device tablet = hospital.device("alice");
    awaitTexts(tablet, "welcome");
    say(tablet, "from my new phone");

    for (Device device : List.of(bob, carol, tablet)) {
      awaitTexts(device, "from my new phone");
      awaitUnconfirmed(device);
      eventually().untilAsserted(() -> assertThat(disowned(device)).isEmpty());
    }
  }

  @Test
  void aMemberWhoSawTheSeatInTimeOverrulesOneWhoWasAway() throws IOException {
    Device carol = hospital.device("carol");
    Device dave = hospital.device("dave");
    saved(in(alice).add(carol.user()));
    say(alice, "welcome, Carol");
    awaitTexts(bob, "welcome, Carol");
    bob.suspend();
    saved(in(alice).add(dave.user()));
    say(alice, "welcome, Dave");
    awaitTexts(carol, "welcome, Dave");
    revokeUndated(alice);
    revokeAndTell(carol, dave);
    carol.suspend();
    resumeAndTell(bob);
    say(bob, "back from leave");
    awaitUnconfirmed(bob, dave.user());

    carol.resume();

    awaitUnconfirmed(bob);
    awaitUnconfirmed(dave);
    assertThat(disowned(bob)).isEmpty();
    say(bob, "hello, Dave");
    awaitTexts(dave, "hello, Dave");
  }

  private Revocation revokeAndTell(Device... listening) throws IOException {
    alice.suspend();
    hospital.authority().revoke(alice.user(), alice.certificate().id());
    List.of(listening).forEach(this::awaitRevocation);
    return Revocation.decode(
        hospital
            .authority()
            .directory()
            .lookup(Lookup.getDefaultInstance())
            .getRevocationsList()
            .getLast()
            .toByteArray());
  }

  /** It hears of the revocation before it is given what it missed. */
  private void resumeAndTell(Device device) {
    Branch latest = relay.trunk(ward);
    relay.show(latest.through(summary(device).head().index()), device.user());
    device.resume();
    awaitRevocation(device);
    relay.reunite(ward);
  }

  private void awaitRevocation(Device device) {
    eventually().until(() -> get(device.audit()).revoked().test(thief.device().id()));
  }

  private void awaitUnconfirmed(Device device, UserId... users) {
    eventually()
        .untilAsserted(
            () -> assertThat(summary(device).unconfirmed()).containsExactlyInAnyOrder(users));
    assertThat(get(device.colleagues().audience(summary(device))).unconfirmed())
        .extracting(Person::user)
        .containsExactlyInAnyOrder(users);
  }

  /** A colleague's wish goes behind hers, so that once it is answered, hers has been refused. */
  private void assertNoKeyForMallory(Hash epoch, Device... asked) throws IOException {
    for (Device device : asked) {
      Forger colleague = new Forger(hospital.enrol("bob", "bob"));
      relay.send(device.user(), mallory.wishFor(ward, List.of(epoch)));
      relay.send(device.user(), colleague.wishFor(ward, List.of(epoch)));
      eventually().until(() -> colleague.keyOf(relay, ward, epoch).isPresent());
    }
    assertThat(mallory.keyOf(relay, ward, epoch)).isEmpty();
  }

  private List<String> disowned(Device device) {
    return get(in(device).last(100)).stream()
        .filter(Message::disowned)
        .map(message -> message.content().orElseThrow().text())
        .toList();
  }

  private Hash epochOf(long index) {
    return relay.trunk(ward).entryAt(index).header().epoch();
  }
}
