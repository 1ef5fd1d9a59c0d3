package org.chainmail.lab.liar;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Status;
import org.chainmail.client.content.Content;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Limits;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** Bob is far behind, and the relay is too busy to give him the start of his backlog. */
class SendingAheadTest extends Story {
  private static final int BACKLOG = 8 * Limits.CHECKPOINT_INTERVAL + 200;

  private final Queue<RelayFrame> toBob = new ConcurrentLinkedQueue<>();

  private void fillBacklog() {
    saved(IntStream.range(0, BACKLOG).mapToObj(_ -> in(alice).send("routine")).toList().getLast());
  }

  private void wakeBobBehind() {
    Failure busy = Failure.newBuilder().setReason(Failure.Reason.BUSY).build();
    relay.tamper(
        bob.user(),
        frame -> {
          toBob.add(frame);
          return startsBacklog(frame) ? frame.toBuilder().setFailure(busy).build() : frame;
        });
    bob.resume();
  }

  private static boolean startsBacklog(RelayFrame frame) {
    return frame.hasDelivery() && frame.getDelivery().getIndex() < Limits.CHECKPOINT_INTERVAL;
  }

  private void supplyBacklog() {
    relay.tamper(bob.user(), frame -> frame);
  }

  @Test
  void sendsAreSavedFirstUnderTheNewestKeyAndThenEveryMessageIsToldInOrder() throws IOException {
    Device eve = hospital.device("eve");
    saved(in(alice).add(eve.user()));
    long last = say(alice, "welcome").index();
    awaitTexts(bob, "welcome");
    awaitTexts(eve, "welcome");
    bob.suspend();
    Queue<Long> told = new ConcurrentLinkedQueue<>();
    bob.listen(
        new DeviceListener() {
          @Override
          public void onMessage(Message message) {
            message.text().ifPresent(_ -> told.add(message.index()));
          }
        });
    saved(in(alice).remove(eve.user()));
    long first = say(alice, "routine").index();
    fillBacklog();
    wakeBobBehind();

    say(bob, "stop dose");
    long newest = say(bob, "give fluids").index();
    assertThat(summary(bob).head().index()).isEqualTo(last);
    assertThat(told).isEmpty();
    awaitTexts(alice, "stop dose", "give fluids");
    Entry sent = get(in(alice).entries(newest, 1)).getFirst().entry();
    assertThat(get(in(eve).keys()))
        .isNotEmpty()
        .noneMatch(it -> MessageBody.open(it, sent).isPresent());

    supplyBacklog();
    eventually().until(() -> told.contains(newest));
    assertThat(List.copyOf(told)).isEqualTo(LongStream.rangeClosed(first, newest).boxed().toList());
    say(bob, "thanks");
    awaitTexts(alice, "stop dose", "give fluids", "thanks");
    assertNoAlarm(alice, bob);
  }

  @Test
  void anUrgentMessageWakesWhoeverIsAMemberNow() throws IOException {
    Device eve = hospital.device("eve");
    saved(in(alice).add(eve.user()));
    Credentials credentials = hospital.credentialsOf(bob);
    DeviceStore store = new MemoryStore();
    bob.close();
    try (Device reopened = Device.with(credentials, store).open()) {
      bob = reopened;
      say(alice, "welcome");
      awaitTexts(bob, "welcome");
      bob.suspend();
      saved(in(alice).remove(eve.user()));
      saved(in(alice).add(hospital.device("carol").user()));
      fillBacklog();
      wakeBobBehind();

      saved(Content.of("come now").asUrgent().sendTo(in(bob), SendOptions.DEFAULT));
    }
    // The authority takes no requests here, so the names are still due.
    assertThat(new String(store.note("to-wake"), ISO_8859_1))
        .contains("alice", "carol")
        .doesNotContain("eve");
  }

