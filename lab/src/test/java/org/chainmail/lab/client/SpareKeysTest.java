package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.FrontDoor;
import org.chainmail.client.Notice;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Trouble;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.RecoveryPhrase;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.people.OwnDevice;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.Server;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.Suspend;
import org.chainmail.wire.directory.AuthorityClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A lost phone and shared PCs, on real processes. */
class SpareKeysTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  private final SpareKey key = newKey();
  private Device phone;
  private Device bob;
  private Conversation ward;

  @BeforeEach
  void aliceHasAHistoryFromBeforeHerSpareKey() {
    phone = hospital.device("alice");
    bob = hospital.device("bob");
    Device carol = hospital.device("carol");
    ward = found(bob, phone, carol);
    saved(ward.send("first epoch"));
    saved(ward.remove(carol.user()));
    saved(ward.send("second epoch"));
    carol.close();
  }

  @Test
  void aSpareKeyOpensAllFromBeforeAPhoneWasRevokedAndNothingSince() throws IOException {
    addSpareKey();
    phone.close();
    revoke(phone.certificate().id());
    eventually(() -> get(bob.devicesOf(List.of(phone.user()))).isEmpty());
    assertThatThrownBy(this::signIn).hasMessageContaining("revoked");
    saved(ward.send("after the loss"));
    bob.close();
    Device replacement = hospital.device("alice");
    assertThat(texts(replacement, ward)).doesNotContain("first epoch", "after the loss");
    assertThatThrownBy(() -> get(replacement.recover(newKey())))
        .hasMessageContaining("not one of your");

    get(replacement.recover(key));

    assertThat(texts(replacement, ward))
        .containsExactly("first epoch", "second epoch", "AWAITING_KEY");
    assertThat(get(in(replacement).summary()).title()).isEqualTo("Ward 7");
  }

  @Test
  void aSpareKeyThatARevokedPhoneHeldIsReplacedOnceAnotherOpensTheHistory() throws IOException {
    Hash held = addSpareKey();
    assertThat(get(phone.ownDevices())).noneMatch(OwnDevice::exposed);
    phone.close();
    bob.suspend();
    revoke(phone.certificate().id());
    Device replacement = hospital.device("alice");
    assertThat(get(replacement.ownDevices()))
        .filteredOn(OwnDevice::exposed)
        .map(OwnDevice::id)
        .containsExactly(held);
    SpareKeys.Added tooSoon = get(replacement.addSpareKey(newKey(), "", ""));
    assertThat(tooSoon.replaced()).as("the old key is still the only way to the history").isZero();
    get(replacement.revoke(tooSoon.id(), hospital.cluster().invite(phone.user().name())));
    get(replacement.recover(key));
    SpareKey next = newKey();

    assertThat(get(replacement.addSpareKey(next, "", "")).waiting()).isZero();

    assertThat(get(replacement.ownDevices())).hasSize(2).noneMatch(OwnDevice::exposed);
    assertThatThrownBy(this::signIn).hasMessageContaining("revoked");
    replacement.close();
    Device another = hospital.device("alice");
    get(another.recover(next));
    assertThat(texts(another, ward)).containsExactly("first epoch", "second epoch");
  }

  @Test
  void aLongHistoryOpensFromItsCheckpointAndBackToTheStart() {
    for (int run = 0; run < 34; run++) {
      saved(IntStream.range(0, 64).mapToObj(_ -> ward.send("routine")).toList().getLast());
    }
    addSpareKey();
    phone.close();
    bob.close();

    Device pc = signIn();

    saved(in(pc).send("from the ward PC"));
    assertThat(get(in(pc).summary()).status().checkpointSigners()).contains(bob.user());
    assertThat(texts(pc, ward)).startsWith("first epoch").endsWith("routine", "from the ward PC");
  }

  @Test
  void onlyTheUsersOtherDevicesAreToldOfASpareKey() {
    Device tablet = hospital.device("alice");
    get(tablet.catchUp());
    eventually(() -> get(phone.notices()).size() == 1);

    addSpareKey();

    eventually(() -> !get(tablet.notices()).isEmpty());
    assertThat(get(tablet.notices()))
        .singleElement()
        .extracting(Notice::text)
        .asString()
        .contains("spare key");
    assertThat(get(phone.notices())).hasSize(1);
  }

  @Test
  void aDeviceThatLacksAKeyGivesItToTheSpareOnceItHasIt() {
    phone.close();
    bob.suspend();
    Device fresh = hospital.device("alice");
    assertThat(get(fresh.addSpareKey(key, "", "")).waiting()).isEqualTo(1);

    bob.resume();
    eventually(() -> texts(fresh, ward).contains("second epoch"));
    bob.suspend();

    assertThat(get(fresh.ownDevices())).filteredOn(OwnDevice::spareKey).hasSize(1);
    eventually(
        () -> {
          fresh.suspend();
          try (Device another = hospital.device("alice")) {
            get(another.recover(key));
            return texts(another, ward).contains("second epoch");
          } finally {
            fresh.resume();
            get(fresh.catchUp());
          }
        });
  }

  @Test
  void signInsAddNoEpochAndNoDeviceToTheChain() {
    addSpareKey();
    phone.close();
    MemoryStore bobsView = new MemoryStore();
    Device watcher = hospital.open(hospital.enrol("bob"), bobsView);
    get(in(watcher).catchUp());
    long head = get(ward.summary()).head().index();
    int devices = bobsView.view(ward.id()).chain().seqs().size();

    for (int shift = 1; shift <= 3; shift++) {
      try (Device pc = signIn()) {
        assertThat(texts(pc, ward)).startsWith("first epoch", "second epoch");
        assertThat(saved(in(pc).send("shift " + shift)).index()).isEqualTo(head + shift);
        assertThat(get(pc.notices())).isEmpty();
      }
    }

    eventually(() -> texts(watcher, ward).contains("shift 3"));
    watcher.close();
    assertThat(bobsView.view(ward.id()).chain().seqs()).hasSize(devices + 1);
    assertThat(Hospital.messages(bob, ward).getLast().author()).isEqualTo(phone.user());
  }

  @Test
  void aSignInThatWasLeftOpenCannotWriteAfterALaterOne() {
    addSpareKey();
    Device forgotten = signIn();
    saved(in(forgotten).send("first PC"));
    forgotten.suspend();
    Send late = in(forgotten).send("typed by a passer-by");
    saved(in(signIn()).send("second PC"));

    forgotten.resume();

    assertThat(get(late.settled())).isEqualTo(refused(Refusal.SIGNED_IN_ELSEWHERE));
    assertThat(texts(bob, ward)).endsWith("first PC", "second PC");
  }

  @Test
  void aSuspensionCutsOffASharedPcAndLetsNoOtherIn() throws IOException {
    addSpareKey();
    Device pc = signIn();
    saved(in(pc).send("before"));
    Suspend.Builder order = Suspend.newBuilder().addUsers(phone.user().name());

    hospital.order(it -> it.suspend(order));
    eventually(() -> pc.trouble().equals(Optional.of(Trouble.SUSPENDED)));
    assertThatThrownBy(this::signIn).hasMessageContaining("suspended");

    hospital.order(it -> it.suspend(order.setUndo(true)));
    saved(in(pc).send("after"));
  }

  @Test
  void revokingTheSpareKeyEndsItsSignInsAndReplacesTheKeysThatTheyHeld() throws IOException {
    Hash spare = addSpareKey();
    Device pc = signIn();
    saved(in(pc).send("before"));
    List<Hash> held = Lists.transform(get(in(pc).keys()), EpochKey::commitment);

    get(phone.revoke(spare, hospital.cluster().invite(phone.user().name())));
    eventually(() -> pc.trouble().equals(Optional.of(Trouble.REVOKED)));
    eventually(() -> get(bob.devicesOf(List.of(phone.user()))).size() == 1);
    long after = saved(ward.send("after")).index();

    assertThat(get(ward.entries(after, 1)).getFirst().entry().header().epoch()).isNotIn(held);
    assertThatThrownBy(this::signIn).hasMessageContaining("revoked");
    assertThat(texts(phone, ward)).endsWith("before", "after");
  }

  private Hash addSpareKey() {
    get(in(phone).catchUp());
    SpareKeys.Added added = get(phone.addSpareKey(key, "Recovery phrase", ""));
    assertThat(added.waiting()).isZero();
    return added.id();
  }

  private Device signIn() {
    Server authority = hospital.cluster().authorityServer();
    FrontDoor door =
        new FrontDoor(
            hospital.cluster().trustAnchor(),
            List.of(HostAndPort.fromParts(authority.host(), authority.port())));
    return hospital.open(door.atSharedPc(key, ""));
  }

  private void revoke(Hash device) throws IOException {
    try (AuthorityClient authority = hospital.cluster().connectToAuthority()) {
      authority.revoke(phone.user(), device);
    }
  }

  private Conversation in(Device device) {
    return device.conversation(ward.id());
  }

  private static SpareKey newKey() {
    return RecoveryPhrase.generate(new SecureRandom()).key();
  }
}
