package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Overruled;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.UnsentChange;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What ends otherwise than its author meant. */
class SetbacksTest {
  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");
  private final TestDevice nurse = ward.enrol("nurse");
  private final ConversationId id = ward.found(doctor, nurse);

  @Test
  void aNoticeNamesAChatThatHasNoTitleByItsColleague() {
    SendId founding = doctor.call(DeviceCore::newSendId);
    NewConversation draft = NewConversation.ofAdmins("", List.of(nurse.user()));
    doctor.step(() -> doctor.core.found(draft, founding, SendWatcher.NONE));
    ward.settle();
    ConversationId chat = ((Outcome.Saved) doctor.outcomes.get(founding)).receipt().conversation();
    doctor.cutOff();
    SendId removal = doctor.call(DeviceCore::newSendId);
    doctor.step(
        () ->
            doctor
                .core
                .conversation(chat)
                .changeMembers(List.of(nurse.user()), List.of(), removal, SendWatcher.NONE));

    ward.pass(Duration.ofMinutes(3));

    assertThat(doctor.call(DeviceCore::notices))
        .singleElement()
        .matches(it -> it.text().startsWith("In your chat with nurse, your change"));
  }

  @Test
  void aRemovalThatExpiresIsListedAndLeavesANotice() {
    doctor.cutOff();
    SendId removal = removeNurse();
    assertThat(changes()).singleElement().returns(Outcome.PENDING, UnsentChange::outcome);

    ward.pass(Duration.ofMinutes(3));

    assertThat(changes())
        .singleElement()
        .returns("remove nurse", UnsentChange::description)
        .returns(new Outcome.Refused(Refusal.EXPIRED), UnsentChange::outcome);
    assertThat(doctor.call(DeviceCore::notices))
        .singleElement()
        .matches(it -> it.text().contains("(remove nurse) was NOT MADE"));
    doctor.step(() -> doctor.core.conversation(id).dismiss(removal));
    assertThat(changes()).isEmpty();
    assertThat(doctor.call(DeviceCore::notices)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSendThatWentByTitleInAnOutageGoesOnlyIfTheTitleStands(boolean renamed) {
    nurse.cutOff();
    if (renamed) {
      doctor.step(
          () ->
              doctor
                  .core
                  .conversation(id)
                  .rename("Gone", doctor.core.newSendId(), SendWatcher.NONE));
      ward.settle();
    }
    String title = nurse.call(core -> core.conversation(id).summary().orElseThrow().title());
    SendId insulin = nurse.send(id, Content.of("insulin"), new Condition.Titled(title));

    nurse.reachable = true;
    ward.pass(Duration.ofMinutes(1));
    nurse.send(id, "later");
    ward.settle();

    assertThat(nurse.outcomes.get(insulin).equals(new Outcome.Refused(Refusal.RENAMED)))
        .isEqualTo(renamed);
    assertThat(doctor.texts).isEqualTo(renamed ? List.of("later") : List.of("insulin", "later"));
  }

  @Test
  void aSendIsNotRefusedOnAnAnswerFromBeforeItWasWritten() {
    removeNurse();
    ward.settle();
    List<RelayFrame> delayed = new ArrayList<>();
    nurse.onTheWay =
        frame -> {
          delayed.add(frame);
          return Optional.empty();
        };
    nurse.send(id, "too early");
    ward.settle();
    List<Control.Seat> seat = List.of(new Control.Seat(nurse.user(), false));
    doctor.step(
        () ->
            doctor
                .core
                .conversation(id)
                .changeMembers(List.of(), seat, doctor.core.newSendId(), SendWatcher.NONE));
    ward.settle();

    nurse.send(id, "back again");
    nurse.onTheWay = Optional::of;
    nurse.inbox.addAll(delayed);
    ward.pass(Duration.ofSeconds(30));

    assertThat(doctor.texts).contains("back again");
  }

  @Test
  void aRemarkOutlastsTheVoidOfAMessageThatItTravelledWith() {
    SendId order = doctor.send(id, "give 5 mg");
    ward.settle();
    doctor.step(() -> doctor.core.conversation(id).cancel(order));
    Overruled went =
        doctor.call(
            core -> {
              doctor.send(id, "pulse 80", SendOptions.DEFAULT.withExpiry(Duration.ofSeconds(3)));
              return core.conversation(id).explainOverruled().getFirst();
            });
    doctor.connection.written.clear();
    doctor.cutOff();
    ward.pass(Duration.ofSeconds(10));

    doctor.reachable = true;
    ward.pass(Duration.ofMinutes(1));

    assertThat(doctor.outcomes.get(Citation.remarkOn(went).remarkId()))
        .isInstanceOf(Outcome.Saved.class);
    assertThat(nurse.texts).hasSize(2).doesNotContain("pulse 80");
  }

  @Test
  void aSecondRemovalOfOnePersonEndsNoMembership() {
    removeNurse();
    removeNurse();
    ward.settle();

    List<Item> items = doctor.call(core -> core.conversation(id).history().between(1, 10));
    assertThat(items)
        .map(it -> ((MembershipChange) it).leavers())
        .containsExactly(List.of(nurse.user()), List.of());
  }

  private SendId removeNurse() {
    SendId send = doctor.call(DeviceCore::newSendId);
    doctor.step(
        () ->
            doctor
                .core
                .conversation(id)
                .changeMembers(List.of(nurse.user()), List.of(), send, SendWatcher.NONE));
    return send;
  }

  private List<UnsentChange> changes() {
    return doctor.call(core -> core.conversation(id).unsentChanges());
  }
}
