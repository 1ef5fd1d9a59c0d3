package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.device.host.Callback;
import org.chainmail.device.spare.SpareKeys;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedRelay;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Phones, phrases and keepers are replaced, and the history stays within reach. */
class LostPhonesTest extends SimulatedWard {
  private static final String HISTORY = "the history";

  private final SimulatedDevice records = enrol("records");
  private final List<SpareKeys.Added> added = new ArrayList<>();

  LostPhonesTest() {
    super(2);
    site.openDesk();
  }

  @BeforeEach
  void writeTheHistory() {
    send(sister, HISTORY);
  }

  @Test
  void aPhraseThatIsMadeBeforeRecoveringReplacesTheOldOneOnlyAfterThat() {
    SpareKey old = newPhrase(sister);
    switchOff(doctor, nurse);
    SimulatedDevice second = replace(sister);
    send(second, "new phone");

    SpareKey next = newPhrase(second);
    assertThat(added.getLast().waiting()).isEqualTo(1);
    assertThat(site.authority().directory().retiredSpareKeys(sister.user())).hasSize(1);

    recover(second, old);
    assertThat(site.authority().directory().retiredSpareKeys(sister.user())).isEmpty();
    assertThat(readWith(next, second)).containsExactly(HISTORY, "new phone");
  }

  @Test
  void aPhraseOpensWhatCameBeforeAnEpochThatPassesOnNothing() {
    SpareKey old = newPhrase(sister);
    switchOff(doctor, nurse);
    SimulatedDevice second = replace(sister);
    send(second, "new phone");
    recover(second, old);

    SpareKey next = newPhrase(second);

    assertThat(added.getLast().replaced()).isEqualTo(1);
    assertThat(readWith(next, second)).containsExactly(HISTORY, "new phone");
  }

  @Test
  void aKeyThatIsNotAdoptedReplacesNothing() {
    SpareKey old = newPhrase(sister);
    SimulatedDevice second = replace(sister);
    SpareKey unseen = new SpareKey(world.dice().bytes(Hash.BYTES));
    List<Certificate> listed = new ArrayList<>();
    second.run(
        it -> it.spareKeys().certify(unseen, "", "", Callback.of(listed::add, Assertions::fail)));
    settle();
    second.run(
        it -> it.spareKeys().stock(listed.getFirst(), Callback.of(added::add, Assertions::fail)));
    settle();
    assertThat(added.getLast().replaced()).as("what adopting it would replace").isEqualTo(1);

    switchOff(second, doctor, nurse);
    second.start();
    world.runFor(Duration.ofMinutes(2));

    assertThat(readWith(old, second)).containsExactly(HISTORY);
  }

  @Test
  void aRetiredPhraseOpensItsPartHoweverManyEpochsCameAfterIt() {
    SpareKey old = newPhrase(sister);
    lose(sister);
    for (int i = 0; i < 20; i++) {
      lose(enrol("nurse"));
      send(doctor, "later");
    }
    switchOff(doctor, nurse);

    assertThat(readWith(old, sister)).containsExactly(HISTORY);
  }

  @Test
  void aRetiredPhraseKeepsItsWrapsOnAReplicaThatAppliesThemLate() {
    List<SimulatedNode> storing =
        site.relay().nodes().stream().filter(SimulatedNode::stores).toList();
    SimulatedNode late = storing.getFirst();
    List<SimulatedNode> others = storing.subList(1, storing.size());
    late.machine().kill();
    settle();
    SpareKey old = newPhrase(sister);
    switchOff(doctor, nurse);
    lose(sister);

    late.start();
    settle();
    for (int i = 0; i < 100 && others.stream().anyMatch(SimulatedNode::leadsAShard); i++) {
      others.forEach(SimulatedNode::handOver);
      settle();
    }

    assertThat(others).noneMatch(SimulatedNode::leadsAShard);
    assertThat(readWith(old, sister)).containsExactly(HISTORY);
  }

  @Test
  void aPhraseGetsTheKeyThatItsUsersPhoneHadToAskFor() {
    SimulatedDevice porter = enrol("porter");
    SpareKey phrase = newPhrase(porter);
    switchOff(sister, doctor, nurse);
    SimulatedDevice keyless = enrol("sister");
    settle();
    change(
        keyless, new Control.Members(List.of(), List.of(new Control.Seat(porter.user(), false))));
    switchOff(keyless);
    doctor.start();
    world.runFor(Duration.ofMinutes(1));
    assertThat(textsOn(porter)).containsExactly(HISTORY);
    switchOff(doctor);

    assertThat(readWith(phrase, porter)).containsExactly(HISTORY);
  }

