package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.chainmail.client.Message;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Content;
import org.chainmail.client.people.Absence;
import org.chainmail.device.host.Done;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.servers.SimulatedPaging;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.authority.PushSubscription;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A phone is left in peace only by its user's newest word, or while it really is in use. */
class QuietPhonesTest extends DisasterWard {
  private final SimulatedPaging paging = site.authority().paging();

  @BeforeEach
  void subscribeTheNurse() {
    site.openDesk();
    // A device is told of the authority when it connects.
    List.of(sister, doctor, nurse).forEach(device -> device.cutFrom(ServerRole.RELAY));
    settle();
    PushSubscription phone = PushSubscription.newBuilder().setEveryMessage(true).build();
    this.<Done>await(nurse, (it, done) -> it.wakeThrough(phone, done));
    settle();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void noRestoreOfTheAuthorityBringsBackAMuteOrAnAbsence(long seed) {
    Random random = new Random(seed);
    List<Runnable> backups = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      boolean muted = random.nextInt(3) == 0;
      boolean off = random.nextInt(3) == 0;
      this.<Done>await(nurse, (it, done) -> it.attention().setMuted(ward, muted, done));
      setOffDuty(nurse, off, Optional.empty());
      backups.add(paging.backUpAttention());
      suspend(nurse);

      backups.get(random.nextInt(backups.size())).run();
      if (i % 2 == 1) { // Then only her phone has the newest.
        relay.nodes().forEach(node -> node.machine().kill());
        relay.nodes().forEach(SimulatedNode::forgetMutesAndAbsences);
        relay.nodes().forEach(SimulatedNode::start);
        settle();
        wake(nurse);
        suspend(nurse);
      }
      settle();

      paging.rung.clear();
      post(sister, Content.of("routine"));
      assertThat(paging.rung.isEmpty()).as("left in peace in round %d", i).isEqualTo(muted || off);
      assertThat(absenceOf(nurse).isPresent()).as("off duty in round %d", i).isEqualTo(off);
      wake(nurse);
    }
  }

  @Test
  void nodesGiveARestoredAuthorityTheAbsenceOfSomeoneWhosePhoneIsOff() {
    Runnable restore = paging.backUpAttention();
    setOffDuty(nurse, true, Optional.empty());
    suspend(nurse);

    restore.run();
    settle();

    assertThat(paging.attentionNotes()).hasSize(1);
  }

  @Test
  void someoneWhoIsOffDutyCoversOnlyOnceSheIsBack() {
    setOffDuty(doctor, true, Optional.of(nurse.user()));
    setOffDuty(nurse, true, Optional.empty());
    assertThat(absenceOf(doctor).orElseThrow().describe(Long::toString))
        .endsWith("is off duty too.");
    assertThat(absenceOf(doctor).flatMap(Absence::cover)).isEmpty();

    setOffDuty(nurse, false, Optional.empty());

    assertThat(absenceOf(doctor).flatMap(Absence::cover)).isPresent();
  }

  @Test
  void aPhoneThatFallsSilentOnAnOpenConnectionIsWokenWithinTwoMinutes() {
    world.runFor(Duration.ofMinutes(5));
    post(sister, Content.of("seen"));
    world.runFor(Duration.ofMinutes(5));
    assertThat(paging.rung).isEmpty();

    var _ = nurse.machine().process().freeze(); // Its socket still answers, as a proxy's does.
    post(sister, Content.of("missed"));
    world.runFor(Duration.ofSeconds(100));

    assertThat(paging.rung).hasSize(1);
  }

