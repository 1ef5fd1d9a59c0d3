package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.chainmail.client.Alarm;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.Obstacle;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A relay that signs two histories is convicted on every member's device. */
class ForkTest extends Story {
  @ParameterizedTest
  @CsvSource({"1,1", "1,5", "5,1"})
  void bothSidesAreForkedThroughTheWitnessAlone(int alices, int bobs) throws IOException {
    hospital.stopWitness(0);
    diverge(alices, bobs);
    hospital.startWitness(0, "witness-0");

    awaitEvidence(alice, bob);
    assertThat(get(in(alice).send("more").settled()))
        .isEqualTo(new Outcome.Refused(Refusal.FORKED));
  }

  @ParameterizedTest
  @CsvSource({"1,1", "1,5", "5,1"})
  void bothSidesAreForkedAfterOneDirectExchange(int alices, int bobs) {
    hospital.stopWitness(0);
    diverge(alices, bobs);

    assertThat(compare(alice, bob)).hasOnlyElementsOfType(Comparison.Forked.class);
    awaitEvidence(alice, bob);
  }

  @Test
  void aMemberWhoWasAwayIsForkedThoughTheGuiltyKeyHasBeenRevoked() throws IOException {
    Device carol = hospital.device("carol");
    ward = create(alice, bob, carol);
    say(alice, "good morning");
    awaitTexts(carol, "good morning");
    RestoreStory.goOffline(carol);
    relay.fork(ward, bob.user());
    writeAtOnce();
    awaitEvidence(alice, bob);
    Certificate guilty = hospital.node().certificate();
    hospital.authority().revoke(guilty.subject(), guilty.id());

    carol.resume();

    awaitEvidence(carol);
  }

  @Test
  void twoGroupsAreAllForkedIncludingThoseWhoNeverWrote() throws IOException {
    Device carol = hospital.device("carol");
    Device dave = hospital.device("dave");
    ward = create(alice, bob, carol, dave);
    relay.fork(ward, bob.user(), dave.user());
    writeAtOnce();

    awaitEvidence(alice, bob, carol, dave);
  }

  @Test
  void aMemberWhoJoinedAtACheckpointIsForkedAfterOneDirectExchange() throws IOException {
    Device carol = joinAtCheckpoint();
    hospital.stopWitness(0);
    relay.fork(ward, carol.user());
    say(alice, "stop dose");
    say(carol, "give dose");
    say(carol, "given");

    assertThat(compare(carol, alice)).hasOnlyElementsOfType(Comparison.Forked.class);
    awaitEvidence(alice, carol);
  }

  @Test
  void aForkFromBeforeAMemberJoinedIsFoundWithTheRelaysOwnProof() throws IOException {
    Device carol = forkBobThenJoinCarol();

    assertThat(compare(bob, carol)).hasOnlyElementsOfType(Comparison.Forked.class);
    awaitEvidence(bob, carol);
  }

  @Test
  void theWitnessFindsThatForkTooWithOnlyTheJoinerOnTheLongSide() throws IOException {
    Device carol = forkBobThenJoinCarol();
    alice.suspend();
    hospital.startWitness(0, "emptied");

    awaitEvidence(bob, carol);
  }

  @Test
  void ifTheRelayRefusesThatProofOrGivesABadOneBothAreToldThatTheyCannotBeCompared()
      throws IOException {
    Device carol = forkBobThenJoinCarol();
    for (UnaryOperator<RelayFrame> lie : List.of(Lies.noProofs(), Lies.invalidProofs())) {
      relay.tamper(carol.user(), lie);

      assertThat(compare(bob, carol))
          .containsOnly(new Comparison.Incomparable(Obstacle.JOINED_LATER));
      awaitState(Status.State.BEHIND, bob);
      assertThat(status(carol).state()).isEqualTo(Status.State.BEHIND);
    }
  }

  @Test
  void aBranchBuiltFromALosersSignedAttemptIsAFork() throws IOException {
    Device carol = hospital.device("carol");
    ward = create(alice, bob, carol);
    relay.withhold(ward, carol.user());
    Branch before = relay.trunk(ward);
    relay.hold(attempt -> attempt.user().equals(bob.user()));
    Send loser = in(bob).send("give dose");
    Attempt lost = awaitAttempt(bob, attempt -> attempt.conversation().equals(ward));
    say(alice, "stop dose");
    relay.hold(_ -> false);
    relay.land(lost);
    saved(loser);

    relay.show(before.forcing(lost.entries()), carol.user());
    awaitEvidence(alice, bob, carol);
  }

  @Test
  void anEntrySignedForAnOfferedHeadOnAnotherBranchIsNeverSavedForItsSender() {
    hospital.stopWitness(0);
    diverge(1, 1);
    Branch alices = relay.trunk(ward);
    relay.hold(_ -> true);
    Send send = in(bob).send("given");
    Head own = summary(bob).head();
    Attempt first = awaitAttempt(bob, attempt -> attempt.previous().equals(own));
    Head offered = new Head(own.index() + 1, alices.state().head().hash());
    relay.send(bob.user(), first.offer(offered));
    Attempt relinked = awaitAttempt(bob, attempt -> attempt.previous().equals(offered));

    // The signature is genuine, but the entry's base is not on Alice's chain.
    assertThat(alices.extendedBy(relinked.entries().getFirst(), hospital.node().trust())).isEmpty();
    relay.show(alices.forcing(relinked.entries()));
    awaitState(Status.State.BROKEN_LINK, alice);
    assertThat(texts(alice)).doesNotContain("given");
    assertThat(send.settled()).isNotDone();
  }

