package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.chainmail.lab.liar.CompromisedHospital.PATIENCE;

import java.io.IOException;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.Summary;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Level;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Welcome;
import org.junit.jupiter.api.Test;

/** What a relay keeps back shows as behind, which accuses nobody, and stops the member's sends. */
class WithholdingTest extends Story {
  @Test
  void aWithheldLastMessageShowsAsBehindUntilItIsSupplied() throws InterruptedException {
    relay.withhold(ward, bob.user());
    long index = say(alice, "stop dose").index();

    awaitState(Status.State.BEHIND, bob);
    assertThat(status(bob).missing().orElseThrow().from()).isEqualTo(index);
    Send reply = in(bob).send("giving dose");
    get(reply.queued());
    get(bob.heads().check(ward));
    assertThat(relay.attempts()).noneMatch(attempt -> attempt.user().equals(bob.user()));

    relay.reunite(ward);
    saved(reply);
    awaitTexts(bob, "stop dose", "giving dose");
    assertNoAlarm(alice, bob);
  }

  @Test
  void anIsolatedMemberIsBehindEvenIfTheSenderLeftAtOnce() {
    bob.suspend();
    relay.fork(ward, bob.user());
    say(alice, "stop dose");
    alice.close();
    bob.resume();

    awaitState(Status.State.BEHIND, bob);
  }

  @Test
  void nothingIsFoundedWhileEveryShardIsClosedForItCouldNeverBeSaved() {
    bob.suspend();
    await().atMost(PATIENCE).until(() -> !bob.isOnline());
    Welcome closed =
        Welcome.newBuilder()
            .setLevel(Level.NEWEST.number())
            .setShards(1)
            .addClosedShards(0)
            .build();
    relay.tamper(
        bob.user(),
        frame -> frame.hasWelcome() ? frame.toBuilder().setWelcome(closed).build() : frame);
    bob.resume();
    await().atMost(PATIENCE).until(bob::isOnline);

    assertThatThrownBy(() -> create(bob, alice)).hasStackTraceContaining("operator adds shards");
    assertThat(get(bob.conversations())).map(Summary::id).containsExactly(ward);
  }

  @Test
  void aHiddenNewConversationShowsAsBehind() throws IOException {
    Device carol = hospital.device("carol");
    relay.keepInTheDark(carol.user());
    ward = create(alice, carol);

    awaitState(Status.State.BEHIND, carol);
    assertThat(get(carol.conversations())).map(Summary::id).containsExactly(ward);
  }

  @Test
  void aHiddenAdmissionShowsAsBehind() throws IOException {
    Device carol = hospital.device("carol");
    relay.keepInTheDark(carol.user());
    saved(in(alice).add(carol.user()));

    awaitState(Status.State.BEHIND, carol);
  }

  @Test
  void aWithheldRemovalShowsAsBehindToTheOthersAndToWhoeverWasRemoved() throws IOException {
    Device eve = hospital.device("eve");
    ward = create(alice, bob, eve);
    say(alice, "hello");
    awaitTexts(bob, "hello");
    awaitTexts(eve, "hello");
    relay.withhold(ward, bob.user(), eve.user());
    long removal = saved(in(alice).remove(eve.user())).index();

    awaitState(Status.State.BEHIND, bob, eve);
    assertThat(status(eve).missing().orElseThrow().through()).isEqualTo(removal);
  }

  @Test
  void aRollbackThatReusesNoIndexShowsAsBehind() {
    relay.withhold(ward, bob.user());
    long index = say(alice, "stop dose").index();
    relay.show(relay.trunk(ward).through(index - 1));
    relay.reunite(ward);

    awaitState(Status.State.BEHIND, bob);
    assertThat(texts(alice)).endsWith("stop dose");
  }

  @Test
  void callingASendRefusedAndLandingItLaterIsImpossible() {
    relay.hold(_ -> true);
    Send send = in(bob).send("give dose");
    Attempt kept = awaitAttempt(bob, _ -> true);
    int attempts = relay.attempts().size();
    relay.send(bob.user(), kept.rejection(Failure.Reason.BREAKS_RULES));
    eventually().until(() -> relay.attempts().size() > attempts);
    assertThat(send.settled()).isNotDone();

    relay.land(kept);
    assertThat(saved(send).index()).isEqualTo(kept.append().getIndex());
  }

  @Test
  void landingASendAfterTheChainRefusedItIsABrokenLink() {
    relay.hold(attempt -> attempt.entries().getFirst().header().kind() == Kind.MESSAGE);
    Send send = in(bob).send("give dose");
    Attempt kept = awaitAttempt(bob, _ -> true);
    // Bob signs for the position after his own void, as any offer can make him do.
    ChainState before = relay.trunk(ward).state();
    Head afterVoid =
        Entry.unsigned(before, bob.certificate(), 1, Kind.VOID, Hash.ZERO, new byte[0])
            .headAfter(before.head());
    relay.send(bob.user(), kept.offer(afterVoid));
    Attempt relinked = awaitAttempt(bob, attempt -> attempt.previous().equals(afterVoid));
    send.cancel();
    assertThat(get(send.settled())).isEqualTo(new Outcome.Refused(Refusal.CANCELLED));
    assertThat(relay.trunk(ward).state().head()).isEqualTo(afterVoid);

    relay.show(relay.trunk(ward).forcing(relinked.entries()));
    awaitState(Status.State.BROKEN_LINK, alice);
    assertThat(texts(alice)).containsExactly("good morning");
  }
}