  @Test
  void aPhraseThatIsNewerThanTheBackupOpensTheWardAfterARestore() {
    SimulatedRelay relay = site.relay();
    List<Long> backup = relay.backUp();
    SpareKey phrase = newPhrase(sister);
    restore(backup);

    assertThat(readWith(phrase, sister)).containsExactly(HISTORY);
  }

  @Test
  void soDoesItIfItsUserHasLeftTheWard() {
    change(doctor, new Control.Members(List.of(sister.user()), List.of()));
    List<Long> backup = site.relay().backUp();
    SpareKey phrase = newPhrase(sister);
    restore(backup);

    assertThat(readWith(phrase, sister)).containsExactly(HISTORY);
  }

  private void restore(List<Long> backup) {
    SimulatedRelay relay = site.relay();
    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(ward.shard(), backup.get(ward.shard()));
    relay.addShard();
    relay.nodes().forEach(SimulatedNode::start);
    site.authority().announceRestore(Map.of(ward.shard(), relay.shardCount() - 1));
    world.runFor(Duration.ofMinutes(1));
    switchOff(doctor, nurse);
  }

  @Test
  void aChainThatAnEarlierReleaseLeftBrokenIsMendedByWhoeverHasTheOlderKeys() {
    switchOff(sister, nurse);
    SimulatedDevice keyless = replace(doctor);
    send(keyless, "new phone");
    switchOff(keyless);
    sister.start();
    sister.run(core -> sister.rewrite(ward, LostPhonesTest::withoutRoots));
    settle();
    switchOff(sister);

    View mended = sister.view(ward).orElseThrow();
    assertThat(mended.keyring().roots().epochs())
        .containsExactly(mended.keyring().recent().getLast());
    keyless.start();
    settle();
    assertThat(textsOn(keyless)).containsExactly(HISTORY, "new phone");
  }

  @Test
  void aSoundChainFromAnEarlierReleaseIsLeftAsItIs() {
    for (int i = 0; i < 12; i++) {
      lose(enrol("nurse"));
      send(doctor, "later");
    }
    View before = sister.view(ward).orElseThrow();

    sister.run(core -> sister.rewrite(ward, LostPhonesTest::withoutRoots));
    var _ = messagesOn(sister);

    View after = sister.view(ward).orElseThrow();
    assertThat(after.head()).isEqualTo(before.head());
    assertThat(after.keyring().roots()).isEqualTo(before.keyring().roots());
  }

  @Test
  void aKeeperWhoAloneHoldsTheKeysHandsThemToTheNext() {
    leaveTheWardToItsKeeper();
    SimulatedDevice next = enrol("archive");

    nameKeeper(Optional.of(next));

    assertThat(records.view(ward).orElseThrow().access().isMember(records.user())).isFalse();
    assertThat(textsOn(next)).containsExactly(HISTORY);
  }

  @Test
  void theKeysOutlastATimeWithNoKeeper() {
    leaveTheWardToItsKeeper();
    SimulatedDevice next = enrol("archive");

    nameKeeper(Optional.empty());
    nameKeeper(Optional.of(next));

    assertThat(textsOn(next)).containsExactly(HISTORY);
  }

  @Test
  void aKeeperWithoutADeviceIsPassedOverWhereOnlyTheLastKeeperIsLeft() {
    leaveTheWardToItsKeeper();
    SimulatedDevice next = enrol("archive");

    site.authority().nameKeeper(Optional.of(new UserId("mistyped")));
    world.runFor(Duration.ofMinutes(3));
    nameKeeper(Optional.of(next));

    assertThat(textsOn(next)).containsExactly(HISTORY);
  }

  @Test
  void aKeeperWhoEnrolsLateTakesOverAWardWhoseStaffHaveLeft() {
    leaveTheWardToItsKeeper();
    site.authority().nameKeeper(Optional.of(new UserId("archive")));
    world.runFor(Duration.ofMinutes(3));
    switchOff(records);
    records.start();

    SimulatedDevice next = enrol("archive");
    world.runFor(Duration.ofMinutes(16));

    assertThat(textsOn(next)).containsExactly(HISTORY);
    assertThat(records.view(ward).orElseThrow().access().isMember(records.user())).isFalse();
  }

