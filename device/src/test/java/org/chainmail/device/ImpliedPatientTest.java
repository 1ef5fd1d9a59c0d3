package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.ChainmailException;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Spans;
import org.chainmail.client.content.Citation;
import org.chainmail.client.content.Condition;
import org.chainmail.client.content.Content;
import org.chainmail.client.content.Patient;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a program sends stays with the patient whom it was written for. */
class ImpliedPatientTest {
  private static final Patient JANE = new Patient("Jane Doe", "4711");
  private static final Patient JOHN = new Patient("John Roe", "9922");

  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");
  private final TestDevice phone = ward.enrol("nurse");
  private final TestDevice tablet = ward.enrol("nurse");
  private final ConversationId id = ward.found(doctor, phone);

  @Test
  void aMessageNamesItsConversationsPatientAndAReplyThatOfItsQuestion() {
    tag(JANE);
    SendId order = phone.send(id, "morphine");
    ward.settle();
    tag(JOHN);

    List<ChainmailException> failures = new ArrayList<>();
    SendWatcher repeat = SendWatcher.untilSaved("refused", Callback.of(_ -> {}, failures::add));
    SendOptions again = SendOptions.DEFAULT.withId(order);
    phone.step(() -> phone.core.conversation(id).send(Payload.ofText("morphine"), again, repeat));
    doctor.send(id, Content.of("given").citing(Citation.of(Citation.Kind.REPLY, saved(order))));
    ward.settle();

    assertThat(failures).isEmpty();
    assertThat(tablet.texts).hasSize(2).allMatch(text -> text.contains(JANE.label()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"by default", "declared", "skipped", "renaming"})
  void anOrderIsNotGivenAPatientOfWhomNoMessageToldItsAuthor(String how) {
    long last = retagAfterAQuestion();
    SendOptions options = SendOptions.DEFAULT;
    switch (how) {
      case "declared" -> options = options.withSeen(last);
      case "skipped" -> {
        doctor.send(id, "fluids?");
        ward.settle();
        options = options.withSeen(last + 1).withSkipped(Spans.of(last + 1, last + 1));
      }
      case "renaming" -> {
        List<Control.Seat> admin = List.of(new Control.Seat(phone.user(), true));
        doctor.step(
            () ->
                doctor
                    .core
                    .conversation(id)
                    .changeRights(admin, doctor.core.newSendId(), SendWatcher.NONE));
        ward.settle();
        phone.step(
            () ->
                phone
                    .core
                    .conversation(id)
                    .rename("Bed 9", phone.core.newSendId(), SendWatcher.NONE));
      }
      default -> {}
    }

    SendId order = phone.send(id, "10 units", options);
    ward.settle();

    assertThat(phone.outcomes.get(order)).isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a message", "the tag", "the title"})
  void itIsOnceItsAuthorHasRead(String what) {
    long tagged = retagAfterAQuestion() - 1;
    if (what.equals("a message")) {
      doctor.send(id, "fluids?");
      ward.settle();
    }

    SendId order =
        switch (what) {
          case "the tag" -> phone.send(id, "10 units", SendOptions.DEFAULT.withSeen(tagged));
          case "the title" ->
              phone.send(id, Content.of("10 units"), new Condition.About(Optional.of(JOHN)));
          default -> phone.send(id, "10 units");
        };
    ward.settle();

    assertThat(saved(order).content().flatMap(Content::patient)).contains(JOHN);
  }

  @Test
  void aLongFeedDoesNotHideTheMessageThatNamedThePatient() {
    retagAfterAQuestion();
    feed(1100);
    SendId early = phone.send(id, "5 units");
    ward.settle();
    doctor.send(id, "fluids?");
    feed(1100);

    SendId order = phone.send(id, "10 units");
    ward.settle();

    assertThat(phone.outcomes.get(early)).isEqualTo(new Outcome.Refused(Refusal.PATIENT_CHANGED));
    assertThat(phone.outcomes.get(order)).isInstanceOf(Outcome.Saved.class);
    assertThat(saved(order).content().flatMap(Content::patient)).contains(JOHN);
  }

  private void feed(int messages) {
    for (int i = 1; i <= messages; i++) {
      doctor.send(id, "pulse", SendOptions.DEFAULT.asFeed());
      if (i % 50 == 0) {
        ward.settle();
      }
    }
  }

  /** Gives the index of a message that follows the new tag, and names nobody. */
  private long retagAfterAQuestion() {
    tag(JANE);
    doctor.send(id, "insulin?");
    tag(JOHN);
    SendId news = doctor.send(id, "the lifts are out", SendOptions.DEFAULT.asFeed());
    ward.settle();
    return ((Outcome.Saved) doctor.outcomes.get(news)).index();
  }

  @Test
  void aFeedsMessageIsGivenNoPatient() {
    tag(JANE);

    phone.send(id, "Okafor: K 6.9", SendOptions.DEFAULT.asFeed());
    ward.settle();

    assertThat(doctor.texts).containsExactly("Okafor: K 6.9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"retags", "withdraws", "rewords"})
  void aCorrectionIsRefusedIfAnotherDeviceHasChangedItsPatientOrWithdrawnIt(String other) {
    SendId first = phone.send(id, Content.of("10 mg").about(JANE));
    ward.settle();
    Message order = saved(first);
    phone.cutOff();
    tablet.send(
        id,
        switch (other) {
          case "retags" -> Content.of("2 mg").about(JOHN).correcting(order);
          case "withdraws" -> Content.withdrawing(order);
          default -> Content.of("2 mg").correcting(order);
        });
    ward.pass(Duration.ofSeconds(1));

    SendId late = phone.send(id, Content.of("5 mg").correcting(order));
    phone.reachable = true;
    phone.open();
    ward.pass(Duration.ofMinutes(1));

    if (other.equals("rewords")) {
      assertThat(phone.outcomes.get(late)).isInstanceOf(Outcome.Saved.class);
    } else {
      assertThat(phone.outcomes.get(late)).isEqualTo(new Outcome.Refused(Refusal.CORRECTED_SINCE));
    }
  }

  private Message saved(SendId send) {
    long index = ((Outcome.Saved) phone.outcomes.get(send)).index();
    return phone.call(it -> it.conversation(id).history().messageAt(index).orElseThrow());
  }

  private void tag(Patient patient) {
    doctor.step(
        () ->
            doctor
                .core
                .conversation(id)
                .tag(Optional.of(patient), doctor.core.newSendId(), SendWatcher.NONE));
    ward.settle();
  }
}
