package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.chainmail.client.Outcome;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.View;
import org.chainmail.device.heads.Kept;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.storage.Database;
import org.chainmail.wire.witness.Bulletin;
import org.chainmail.wire.witness.Dating;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three witnesses, of which two own the ward. */
class TwoOwnersTest extends DisasterWard {
  private SimulatedWitness first;
  private SimulatedWitness second;

  @BeforeEach
  void addAThirdWitness() {
    site.openDesk();
    site.addWitness().start();
    site.listWitnesses(site.witnesses());
    settle();
    first = site.ownersOf(ward).getFirst();
    second = site.ownersOf(ward).getLast();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, false", "0, true", "1, true", "2, true"})
  void theLossOfAnyOneStopsNoRemovalAndNoErasure(int lost, boolean silently) {
    send(doctor, "to be erased");
    Consumer<Machine> loss = silently ? Machine::cutPower : Machine::kill;
    loss.accept(site.witnesses().get(lost).machine());

    sister.run(it -> it.conversation(ward).change(removalOf(nurse), it.newSendId(), noted()));
    doctor.run(it -> it.conversation(ward).change(new Control.Erase(2), it.newSendId(), noted()));
    world.runFor(Duration.ofSeconds(5));

    assertThat(outcomes).hasSize(3).hasOnlyElementsOfType(Outcome.Saved.class);
  }

  /** The device may reach the next witness just before that one misses the first, or just after. */
  @ParameterizedTest
  @ValueSource(ints = {0, 150, 300, 450, 600, 750, 900, 1050})
  void norDoesItMatterWhenBetweenTwoProbesThePowerFails(int millis) {
    world.runFor(Duration.ofMillis(millis));

    theLossOfAnyOneStopsNoRemovalAndNoErasure(0, true);
  }

  @Test
  void aDeviceJoinsAtACheckpointByTheSignatureThatTheSecondOwnerHolds() {
    fill();
    suspend(sister, doctor, nurse);
    first.machine().kill();

    SimulatedDevice tablet = enrol("nurse");
    world.runFor(Duration.ofSeconds(20));

    View joined = tablet.view(ward).orElseThrow();
    assertThat(joined.origin().oldest()).isPositive();
    assertThat(joined.standing().provisional()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aWitnessThatIsCutOffFromBothOwnersSendsItsDevicesToThem(int minutesWithNoOther) {
    List<SimulatedWitness> owners = List.of(first, second);
    SimulatedWitness third =
        site.witnesses().stream().filter(it -> !owners.contains(it)).findAny().orElseThrow();
    world.runFor(Duration.ofMinutes(11));
    List<Runnable> mends =
        owners.stream().map(owner -> sister.machine().cutWayTo(owner.machine())).toList();
    world.runFor(Duration.ofMinutes(1));

    for (SimulatedWitness owner : owners) {
      var _ = third.machine().cutWayTo(owner.machine());
    }
    world.runFor(Duration.ofMinutes(minutesWithNoOther));
    mends.forEach(Runnable::run);
    world.runFor(Duration.ofSeconds(15));

    assertThat(outcomeOf(sister, removalOf(nurse))).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aCheckBeforeAnExportGoesOnToAWitnessThatIsNotCutOff() {
    List<SimulatedWitness> owners = List.of(first, second);
    SimulatedWitness third =
        site.witnesses().stream().filter(it -> !owners.contains(it)).findAny().orElseThrow();
    world.runFor(Duration.ofMinutes(11));
    List<Runnable> mends =
        owners.stream().map(owner -> sister.machine().cutWayTo(owner.machine())).toList();
    var _ = doctor.machine().cutWayTo(third.machine());
    world.runFor(Duration.ofMinutes(1));
    owners.forEach(owner -> third.machine().cutWayTo(owner.machine()));
    relay.nodes().forEach(node -> node.machine().cutWayTo(sister.machine()));
    send(doctor, "stop the heparin");
    world.runFor(Duration.ofMinutes(5));
    mends.forEach(Runnable::run);

    boolean relayAnswered =
        await(sister, (it, result) -> it.conversation(ward).history().check(Duration.ZERO, result));

    assertThat(relayAnswered).isFalse();
    assertThat(sister.view(ward).orElseThrow().standing().owed()).isNotNull();
  }

  @Test
  void devicesLearnOfAnAddedWitnessBeforeTheyNeedIt() {
    world.runFor(Duration.ofMinutes(11));
    site.authority().machine().kill();
    site.witnesses().subList(0, 2).forEach(witness -> sister.machine().cutWayTo(witness.machine()));

    assertThat(outcomeOf(sister, removalOf(nurse))).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void addingAWitnessInterruptsOnlyThePartitionsThatAnotherComesToServeAndThoseOnce() {
    List<Bulletin> bulletins = new ArrayList<>();
    sister.setLie(
        ServerRole.WITNESS,
        frame -> {
          bulletins.add(assertDoesNotThrow(() -> Bulletin.parseFrom(frame)));
          return List.of(frame);
        });
    IntFunction<SimulatedWitness> server =
        it -> site.ownersOf(new ConversationId(it, ward.founding())).getFirst();
    List<SimulatedWitness> before = IntStream.range(0, 256).mapToObj(server).toList();

    site.addWitness().start();
    site.listWitnesses(site.witnesses());
    world.runFor(Duration.ofSeconds(30));

    assertThat(bulletins)
        .flatMap(Bulletin::getLostList)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 256)
                .filter(it -> !server.apply(it).equals(before.get(it)))
                .boxed()
                .toList())
        .containsExactlyInAnyOrderElementsOf(
            bulletins.stream().flatMap(it -> it.getListedList().stream()).toList());
    assertThat(bulletins.getLast().getUnreachableList()).isEmpty();
  }

  @Test
  void aPledgeReachesTheSecondOwnerBeforeTheFirstIsMissed() {
    suspend(doctor, nurse);
    var _ = sister.machine().cutWayTo(first.machine());
    sister.cutFrom(ServerRole.WITNESS);
    settle();
    first.machine().cutPower();
    beginSending(sister, "stop the heparin");
    world.runUntil(() -> !outcomes.isEmpty(), Duration.ofSeconds(1));
    switchOff(sister);
    relay.nodes().forEach(node -> node.machine().kill());
    settle();
    sister.revoke();
    settle();

    assertThat(datingOf(sister).getPledgedList())
        .contains(
            Protos.bytes(sister.view(ward).orElseThrow().head().write(new Encoder()).toBytes()));
  }

  @Test
  void aPledgeOutlastsBothOwnersDisks() {
    suspend(doctor, nurse);
    beginSending(sister, "stop the heparin");
    world.runUntil(() -> !outcomes.isEmpty(), Duration.ofSeconds(1));
    switchOff(sister);
    relay.nodes().forEach(node -> node.machine().kill());
    settle();

    wipeInTurn();
    sister.revoke();
    settle();

    assertThat(datingOf(sister).getPledgedList())
        .contains(
            Protos.bytes(sister.view(ward).orElseThrow().head().write(new Encoder()).toBytes()));
  }

  @Test
  void aFormerOwnersOldPledgeKeepsNoLaterOneOut() {
    suspend(doctor, nurse);
    send(sister, "stop the heparin");
    switchOff(sister);

    for (SimulatedWitness owner : List.of(first, second)) {
      Runnable plugInTheOther = (owner.equals(first) ? second : first).machine().unplug();
      wipe(owner);
      settle();
      plugInTheOther.run();
      world.runFor(Duration.ofSeconds(30));
    }
    sister.revoke();
    settle();

    assertThat(datingOf(sister).getPledgedList())
        .contains(
            Protos.bytes(sister.view(ward).orElseThrow().head().write(new Encoder()).toBytes()));
  }

  @Test
  void aFormerOwnerDropsTheWardOnlyOnceBothNewOnesHaveItAndCanTakeItBack() throws IOException {
    removeTheNurseUnseen();
    List<SimulatedWitness> before = List.copyOf(site.witnesses());
    List<SimulatedWitness> old = List.of(first, second);
    while (!Collections.disjoint(site.ownersOf(ward), old)) {
      site.addWitness().start();
      site.listWitnesses(site.witnesses().reversed());
    }
    settle();
    SimulatedWitness heir = site.ownersOf(ward).getLast();
    heir.machine().kill();
    world.runFor(Duration.ofMinutes(16));
    assertThat(kindsOfFactsOnTheWard(first)).contains('x');

    heir.start();
    settle();
    assertThat(kindsOfFactsOnTheWard(first)).isEmpty();
    assertThat(kindsOfFactsOnTheWard(second)).isEmpty();

    site.listWitnesses(before);
    settle();
    site.witnesses().stream().skip(before.size()).forEach(witness -> witness.machine().kill());
    assertThat(keptForTheDoctor().orElseThrow().removals()).hasSize(1);
  }

  private Set<Character> kindsOfFactsOnTheWard(SimulatedWitness witness) throws IOException {
    Machine copy = new Machine(world, "copy", Machine.Uplink.DATA_CENTRE);
    witness.machine().disk().copyTo(copy.disk(), Path.of("heads"));
    Set<Character> kinds = new HashSet<>();
    try (Database facts = copy.disk().databases(true).open(Path.of("heads"))) {
      for (byte kind = 'a'; kind <= 'z'; kind++) {
        facts.scan(
            () -> 0,
            new byte[] {kind},
            (key, _) -> {
              if (Bytes.indexOf(key, ward.encode()) >= 0) {
                kinds.add((char) key[0]);
              }
              return true;
            });
      }
    }
    return kinds;
  }

  @Test
  void aCopyTakesMoreRemovalsThanOnePageHolds() {
    suspend(doctor, nurse);
    Control addition =
        new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false)));
    for (int i = 0; i < PostLimits.REMOVALS + 10; i++) {
      for (Control change : List.of(removalOf(nurse), addition)) {
        outcomes.clear();
        sister.run(it -> it.conversation(ward).change(change, it.newSendId(), noted()));
        world.runUntil(() -> !outcomes.isEmpty(), Duration.ofMinutes(1));
      }
    }
    switchOff(sister);

    wipeInTurn();

    assertThat(keptForTheDoctor().orElseThrow().removals()).hasSize(PostLimits.REMOVALS + 10);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 1", "2, 1", "0, 20", "1, 20", "2, 20"})
  void noneStopsBeingReadyOnceOneHasRestarted(int restarted, int secondsDown) {
    world.runFor(Duration.ofMinutes(1));
    SimulatedWitness witness = site.witnesses().get(restarted);
    witness.machine().kill();
    world.runFor(Duration.ofSeconds(secondsDown));
    witness.start();
    world.runUntil(() -> witness.whyNotReady().isEmpty(), Duration.ofSeconds(20));

    for (int millis = 0; millis < 40_000; millis += 10) {
      assertThat(site.witnesses())
          .as("after %d ms", millis)
          .map(SimulatedWitness::whyNotReady)
          .containsOnly(Optional.empty());
      world.runFor(Duration.ofMillis(10));
    }
  }

  @Test
  void theWaitOutlastsTheLossOfAllThoseDisksAtOnce() {
    var _ = delistTheOnlyHolderOfARemoval();
    site.ownersOf(ward).forEach(SimulatedWard::wipe);
    world.runFor(Duration.ofSeconds(30));

    assertThat(keptForTheDoctor()).as("an answer without the removal").isEmpty();
  }

  @Test
  void itDoesSoUnderAListOfAddressesToo() {
    beginWithAddresses();
    var _ = unplugTheOnlyHolderOfARemoval();
    List<SimulatedWitness> rest =
        site.witnesses().stream().filter(it -> !it.equals(first)).toList();
    listByAddress(rest);

    rest.forEach(SimulatedWard::wipe);
    world.runFor(Duration.ofSeconds(30));

    assertThat(keptForTheDoctor()).isEmpty();
    assertThat(second.whyNotReady().orElseThrow()).contains(first.name() + " has not handed over");
  }

  @Test
  @KnownIssue(failsAt = "an answer without the removal")
  void itDoesSoThoughTheFormerOwnerIsRevoked() {
    var _ = delistTheOnlyHolderOfARemoval();
    site.authority().revoke(first.certificate());

    site.ownersOf(ward).forEach(SimulatedWard::wipe);
    world.runFor(Duration.ofSeconds(30));

    assertThat(keptForTheDoctor()).as("an answer without the removal").isEmpty();
  }

  @Test
  void oneThatIsTakenOffAListOfAddressesIsAwaitedToo() {
    beginWithAddresses();
    Runnable plugInFirst = unplugTheOnlyHolderOfARemoval();
    List<SimulatedWitness> rest =
        site.witnesses().stream().filter(it -> !it.equals(first)).toList();
    listByAddress(rest);
    assertThat(keptForTheDoctor()).isEmpty();
    assertThat(second.whyNotReady().orElseThrow())
        .contains(first.name() + " has not handed over", "by name");

    plugInFirst.run();
    site.listWitnesses(rest);
    world.runFor(Duration.ofSeconds(30));

    assertThat(keptForTheDoctor().orElseThrow().removals()).hasSize(1);
    assertThat(second.whyNotReady()).isEmpty();
  }

  @Test
  void nobodyIsAwaitedAfterARestartUnderAListOfAddressesNorOnceThatIsGivenNames() {
    beginWithAddresses();
    listByAddress(site.witnesses());
    assertThat(site.witnesses()).map(SimulatedWitness::whyNotReady).containsOnly(Optional.empty());

    first.machine().kill();
    site.listWitnesses(site.witnesses());
    world.runFor(Duration.ofSeconds(30));

    assertThat(second.whyNotReady()).isEmpty();
  }

  private void beginWithAddresses() {
    listByAddress(site.witnesses());
    wipeWitnesses(); // They knew the names.
    world.runFor(Duration.ofSeconds(30));
  }

  private void listByAddress(List<SimulatedWitness> listed) {
    listed.forEach(witness -> witness.machine().kill());
    site.listWitnessesByAddress(listed);
    listed.forEach(SimulatedWitness::start);
    world.runFor(Duration.ofSeconds(30));
  }

  @Test
  void anOwnerThatWasDownIsBroughtUpToDate() {
    second.machine().kill();
    removeTheNurseUnseen();
    second.start();
    settle();
    first.machine().kill();

    assertThat(keptForTheDoctor().orElseThrow().removals()).hasSize(1);
  }

  @Test
  void bothCanLoseTheirDisksOneAfterTheOther() {
    suspend(doctor, nurse);
    send(sister, "to be erased");
    outcomeOf(sister, new Control.Erase(2));
    removeTheNurseUnseen();

    wipeInTurn();

    Kept kept = keptForTheDoctor().orElseThrow();
    assertThat(kept.isPartial()).isFalse();
    assertThat(kept.removals()).hasSize(1);
    assertThat(kept.of(Kind.ERASE)).hasSize(1);
  }

  @Test
  void twoNewOwnersVouchForNothingUntilBothOldOnesHaveHandedOver() {
    removeTheNurseUnseen();
    List<SimulatedWitness> old = List.of(first, second);
    old.forEach(witness -> witness.machine().kill());
    while (!Collections.disjoint(site.ownersOf(ward), old)) {
      site.addWitness().start();
      site.listWitnesses(site.witnesses().reversed());
    }
    settle();
    var _ = keptForTheDoctor(); // It learns of the new list.
    assertThat(keptForTheDoctor()).isEmpty();

    second.start();
    assertThat(keptForTheDoctor()).isEmpty();

    first.start();

    assertThat(keptForTheDoctor().orElseThrow().removals()).hasSize(1);
  }

  @Test
  void anOwnerThatMissedARemovalDoesNotLetARestoreUndoIt() {
    List<Long> backup = relay.backUp();
    second.machine().kill();
    removeTheNurseUnseen();
    first.machine().kill();
    second.start();
    restore(backup);
    wake(doctor, nurse);
    outcomes.clear();

    post(doctor, Content.of("not for the nurse"));
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).isEmpty();
    assertThat(second.whyNotReady().orElseThrow()).contains(first.name());
    first.start();
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(wordsOn(nurse)).doesNotContain("not for the nurse");
  }