  @Test
  void aKeeperWhoSleptThroughTheNextOnesTenureHandsOverToTheOneAfter() {
    nameKeeper(Optional.of(records));
    switchOff(records, sister, doctor, nurse);
    SimulatedDevice keyless = enrol("sister");
    nameKeeper(Optional.of(enrol("interim")));
    dismiss(keyless, sister, doctor, nurse);
    SimulatedDevice next = enrol("archive");
    nameKeeper(Optional.of(next));
    assertThat(textsOn(next)).isEmpty();

    records.start();
    world.runFor(Duration.ofMinutes(3));

    assertThat(textsOn(next)).containsExactly(HISTORY);
  }

  @Test
  void aFormerKeeperMakesGoodWhatItsSuccessorLostWithItsDevice() {
    leaveTheWardToItsKeeper();
    SimulatedDevice interim = enrol("interim");
    nameKeeper(Optional.of(interim));
    var _ = replace(interim);
    SimulatedDevice next = enrol("archive");

    nameKeeper(Optional.of(next));
    world.runFor(Duration.ofMinutes(3));

    assertThat(textsOn(next)).containsExactly(HISTORY);
  }

  @Test
  @KnownIssue(failsAt = "the next keeper's wards")
  void theNextKeeperIsSeatedThoughTheLastMemberHasNoDevice() {
    leaveTheWardToItsKeeper();
    lose(records);
    SimulatedDevice next = enrol("archive");

    nameKeeper(Optional.of(next));

    assertThat(next.recorder().heardOf()).as("the next keeper's wards").contains(ward);
  }

  @Test
  void aNewPhraseOpensAWardThatItsUserHasLeft() {
    SpareKey old = newPhrase(nurse);
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    send(sister, "after she left");
    SimulatedDevice second = replace(nurse);

    SpareKey next = newPhrase(second);
    assertThat(added.getLast().kept()).as("old phrases that stay").isEqualTo(1);
    recover(second, old);

    assertThat(site.authority().directory().retiredSpareKeys(nurse.user())).isEmpty();
    assertThat(readWith(next, second)).containsExactly(HISTORY);
  }

  @Test
  void aFirstPhraseOpensAWardThatItsUserHadLeft() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));

    assertThat(readWith(newPhrase(nurse), nurse)).containsExactly(HISTORY);
  }

  private void leaveTheWardToItsKeeper() {
    nameKeeper(Optional.of(records));
    dismiss(sister, doctor, nurse);
  }

  private void dismiss(SimulatedDevice... leavers) {
    List.of(leavers).forEach(this::lose);
    Stream.of(leavers)
        .map(SimulatedDevice::user)
        .distinct()
        .forEach(site.authority()::recordDeparture);
    world.runFor(Duration.ofMinutes(3));
  }

  private void nameKeeper(Optional<SimulatedDevice> keeper) {
    site.authority().nameKeeper(keeper.map(SimulatedDevice::user));
    world.runFor(Duration.ofMinutes(3));
  }

  /** Releases up to 0.3.0 stored a keyring that ends before its roots. */
  private static View withoutRoots(View view) {
    byte[] now = view.keyring().write(new Encoder()).toBytes();
    int roots = 4 + Hash.BYTES * view.keyring().roots().epochs().size() + 8 + 1;
    return view.with(
        Decoder.whole(Arrays.copyOf(now, now.length - roots), "keyring", Keyring::read));
  }

  private SpareKey newPhrase(SimulatedDevice device) {
    SpareKey key = new SpareKey(world.dice().bytes(Hash.BYTES));
    device.run(
        it -> it.spareKeys().add(key, "phrase", "", Callback.of(added::add, Assertions::fail)));
    settle();
    return key;
  }

  private void recover(SimulatedDevice device, SpareKey key) {
    device.run(it -> it.spareKeys().recover(key, Callback.of(_ -> {}, _ -> {})));
    world.runFor(Duration.ofSeconds(30));
  }

  /** On a new device, with the user's last one switched off. */
  private List<String> readWith(SpareKey phrase, SimulatedDevice last) {
    switchOff(last);
    SimulatedDevice fresh = enrol(last.user().name());
    recover(fresh, phrase);
    return textsOn(fresh);
  }

  private List<String> textsOn(SimulatedDevice device) {
    return messagesOn(device).stream()
        .flatMap(it -> it.content().stream())
        .map(Content::text)
        .toList();
  }

  private SimulatedDevice replace(SimulatedDevice phone) {
    lose(phone);
    SimulatedDevice next = enrol(phone.user().name());
    settle();
    return next;
  }

  private void lose(SimulatedDevice phone) {
    switchOff(phone);
    phone.revoke();
    settle();
  }
}
