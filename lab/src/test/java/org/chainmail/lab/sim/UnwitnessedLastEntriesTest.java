package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.Message;
import org.chainmail.client.content.Caveats;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedWitness;
import org.chainmail.protocol.Control;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The doctor's phone is revoked, nobody saw its last entries arrive, and the witness fails. */
class UnwitnessedLastEntriesTest extends DisasterWard {
  @Test
  void anHonestLastMessageStandsThoughTheWitnessHasLostItsDiskSince() {
    suspend(sister, nurse);
    send(doctor, "stop dose");
    doctor.machine().kill();
    doctor.revoke();
    world.runFor(Duration.ofHours(2));
    wipeWitnesses();
    enrol("porter").revoke(); // Only then does this authority sign a new head.
    settle();

    wake(sister, nurse);

    assertThat(held(nurse, "stop dose").disowned())
        .as("whether an honest message is disowned")
        .isFalse();
  }

  @Test
  void anHonestLastMessageStandsThoughTheWitnessHadNoDiskAtTheRevocation() {
    assertTheLastMessageStands(this::revokeWhileTheWitnessHasNoDisk);
  }

  @Test
  void theWitnessRemembersALastMessageThroughALossOfPower() {
    assertTheLastMessageStands(
        device -> {
          site.witnesses().forEach(witness -> witness.machine().cutPower());
          site.witnesses().forEach(SimulatedWitness::start);
          List<Runnable> undoings = cutTheRelayFromTheAuthority();
          device.revoke();
          world.runFor(Duration.ofSeconds(20));
          undoings.forEach(Runnable::run);
        });
  }

  @Test
  void itStandsThoughTheWitnessLostPowerBeforeANodeAnsweredIt() {
    site.witnesses().forEach(witness -> witness.machine().kill());
    assertTheLastMessageStands(
        device -> {
          List<Runnable> undoings = revokeAndStartTheWitnessesOutOfTheRelaysReach(device);
          world.runFor(Duration.ofSeconds(2));
          site.witnesses().forEach(witness -> witness.machine().cutPower());
          undoings.forEach(Runnable::run);
          site.witnesses().forEach(SimulatedWitness::start);
        });
  }

  @Test
  void itStandsThoughTheWitnessGaveUpWaitingForTheNodes() {
    site.witnesses().forEach(witness -> witness.machine().kill());
    assertTheLastMessageStands(
        device -> {
          List<Runnable> undoings = revokeAndStartTheWitnessesOutOfTheRelaysReach(device);
          world.runFor(Duration.ofSeconds(20));
          undoings.forEach(Runnable::run);
          world.runFor(Duration.ofMinutes(1));
        });
  }