  @Test
  void aRestoredWardWaitsForTheOwnerThatConfirmedARemovalAlone() {
    List<Long> backup = relay.backUp();
    Runnable plugInSecond = second.machine().unplug();
    settle();
    removeTheNurseUnseen();
    first.machine().kill();
    plugInSecond.run();
    restore(backup);
    wake(doctor, nurse);
    outcomes.clear();
    post(doctor, Content.of("not for the nurse"));
    world.runFor(Duration.ofMinutes(1));
    assertThat(summaryOn(doctor, newestOn(doctor)).status().waitingFor())
        .contains(Status.Wait.WITNESS);
    assertThat(outcomes).isEmpty();
    first.start();
    world.runFor(Duration.ofMinutes(1));

    Summary later = summaryOn(doctor, newestOn(doctor));
    assertThat(later.status().waitingFor()).isEmpty();
    assertThat(later.members()).doesNotContainKey(nurse.user());
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(wordsOn(nurse)).doesNotContain("not for the nurse");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredWardWaitsForOneThatWasTakenOffTheListWhileCutOff(boolean othersRestart) {
    List<Long> backup = relay.backUp();
    Runnable plugInFirst = delistTheOnlyHolderOfARemoval();
    if (othersRestart) {
      site.ownersOf(ward).forEach(owner -> owner.machine().kill());
      site.ownersOf(ward).forEach(SimulatedWitness::start);
    }
    world.runFor(Duration.ofMinutes(61));
    restore(backup);
    wake(doctor, nurse);
    outcomes.clear();

    post(doctor, Content.of("not for the nurse"));
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).isEmpty();
    assertThat(second.whyNotReady().orElseThrow()).contains(first.name() + " has not handed over");
    plugInFirst.run();
    world.runFor(Duration.ofMinutes(1));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(wordsOn(nurse)).doesNotContain("not for the nurse");
    assertThat(second.whyNotReady()).isEmpty();
  }

