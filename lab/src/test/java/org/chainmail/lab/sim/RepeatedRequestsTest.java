package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Summary;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.client.people.Board;
import org.chainmail.client.store.Keyring;
import org.chainmail.device.ConversationCore;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.device.sending.Founding;
import org.chainmail.device.sending.Repeats;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every kind of request lands once under its id, whatever becomes of the device in between. */
class RepeatedRequestsTest extends RestorableWard {
  private static final UserId ROLE = new UserId("@cardiology");
  private static final Board BOARD = new Board("All staff", "0123abcd");
  private static final SendId ID = new SendId(7, 7);

  private final List<String> failures = new ArrayList<>();

  enum Request {
    SEND,
    NOTICE,
    TEAM_CALL
  }

  RepeatedRequestsTest() {
    super(1);
    site.authority().listRole(ROLE, List.of(nurse.user()), 300);
    NewConversation channel = NewConversation.of(BOARD.titleOf(1), List.of(nurse.user()));
    doctor.run(it -> it.found(channel, it.newSendId(), SendWatcher.NONE));
    settle();
    doctor.backUp();
  }

  @ParameterizedTest
  @EnumSource
  void itLandsOnceThroughCrashesAndCopies(Request kind) {
    Random random = new Random(kind.name().hashCode());
    List<String> asked = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      SendId id = new SendId(1, i);
      asked.add("order " + i);
      for (int tries = 0; tries < 3; tries++) {
        request(kind, id, asked.getLast());
        world.runFor(Duration.ofMillis(1L << random.nextInt(11)));
        restart(random.nextBoolean());
        world.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : 2000));
      }
      settle();
      request(kind, id, asked.getLast());
      settle();
    }

    assertThat(heard()).isEqualTo(asked);
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void otherWordsUnderAUsedIdAreAnErrorEvenInACopy(Request kind) {
    request(kind, ID, "give insulin");
    settle();
    request(kind, ID, "stop insulin");
    settle();
    restart(true);
    settle();
    request(kind, ID, "stop insulin");
    settle();

    assertThat(heard()).containsExactly("give insulin");
    assertThat(failures).containsExactly(Repeats.ID_USED, Repeats.ID_USED);
  }

  @Test
  void otherWordsThatACopyQueuedBeforeItCaughtUpAreRefused() {
    queueInACopy("stop insulin");
    doctor.run(DeviceCore::resume);
    settle();

    assertThat(outcomes.getLast()).isEqualTo(new Outcome.Refused(Refusal.ID_USED));
    assertThat(heard()).containsExactly("give insulin");
  }

  @Test
  void aCopyDoesNotCallARepeatExpiredIfTheFirstWasSaved() {
    queueInACopy("give insulin");
    world.runFor(Duration.ofMinutes(3));
    doctor.run(DeviceCore::resume);
    settle();

    assertThat(outcomes).hasSize(2).allMatch(Outcome.Saved.class::isInstance);
    assertThat(heard()).containsExactly("give insulin");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyFindsItsIdOnEitherSideOfARestore(boolean sentAfter) {
    if (sentAfter) {
      restoreAndGoOn();
    }
    queueInACopy("give insulin");
    if (!sentAfter) {
      restoreAndGoOn();
    }
    doctor.run(DeviceCore::resume);
    settle();
    settle();

    assertThat(heard()).containsExactlyInAnyOrder("we go on", "give insulin");
    assertThat(outcomes).hasSize(3).allMatch(Outcome.Saved.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFirstTeamCallOutlivesItsProcessOrLeavesANotice(boolean inTime) {
    doctor.run(DeviceCore::suspend);
    request(Request.TEAM_CALL, ID, "arrest");
    settle();
    switchOff(doctor);
    world.runFor(Duration.ofMinutes(inTime ? 0 : 3));
    doctor.start();
    settle();

    assertThat(heard()).hasSize(inTime ? 1 : 0);
    assertThat(now(doctor, DeviceCore::notices))
        .filteredOn(it -> it.text().contains("NOT SENT"))
        .hasSize(inTime ? 0 : 1);
  }

  @Test
  @KnownIssue(failsAt = "what the repeat has posted")
  void aCopyDoesNotRepeatAMessageThatHasBeenErased() {
    request(Request.SEND, ID, "give insulin");
    settle();
    change(sister, new Control.Erase(((Outcome.Saved) outcomes.getLast()).index() + 1));
    restart(true);
    settle();
    request(Request.SEND, ID, "give insulin");
    settle();

    assertThat(held(doctor))
        .map(RestorableWard::words)
        .as("what the repeat has posted")
        .doesNotContain("give insulin");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyDoesNotRepeatAFounding(boolean hasCaughtUp) {
    NewConversation bed = NewConversation.of("Bed 4", List.of(nurse.user()));
    for (int i = 0; i < 2; i++) {
      Founding founding = Founding.of(bed, doctor.certificate(), new Random(i));
      doctor.run(it -> it.found(founding, ID, SendWatcher.NONE));
      settle();
      restart(true);
      if (hasCaughtUp) {
        settle();
      }
    }

    List<Summary> named = now(nurse, it -> it.conversationsTitledLike("Bed 4"));
    assertThat(named).as("the wards of that name").hasSize(1);
  }

  @Test
  void otherWordsUnderTheIdOfAMessageThatCannotBeReadAreAnError() {
    request(Request.SEND, ID, "give insulin");
    settle();
    doctor.run(_ -> doctor.rewrite(ward, view -> view.with(Keyring.EMPTY)));
    request(Request.SEND, ID, "stop insulin");
    settle();

    assertThat(failures)
        .as("what the other words are told")
        .containsExactly(Repeats.CANNOT_COMPARE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyComparesWordsOnceItHasTheKeyThatTheOriginalUsed(boolean same) {
    change(sister, new Control.Members(List.of(nurse.user()), List.of()));
    queueInACopy(same ? "give insulin" : "stop insulin");

    doctor.run(DeviceCore::resume);
    settle();

    assertThat(outcomes).hasSize(2);
    assertThat(outcomes.getLast()).isInstanceOf(same ? Outcome.Saved.class : Outcome.Refused.class);
  }

  @Test
  void aCopyDoesNotSeatAgainSomeoneWhoHasSinceBeenRemoved() {
    UserId agency = enrol("agency").user();
    settle();
    List<Control.Seat> seat = List.of(new Control.Seat(agency, false));
    repeatInACopy(
        (it, id) -> it.changeMembers(List.of(), seat, id, SendWatcher.NONE),
        () -> change(sister, new Control.Members(List.of(agency), List.of())));
  }

  @Test
  void norDoesItGiveABedItsLastPatientAgain() {
    BiConsumer<ConversationCore, SendId> clear =
        (it, id) -> it.tag(Optional.empty(), id, SendWatcher.NONE);
    repeatInACopy(
        (it, id) -> it.tag(Optional.of(new Patient("Ada Osei", "123")), id, SendWatcher.NONE),
        () -> sister.run(it -> clear.accept(it.conversation(ward), it.newSendId())));
  }

  @Test
  void aCopyNeverSaysThatItsSendInTheSuccessorIsAnotherConversations() {
    restoreAndGoOn();
    request(Request.SEND, ID, "give insulin");
    settle();

    // As in a copy that has read the successor, and has yet to link the old part to it.
    doctor.run(_ -> doctor.rewriteNote("successor/" + ward, new byte[11]));
    request(Request.SEND, ID, "give insulin");
    settle();

    assertThat(failures).isEmpty();
    assertThat(outcomes).allMatch(Outcome.Saved.class::isInstance);
  }

  private void repeatInACopy(BiConsumer<ConversationCore, SendId> change, Runnable undo) {
    Function<SendId, Outcome> outcomeUnder =
        id -> {
          doctor.run(
              it -> change.accept(it.conversation(ward).requiring(new Condition.NoRepeat()), id));
          settle();
          return now(doctor, it -> it.outcome(id).orElseThrow());
        };
    assertThat(outcomeUnder.apply(ID)).isInstanceOf(Outcome.Saved.class);
    undo.run();
    settle();
    restart(true);

    assertThat(outcomeUnder.apply(ID)).isEqualTo(new Outcome.Refused(Refusal.MAY_BE_A_REPEAT));
    assertThat(outcomeUnder.apply(ID.next())).isInstanceOf(Outcome.Saved.class);
  }

  private void queueInACopy(String words) {
    request(Request.SEND, ID, "give insulin");
    settle();
    restart(true);
    doctor.run(DeviceCore::suspend);
    request(Request.SEND, ID, words);
    settle();
  }

  private void restart(boolean fromACopy) {
    switchOff(doctor);
    if (fromACopy) {
      doctor.restoreAtNextStart();
    }
    doctor.start();
  }

  private void request(Request kind, SendId id, String words) {
    SendWatcher watcher =
        new SendWatcher() {
          @Override
          public void onSettled(Outcome outcome) {
            outcomes.add(outcome);
          }

          @Override
          public void onFailed(ChainmailException why) {
            failures.add(why.getMessage());
          }
        };
    doctor.run(
        it -> {
          try {
            switch (kind) {
              case SEND ->
                  it.conversation(ward)
                      .send(Payload.ofText(words), SendOptions.DEFAULT.withId(id), watcher);
              case NOTICE -> it.boards().post(BOARD, id, words);
              case TEAM_CALL ->
                  it.teamCalls().start(id, Map.of(ROLE, "Cardiology"), Content.of(words));
            }
          } catch (MalformedException e) {
            failures.add(e.getMessage());
          }
        });
  }

  private List<String> heard() {
    return now(nurse, DeviceCore::conversationIds).stream()
        .flatMap(id -> messagesOn(nurse, id).stream())
        .map(RestorableWard::words)
        .filter(words -> !words.isEmpty())
        .toList();
  }
}
