package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.chainmail.client.Device;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Limits;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** Bob is far behind, and the relay is too busy to give him the start of his backlog. */
class LongBacklogTest extends Story {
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

  private void awaitRefusalsOfTheBacklog(int count) {
    toBob.clear();
    eventually()
        .until(() -> toBob.stream().filter(LongBacklogTest::startsBacklog).count() >= count);
  }

  @Test
  void aSendWaitsForTheBacklogAndIsSealedForThoseWhoAreMembersAtItsEnd() throws IOException {
    Device eve = hospital.device("eve");
    saved(in(alice).add(eve.user()));
    say(alice, "welcome");
    awaitTexts(bob, "welcome");
    awaitTexts(eve, "welcome");
    bob.suspend();
    saved(in(alice).remove(eve.user()));
    Queue<Long> told = new ConcurrentLinkedQueue<>();
    bob.listen(
        new DeviceListener() {
          @Override
          public void onMessage(Message message) {
            told.add(message.index());
          }
        });
    long first = say(alice, "routine").index();
    fillBacklog();
    wakeBobBehind();

    Send send = in(bob).send("stop dose");
    awaitRefusalsOfTheBacklog(4);
    assertThat(send.settled()).isNotDone();
    assertThat(status(bob).waitingFor()).contains(Status.Wait.BACKLOG);

    supplyBacklog();
    long index = saved(send).index();
    eventually().until(() -> told.contains(index));
    assertThat(List.copyOf(told)).isEqualTo(LongStream.rangeClosed(first, index).boxed().toList());
    assertThat(summary(bob).head().index()).isEqualTo(index);
    assertThat(status(bob).waitingFor()).isEmpty();
    Entry sent = get(in(bob).entries(index, 1)).getFirst().entry();
    assertThat(get(in(eve).keys()))
        .isNotEmpty()
        .noneMatch(it -> MessageBody.open(it, sent).isPresent());
    assertNoAlarm(alice, bob);
  }

  @Test
  void nothingIsSentOnAChainThatDoesNotExtendTheDevicesOwn() {
    hospital.stopWitness(0); // It would expose the fork before the backlog does.
    relay.fork(ward, bob.user());
    say(bob, "stop dose");
    bob.suspend();
    fillBacklog();
    int attempts = relay.attempts().size();
    relay.reunite(ward);
    Send send = in(bob).send("give dose");
    wakeBobBehind();
    supplyBacklog();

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
    awaitRefusalsOfTheBacklog(2);

    supplyBacklog();
    assertThat(saved(send).index()).isEqualTo(2);
    assertThat(say(bob, "thanks").index()).isEqualTo(head + 1);
  }
}