  @Test
  void anEmptyOneUnderItsNameEndsTheWait() {
    Runnable plugInFirst = delistTheOnlyHolderOfARemoval();
    assertThat(keptForTheDoctor()).isEmpty();

    wipe(first);
    plugInFirst.run();
    world.runFor(Duration.ofSeconds(30));
    first.machine().kill();
    site.ownersOf(ward).forEach(owner -> owner.machine().kill());
    site.ownersOf(ward).forEach(SimulatedWitness::start);
    settle();

    assertThat(keptForTheDoctor().orElseThrow().isPartial()).isFalse();
    assertThat(second.whyNotReady()).isEmpty();
  }

  @Test
  void theWaitOutlastsEveryDiskThatKnewTheEarlierList() {
    var _ = delistTheOnlyHolderOfARemoval();

    for (SimulatedWitness owner : site.ownersOf(ward)) {
      wipe(owner);
      settle();
    }

    assertThat(keptForTheDoctor()).isEmpty();
  }

  @Test
  void aFormerOwnerIsAwaitedUntilItKnowsThatItIsOne() {
    Runnable mend = site.authority().machine().cutWayTo(first.machine());
    site.listWitnesses(site.witnesses().stream().filter(it -> !it.equals(first)).toList());
    world.runFor(Duration.ofSeconds(30));
    assertThat(second.whyNotReady().orElseThrow()).contains(first.name() + " has not handed over");

    mend.run();
    world.runFor(Duration.ofSeconds(30));

    assertThat(second.whyNotReady()).isEmpty();
  }