  @Test
  void branchesCannotBeJoinedAgain() {
    hospital.stopWitness(0);
    diverge(3, 1);
    relay.reunite(ward);

    awaitEvidence(bob);
    assertThat(texts(bob)).containsExactly("good morning", "give dose");
  }

  @Test
  void aRollbackAfterAReceiptIsAForkOnceTheIndexIsReused() {
    hospital.stopWitness(0);
    relay.withhold(ward, bob.user());
    Outcome.Saved stop = say(alice, "stop dose");
    relay.show(relay.trunk(ward).through(stop.index() - 1));
    relay.reunite(ward);
    assertThat(say(bob, "give dose").index()).isEqualTo(stop.index());

    awaitEvidence(alice);
    assertThat(texts(alice)).containsExactly("good morning", "stop dose");
  }

  @Test
  void aForkedConversationGoesOnInASuccessorThatCitesTheEvidence() {
    relay.fork(ward, bob.user());
    writeAtOnce();
    awaitEvidence(alice, bob);
    Evidence evidence = ((Alarm.Fork) status(alice).alarms().getLast()).evidence();

    Send founding = get(in(alice).continueInSuccessor());
    saved(founding);
    ward = founding.conversation().id();
    say(alice, "stop dose stands");
    awaitTexts(bob, "stop dose stands");
    assertThat(summary(bob).predecessor().orElseThrow().evidence()).isEqualTo(evidence.digest());
  }

  @Test
  void aSuccessorLeavesOutWhoeverWasRemovedOnlyOnTheOtherBranch() throws IOException {
    Device eve = removeEveOnBobsBranchOnly();
    hospital.startWitness(0, "witness-0");
    awaitEvidence(alice, bob);
    eventually()
        .until(
            () ->
                get(alice.heads().removals(ward)).orElse(List.of()).stream()
                    .anyMatch(change -> change.removed().contains(eve.user())));
    bob.suspend();

    Send founding = get(in(alice).continueInSuccessor());

    saved(founding);
    assertThat(get(founding.conversation().summary()).members())
        .containsOnlyKeys(alice.user(), bob.user());
  }

  @Test
  void withNoWitnessAnAdminWhoSawThatRemovalRepeatsItBeforeWriting() throws IOException {
    Device eve = removeEveOnBobsBranchOnly();
    compare(alice, bob);
    awaitEvidence(alice, bob);
    Send founding = get(in(alice).continueInSuccessor());
    inForce(alice, founding);
    ward = founding.conversation().id();

    get(in(bob).catchUp());
    say(bob, "not for eve");

    assertThat(summary(bob).members()).containsOnlyKeys(alice.user(), bob.user());
    get(in(eve).catchUp());
    assertThat(texts(eve)).isEmpty();
  }

  /** Each branch has a removal at the same index. Bob's own, long undone, must not count. */
  private Device removeEveOnBobsBranchOnly() throws IOException {
    Device eve = hospital.device("eve");
    Send founding =
        get(alice.found(NewConversation.ofAdmins("Ward 7", List.of(bob.user(), eve.user()))));
    saved(founding);
    ward = founding.conversation().id();
    inForce(alice, in(alice).remove(bob.user()));
    saved(in(alice).changeMembers(List.of(), List.of(new Control.Seat(bob.user(), true))));
    say(alice, "good morning");
    awaitTexts(bob, "good morning");
    hospital.stopWitness(0);
    relay.fork(ward, bob.user());
    inForce(alice, in(alice).remove(new UserId("nobody")));
    inForce(bob, in(bob).remove(eve.user()));
    return eve;
  }

  /** The witness must be down, or whoever writes second may rightly wait as behind. */
  private void diverge(int alices, int bobs) {
    relay.fork(ward, bob.user());
    IntStream.range(0, alices).forEach(_ -> say(alice, "stop dose"));
    IntStream.range(0, bobs).forEach(_ -> say(bob, "give dose"));
  }

  private Device joinAtCheckpoint() throws IOException {
    fillPastTwoCheckpoints(alice);
    Device carol = hospital.device("carol");
    long admitted = saved(in(alice).add(carol.user())).index();
    awaitTexts(carol, "routine");
    assertThat(summary(carol).oldest()).isPositive();
    awaitConfirmed(carol, admitted);
    return carol;
  }

  private Device forkBobThenJoinCarol() throws IOException {
    hospital.stopWitness(0);
    diverge(1, 1);
    fillPastTwoCheckpoints(alice);
    Device carol = hospital.device("carol");
    saved(in(alice).add(carol.user()));
    awaitTexts(carol, "routine");
    assertThat(summary(carol).oldest()).isGreaterThan(summary(bob).head().index());
    return carol;
  }
}