  @Test
  void aPhoneThatLostItsSignalInUseIsWokenOnlyForWhatCameAfterThat() {
    for (boolean isMissed : List.of(false, true)) {
      post(sister, Content.of("seen"));
      Runnable signal = nurse.machine().unplug();
      if (isMissed) {
        post(sister, Content.of("missed"));
      }
      suspend(nurse);
      settle();
      signal.run();
      world.runFor(Duration.ofMinutes(3));

      assertThat(paging.rung).hasSize(isMissed ? 1 : 0);
      wake(nurse);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anOrdinaryPushOutlastsTheNodeThatHadYetToAskForIt(int node) {
    suspend(nurse);
    SimulatedNode failing = relay.nodes().get(node);
    var _ = site.authority().machine().cutWayTo(failing.machine());
    post(sister, Content.of("routine"));

    failing.machine().kill();
    world.runFor(Duration.ofMinutes(1));

    assertThat(paging.rung).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theLossOfANodeWakesNobodyForWhatSheHasSeen(int node) {
    post(sister, Content.of("seen"));
    suspend(nurse);
    world.runFor(Duration.ofSeconds(1));

    relay.nodes().get(node).machine().kill();
    world.runFor(Duration.ofMinutes(1));

    assertThat(paging.rung).isEmpty();
  }

  @Test
  @KnownIssue(failsAt = "the push that waited")
  void anOrdinaryPushOfWhichTheAuthorityNeverHeardOutlastsEveryNode() {
    suspend(nurse);
    List<Runnable> undoings = cutTheRelayFromTheAuthority();
    post(sister, Content.of("routine"));

    relay.nodes().forEach(node -> node.machine().kill());
    undoings.forEach(Runnable::run);
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofMinutes(1));

    assertThat(paging.rung).as("the push that waited").isNotEmpty();
  }

  @Test
  void whoeverRepliedToAMessageHearsOfItsCorrectionAndOfAnAnswerThroughAMute() {
    this.<Done>await(nurse, (it, done) -> it.attention().setMuted(ward, true, done));
    post(doctor, Content.of("Give 50 mg"));
    post(doctor, Content.of("Give 5 mg").correcting(newest()));
    Message dose = newest();
    post(nurse, Content.of("Giving it now").citing(Citation.of(Citation.Kind.REPLY, dose)));
    Message reply = newest();
    assertThat(paging.mentioned).isEmpty();

    post(doctor, Content.of("Give 0.5 mg").correcting(dose));
    post(doctor, Content.withdrawing(newest()));
    post(sister, Content.of("STOP").citing(Citation.of(Citation.Kind.REPLY, reply)));

    assertThat(paging.mentioned).containsExactly(nurse.user(), nurse.user(), nurse.user());
    assertThat(List.of(nurse, doctor)).map(this::unreadMentionsOn).containsExactly(3, 0);
  }

  @Test
  @KnownIssue(failsAt = "her absence")
  void anAbsenceOutlastsTheLossOfEveryServerThoughHerPhoneIsOff() {
    Runnable loseTheNotes = paging.backUpAttention();
    setOffDuty(nurse, true, Optional.empty());
    suspend(nurse);

    relay.nodes().forEach(node -> node.machine().kill());
    relay.nodes().forEach(SimulatedNode::forgetMutesAndAbsences);
    loseTheNotes.run();
    relay.nodes().forEach(SimulatedNode::start);
    world.runFor(Duration.ofMinutes(1));

    assertThat(absenceOf(nurse)).as("her absence").isPresent();
  }

  private Message newest() {
    return messagesOn(sister, ward).getLast();
  }

  private int unreadMentionsOn(SimulatedDevice device) {
    return now(device, it -> reading(it, ward).overview(it.conversation(ward).history().summary()))
        .unread()
        .mentions();
  }

  private void setOffDuty(SimulatedDevice device, boolean off, Optional<UserId> cover) {
    long until =
        off ? now(device, it -> it.time().hospitalMillis()) + Duration.ofHours(8).toMillis() : 0;
    this.<Done>await(device, (it, done) -> it.attention().goOffDuty(until, cover, done));
    settle();
  }

  private Optional<Absence> absenceOf(SimulatedDevice device) {
    List<Absence> found =
        await(sister, (it, result) -> it.attention().absences(List.of(device.user()), result));
    return found.stream().findAny();
  }
}
