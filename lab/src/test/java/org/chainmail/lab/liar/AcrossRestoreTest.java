package org.chainmail.lab.liar;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Unsent;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.RestoreNotice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What becomes of sends, and of a hold, when the relay is restored. Nobody lies. */
class AcrossRestoreTest extends RestoreStory {
  private static final SendOptions PATIENT = SendOptions.DEFAULT.withExpiry(Duration.ofHours(1));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSendThatLeftStaysOnTheOldChainAndIsSavedIfItComesBack(boolean cancelled)
      throws IOException {
    relay.hold(attempt -> attempt.user().equals(alice.user()));
    Send give = in(alice).send("give dose", PATIENT);
    Attempt inADrawer = awaitAttempt(alice, it -> it.previous().equals(summary(alice).head()));
    if (cancelled) {
      give.cancel();
    }
    announceRestore(alice, bob);

    assertThat(get(give.settled())).isEqualTo(Outcome.UNKNOWN);
    assertThat(get(in(alice).unsent()))
        .singleElement()
        .returns(Payload.ofText("give dose"), Unsent::payload);
    say(bob, "stop dose");
    assertThat(get(inSuccessor(alice).unsent())).map(Unsent::id).containsExactly(give.id());
    relay.land(inADrawer);

    eventually().until(() -> get(alice.outcome(give.id())).orElseThrow() instanceof Outcome.Saved);
    assertThat(get(in(alice).unsent())).isEmpty();
    assertThat(get(alice.notices())).isEmpty();
    for (Device device : List.of(alice, bob)) {
      assertThat(history(device))
          .map(it -> it.text().orElseThrow())
          .containsExactly("good morning", "give dose", "stop dose");
    }
  }

  @Test
  void aRemovalThatLeftIsMadeAgainAheadOfWhatWaitedBehindIt() throws IOException {
    Forger eve = new Forger(hospital.enrol("eve", "eve"));
    saved(in(alice).add(eve.user()));
    relay.hold(attempt -> attempt.entries().getFirst().header().conversation().equals(ward));
    Send removal = in(alice).remove(eve.user());
    awaitAttempt(alice, it -> it.previous().equals(summary(alice).head()));
    Send secret = in(alice).send("now that Eve has gone", PATIENT);

    announceRestore(alice);

    long index = saved(secret).index();

    ConversationId next = inSuccessor(alice).id();
    assertThat(get(removal.settled())).isEqualTo(Outcome.UNKNOWN);
    assertThat(relay.trunk(next).state().access().isMember(eve.user())).isFalse();
    assertThat(
            Loot.of(relay, next, List.of(eve), List.of()).opens(relay.trunk(next).entryAt(index)))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSendThatNeverLeftMovesWithWhatItsAuthorHadSeen(boolean missedOne) throws IOException {
    long seen = summary(alice).shown();
    if (missedOne) {
      say(bob, "stop dose");
    }
    announceRestore(alice, bob);

    Send strict = in(alice).send("strictly", PATIENT.withStrict(true).withSeen(seen));
    Send give = in(alice).send("give dose", PATIENT.withSeen(seen));

    saved(give);
    assertThat(get(strict.settled()).equals(new Outcome.Refused(Refusal.POSITION_TAKEN)))
        .isEqualTo(missedOne);
    for (Device device : List.of(alice, bob)) {
      assertThat(history(device).getLast())
          .returns(Optional.of("give dose"), Message::text)
          .returns(missedOne, Message::crossed);
    }
  }

  @Test
  void aHoldStandsInTheSuccessorWithoutTheKeeperUntilSheLiftsIt() throws IOException {
    Device keeper = hospital.device("records");
    nameKeeper("records", alice);
    awaitSeat(keeper);
    saved(in(keeper).hold(true));
    goOffline(keeper);
    announceRestore(alice, bob);
    long index = say(alice, "evidence").index();

    assertThat(get(inSuccessor(alice).eraseBefore(index + 1).settled()))
        .isEqualTo(new Outcome.Refused(Refusal.ON_HOLD));

    keeper.resume();
    eventually().until(() -> get(inSuccessor(keeper).summary()).charter().isKeeper(keeper.user()));
    saved(inSuccessor(keeper).hold(false));
    say(bob, "it stays lifted");
    get(inSuccessor(alice).catchUp());
    saved(inSuccessor(alice).eraseBefore(index + 1));
  }

  @Test
  void everyDeviceFollowsTheEarlierOfTwoSuccessorsWhicheverItMetFirst() throws IOException {
    Forger carol = new Forger(hospital.enrol("carol", "carol"));
    saved(in(alice).add(carol.user()));
    Branch lost = successorBy(carol, relay.trunk(ward));
    RestoreNotice second =
        announceRestore(
            Map.of(ward.shard(), shardAfter(2), shardAfter(1), shardAfter(2)), alice, bob);
    ConversationId rival = lead(bob, successorBy(carol, relay.trunk(ward), second));

    lead(bob, lost);

    assertThat(get(bob.conversation(rival).send("to the wrong half").settled()))
        .isEqualTo(new Outcome.Refused(Refusal.RESTORED));
  }
}
