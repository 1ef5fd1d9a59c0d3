package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.content.Content;
import org.chainmail.device.DeviceCore;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.Question;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;

/** No member is taken for an outsider because of a time in which nothing could be learnt. */
class OutagesAfterRestoreTest extends DisasterWard {
  private static final Duration LONG = Duration.ofMinutes(2);
  private static final Content STOP_DOSE = Content.of("stop dose");

  private boolean successorIsSlow;

  @Test
  void oneWhoLostTheRaceToFoundIsNotRefusedAfterAnOutage() {
    nurseLosesTheRace();

    relay.nodes().forEach(node -> node.machine().kill());
    world.runFor(LONG);
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofSeconds(20));
    successorIsSlow = false;
    world.runFor(LONG);

    assertSaved();
  }

  @Test
  void norAfterHerPhoneHasSlept() {
    nurseLosesTheRace();

    suspend(nurse);
    world.runFor(LONG);
    wake(nurse);
    successorIsSlow = false;
    world.runFor(LONG);

    assertSaved();
  }

  @Test
  void norWhileTheWinnersFoundingIsStillBeingFetched() {
    nurseLosesTheRace();

    world.runFor(Duration.ofMinutes(1));
    successorIsSlow = false;
    world.runFor(LONG);

    assertSaved();
  }

  @Test
  void norWhileASecondRestoreThatLostTheWinnerHasYetToBeAnnounced() {
    List<Long> backup = nurseLosesTheRace();

    loseAllSince(backup);
    successorIsSlow = false;
    world.runFor(LONG);
    resume();
    world.runFor(LONG);

    assertSaved();
  }

  @Test
  void norANewcomerWhoseSeatThatRestoreHasLost() {
    restoreAndGoOn();
    SimulatedDevice agency = enrol("agency");
    switchOff(agency);
    List<Long> backup = relay.backUp();
    assertThat(outcomeOf(sister, adding(agency))).isInstanceOf(Outcome.Saved.class);
    loseAllSince(backup);
    agency.start();
    outcomes.clear();

    post(agency, STOP_DOSE);
    world.runFor(LONG);
    resume();
    world.runFor(LONG);

    assertSaved();
  }

  @Test
  void norOneWhoseLostReturnCouldNotBeHandedBackDuringAnOutage() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    suspend(nurse);
    List<Long> backup = relay.backUp();
    switchOff(doctor);
    send(sister, "only she can hand this back, and so what follows it");
    change(sister, adding(nurse));
    switchOff(sister);
    restore(backup);
    wake(nurse);
    outcomes.clear();
    nurse.run(it -> it.conversation(ward).send(STOP_DOSE.toPayload(), PATIENT, noted()));
    world.runFor(Duration.ofSeconds(2));

    suspend(nurse);
    relay.nodes().forEach(node -> node.machine().kill());
    world.runFor(LONG);
    relay.nodes().forEach(SimulatedNode::start);
    settle();
    nurse.run(DeviceCore::resume);
    world.runFor(Duration.ofSeconds(5));
    sister.start();
    doctor.start();
    world.runFor(LONG);

    assertSaved();
  }

  @Test
  void oneWhoseAdmissionToTheOldPartASecondRestoreLostIsToldOfNoGap() {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    send(doctor, "while she was away");
    restoreAndGoOn();
    List<String> told = new ArrayList<>();
    nurse.run(
        it ->
            it.listen(
                new DeviceListener() {
                  @Override
                  public void onMessage(Message message) {
                    told.add(words(message));
                  }

                  @Override
                  public void onGap(ConversationId part, long from, long through) {
                    told.add("a gap");
                  }
                }));
    settle();
    suspend(nurse);
    change(sister, adding(nurse));
    List<Long> backup = relay.backUp();
    nurse.setLie(
        ServerRole.RELAY,
        bytes ->
            Question.conversationIn(Lie.parse(bytes)).filter(ward::equals).isPresent()
                ? List.of()
                : List.of(bytes));
    nurse.lieOnSparesToo();
    wake(nurse);
    suspend(nurse);
    nurse.setLie(ServerRole.RELAY, List::of);
    relay.nodes().forEach(node -> node.machine().kill());
    relay.restore(ward.shard(), backup.get(ward.shard()));
    loseAllSince(backup);

    wake(nurse);
    resume();

    assertThat(told).containsExactly("while she was away", "we go on");
  }

  /** Her own founding has been turned away, and she has yet to be served the winner's. */
  private List<Long> nurseLosesTheRace() {
    restoreNewestPart();
    List<Long> backup = relay.backUp();
    List<Runnable> cuts = new ArrayList<>();
    nurse.onNextFounding(() -> cuts.add(nurse.machine().unplug()));
    post(nurse, STOP_DOSE);
    post(sister, Content.of("we go on"));
    withholdSuccessorFrom(nurse);
    cuts.getFirst().run();
    settle();
    assertThat(outcomes).isEmpty();
    return backup;
  }

  private void withholdSuccessorFrom(SimulatedDevice device) {
    Optional<ConversationId> successor = Optional.of(newestOn(sister));
    successorIsSlow = true;
    device.setLie(
        ServerRole.RELAY,
        bytes ->
            successorIsSlow && Question.conversationIn(Lie.parse(bytes)).equals(successor)
                ? List.of()
                : List.of(bytes));
    device.lieOnSparesToo();
    outcomes.clear();
  }

  private static Control adding(SimulatedDevice device) {
    return new Control.Members(List.of(), List.of(new Control.Seat(device.user(), false)));
  }

  private void assertSaved() {
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    assertThat(wordsOn(doctor)).endsWith("stop dose");
  }
}