  @Test
  void oneThatStaysOnTheListButLosesTheWardIsAwaitedToo() {
    Runnable plugInFirst = unplugTheOnlyHolderOfARemoval();
    var orders = Collections2.permutations(site.witnesses()).iterator();
    while (site.ownersOf(ward).contains(first)) {
      site.listWitnesses(orders.next());
    }
    world.runFor(Duration.ofSeconds(30));
    assertThat(keptForTheDoctor()).isEmpty();

    plugInFirst.run();
    world.runFor(Duration.ofSeconds(30));

    Kept kept = keptForTheDoctor().orElseThrow();
    assertThat(kept.isPartial()).isFalse();
    assertThat(kept.removals()).hasSize(1);
  }

  /** Gives what plugs it in again. */
  private Runnable unplugTheOnlyHolderOfARemoval() {
    Runnable plugInSecond = second.machine().unplug();
    settle();
    removeTheNurseUnseen();
    Runnable plugInFirst = first.machine().unplug();
    plugInSecond.run();
    return plugInFirst;
  }

  private Runnable delistTheOnlyHolderOfARemoval() {
    Runnable plugInFirst = unplugTheOnlyHolderOfARemoval();
    site.listWitnesses(site.witnesses().stream().filter(it -> !it.equals(first)).toList());
    world.runFor(Duration.ofSeconds(30));
    return plugInFirst;
  }