  @Test
  void itStandsThoughTheWitnessThatHeardFirstReachedNoNodeAndIsDownAgain() {
    site.witnesses().forEach(witness -> witness.machine().kill());
    SimulatedWitness first = site.witnesses().getFirst();
    assertTheLastMessageStands(
        device -> {
          device.revoke();
          settle();
          site.relay().nodes().forEach(node -> node.machine().cutWayTo(first.machine()));
          first.start();
          settle();
          site.witnesses().getLast().start();
          world.runFor(Duration.ofMinutes(1));
          first.machine().kill();
          world.runFor(Duration.ofMinutes(1));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 90})
  void itStandsAgainForWhoeverAskedWhileTheWitnessReachedNoNode(int minutes) {
    site.witnesses().forEach(witness -> witness.machine().kill());
    List<Runnable> undoings = new ArrayList<>();
    Message last =
        lastMessageBefore(
            device -> {
              undoings.addAll(revokeAndStartTheWitnessesOutOfTheRelaysReach(device));
              world.runFor(Duration.ofMinutes(minutes));
            });
    assertThat(last.disowned()).isTrue();
    undoings.forEach(Runnable::run);
    world.runFor(Duration.ofMinutes(1));

    summaryOn(nurse, ward);
    settle();

    assertThat(held(nurse, "stop dose").disowned()).isFalse();
  }

  @Test
  void itStandsThoughEveryNodeWasStillTakingUpItsLog() {
    site.witnesses().forEach(witness -> witness.machine().kill());
    assertTheLastMessageStands(
        device -> {
          List<SimulatedNode> nodes = site.relay().nodes();
          List<Runnable> undoings = new ArrayList<>();
          for (SimulatedNode node : nodes) {
            node.machine().kill();
            node.machine().disk().wipe();
            nodes.forEach(other -> undoings.add(node.machine().cutWayTo(other.machine())));
          }
          nodes.forEach(SimulatedNode::start);
          world.runFor(Duration.ofSeconds(1));
          device.revoke();
          world.runFor(Duration.ofSeconds(2));
          undoings.forEach(Runnable::run);
          settle();
          forgetUnfinishedDatings();
        });
  }

  /** Only what the authority has countersigned then shows the last message. */
  private List<Runnable> revokeAndStartTheWitnessesOutOfTheRelaysReach(SimulatedDevice device) {
    device.revoke();
    settle();
    List<Runnable> undoings = new ArrayList<>();
    for (SimulatedWitness witness : site.witnesses()) {
      site.relay().nodes().forEach(it -> undoings.add(it.machine().cutWayTo(witness.machine())));
      witness.start();
    }
    return undoings;
  }

  @Test
  void ifNoNodeHeardOfTheRevocationInTimeEitherReadersAreToldToAskItsAuthor() {
    Message last = lastMessageBefore(this::revokeUndated);

    assertThat(Caveats.of(last, from(last, nurse), Long::toString))
        .contains("FROM A REVOKED DEVICE: do not act on it unless its author confirms it");
  }

  private void assertTheLastMessageStands(Consumer<SimulatedDevice> revoke) {
    assertThat(lastMessageBefore(revoke).disowned())
        .as("whether an honest message is disowned")
        .isFalse();
  }

  private Message lastMessageBefore(Consumer<SimulatedDevice> revoke) {
    suspend(sister, nurse);
    send(doctor, "stop dose");
    doctor.machine().kill();
    revoke.accept(doctor);
    settle();
    wake(sister, nurse);
    return held(nurse, "stop dose");
  }

  @Test
  void itStandsThoughAColleagueRecordedTheRevocationWhileTheWitnessWasDown() {
    suspend(sister, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    send(doctor, "stop dose");
    doctor.machine().kill();
    doctor.revoke();
    settle();
    wake(nurse);
    send(nurse, "who wrote that?");

    site.witnesses().forEach(SimulatedWitness::start);
    world.runFor(Duration.ofMinutes(1));
    wake(sister);

    assertThat(held(nurse, "stop dose").disowned()).isFalse();
    assertThat(held(sister, "stop dose").disowned()).isFalse();
  }

  @Test
  void aThiefsMessageIsDisownedIfTheRelayHeardTooLateForTheAuthority() {
    suspend(sister, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    doctor.revoke();
    settle();
    send(doctor, "give 50 mg");
    undoings.forEach(Runnable::run);
    settle();
    forgetUnfinishedDatings();
    settle();

    wake(nurse);

    assertThat(held(nurse, "give 50 mg").disowned()).isTrue();
  }

  @Test
  void itStandsForSomeoneWhoWasRemovedBeforeItAndPutBackAfterARestore() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    send(doctor, "stop dose");
    restoreAndGoOn();
    switchOff(doctor);
    doctor.revoke();
    settle();

    change(sister, new Control.Members(List.of(), List.of(new Control.Seat(nurse.user(), false))));
    settle();

    assertThat(held(nurse, "stop dose").disowned()).isFalse();
  }

  @Test
  void colleaguesFallIdleWhileAnUnconfirmedMemberWaitsForHerKey() {
    SimulatedDevice agency = enrol("agency");
    suspend(sister, nurse);
    site.witnesses().forEach(witness -> witness.machine().kill());
    change(doctor, new Control.Members(List.of(), List.of(new Control.Seat(agency.user(), false))));
    doctor.machine().kill();
    doctor.revoke();
    settle();
    wake(sister, nurse);
    send(sister, "not for the agency");
    assertThat(summaryOn(nurse, ward).unconfirmed()).containsExactly(agency.user());
    world.runFor(Duration.ofMinutes(5));

    int before = nurse.requests();
    world.runFor(Duration.ofMinutes(5));

    assertThat(nurse.requests() - before).as("requests of a colleague with nothing to do").isZero();
  }
}