  @Test
  void afterARevocationTheBacklogIsReadFirst() throws IOException {
    Device eve = hospital.device("eve");
    saved(in(alice).add(eve.user()));
    say(alice, "welcome");
    awaitTexts(bob, "welcome");
    bob.suspend();
    hospital.authority().revoke(eve.user(), eve.certificate().id());
    awaitRevocation(alice, eve);
    fillBacklog();
    wakeBobBehind();
    awaitRevocation(bob, eve);

    assertBobsSendWaitsForTheBacklog();
  }

  @Test
  void inASuccessorTheBacklogIsReadFirst() {
    relay.fork(ward, bob.user());
    writeAtOnce();
    awaitEvidence(alice, bob);
    Send founding = get(in(alice).continueInSuccessor());
    saved(founding);
    ward = founding.conversation().id();
    say(alice, "welcome");
    awaitTexts(bob, "welcome");
    bob.suspend();
    fillBacklog();
    wakeBobBehind();

    assertBobsSendWaitsForTheBacklog();
  }

  private void awaitRevocation(Device told, Device revoked) {
    eventually().until(() -> get(told.audit()).revoked().test(revoked.certificate().id()));
  }

  private void assertBobsSendWaitsForTheBacklog() {
    Send send = in(bob).send("stop dose");
    toBob.clear();
    eventually().until(() -> toBob.stream().filter(SendingAheadTest::startsBacklog).count() >= 4);
    assertThat(send.settled()).isNotDone();

    supplyBacklog();
    assertThat(saved(send).index()).isLessThanOrEqualTo(summary(bob).head().index());
    awaitTexts(alice, "stop dose");
    assertNoAlarm(alice, bob);
  }

  @Test
  void nothingIsSentOnAChainThatDoesNotExtendTheDevicesOwn() {
    relay.fork(ward, bob.user());
    say(bob, "stop dose");
    bob.suspend();
    fillBacklog();
    int attempts = relay.attempts().size();
    relay.reunite(ward);
    Send send = in(bob).send("give dose");
    wakeBobBehind();

    assertThat(get(send.settled())).isInstanceOf(Outcome.Refused.class);
    awaitState(Status.State.FORKED, bob);
    assertThat(relay.attempts()).hasSize(attempts);
  }

  @Test
  void aSendThatLandedUnheardInTheBacklogIsNotSentAgain() {
    relay.hold(_ -> true);
    Send send = in(bob).send("stop dose");
    Attempt attempt = awaitAttempt(bob, _ -> true);
    bob.suspend();
    eventually().until(() -> !bob.isOnline());
    relay.land(attempt);
    relay.hold(_ -> false);
    awaitTexts(alice, "stop dose");
    fillBacklog();
    long head = summary(alice).head().index();
    wakeBobBehind();
    // Of the checkpoint's signer, of the epoch, and of its own head.
    eventually().until(() -> toBob.stream().filter(RelayFrame::hasProofs).count() >= 3);
    get(bob.note("")); // One more step, in which it could go wrong.

    supplyBacklog();
    assertThat(saved(send).index()).isEqualTo(2);
    assertThat(say(bob, "thanks").index()).isEqualTo(head + 1);
  }

  @Test
  void aRelayThatDropsWhatWasSentAheadIsCaughtEvenAfterARestart() {
    Credentials credentials = hospital.credentialsOf(bob);
    DeviceStore store = new MemoryStore();
    bob.close();
    bob = Device.with(credentials, store).open();
    awaitTexts(bob, "good morning");
    bob.suspend();
    fillBacklog();
    wakeBobBehind();
    relay.fork(ward, alice.user());
    long index = say(bob, "stop dose").index();
    bob.close();
    relay.show(relay.branchOf(ward, alice.user()));
    relay.reunite(ward);
    assertThat(say(alice, "give dose").index()).isEqualTo(index);

    supplyBacklog();
    try (Device reopened = Device.with(credentials, store).open()) {
      awaitEvidence(reopened);
    }
  }
}