  @Test
  void aDatingOutlastsBothOwnersDisksAndTheNodes() {
    suspend(doctor, nurse);
    send(sister, "stop the heparin");
    switchOff(sister);
    sister.revoke();
    world.runFor(Duration.ofSeconds(20));
    relay.nodes().forEach(node -> node.machine().kill());

    wipeInTurn();

    assertThat(datedHeadsOf(sister)).containsExactly(sister.view(ward).orElseThrow().head());
  }

  @Test
  void anOwnerThatHearsOfARevocationLateDoesNotPutItOff() {
    send(sister, "stop the heparin");
    switchOff(sister);
    suspend(doctor);
    first.machine().kill();
    sister.revoke();
    world.runFor(Duration.ofSeconds(20));
    send(nurse, "after the revocation");
    first.start();
    world.runFor(Duration.ofSeconds(20));

    assertThat(datedHeadsOf(sister))
        .isNotEmpty()
        .doesNotContain(nurse.view(ward).orElseThrow().head());
  }

  private Dating datingOf(SimulatedDevice revoked) {
    wake(doctor);
    List<Dating> datings =
        await(
            doctor,
            (it, result) ->
                it.heads().datings(ward, Set.of(revoked.certificate().id()), result::accept));
    assertThat(datings).singleElement().matches(dating -> !dating.getOpen());
    return datings.getFirst();
  }

  private List<Head> datedHeadsOf(SimulatedDevice revoked) {
    return Lists.transform(
        datingOf(revoked).getHeadsList(),
        head -> Decoder.whole(head.toByteArray(), "head", Head::read));
  }

  private void wipeInTurn() {
    for (SimulatedWitness owner : List.of(first, second)) {
      wipe(owner);
      settle();
    }
  }

  private static Control removalOf(SimulatedDevice member) {
    return new Control.Members(List.of(member.user()), List.of());
  }

  private void removeTheNurseUnseen() {
    suspend(doctor, nurse);
    assertThat(outcomeOf(sister, removalOf(nurse))).isInstanceOf(Outcome.Saved.class);
    switchOff(sister);
  }

  /** The relay is down, so that the doctor has nothing to refill a witness with. */
  private Optional<Kept> keptForTheDoctor() {
    relay.nodes().forEach(node -> node.machine().kill());
    wake(doctor);
    return await(doctor, (it, result) -> it.heads().kept(ward, 0, result::accept));
  }
}
