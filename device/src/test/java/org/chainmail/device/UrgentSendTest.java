package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.relay.DeviceFrame;
import org.junit.jupiter.api.Test;

/** What the authority is told about an urgent message, and when. */
class UrgentSendTest {
  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");
  private final TestDevice nurse = ward.enrol("nurse");
  private final ConversationId id = ward.found(doctor, nurse);

  @Test
  void itsWakingIsArmedBeforeItLeavesAndSettledOnceItIsSaved() throws IOException {
    sendUrgent();
    assertThat(nurse.texts).isEmpty();

    Wake.Armed armed = answerAuthority().getArmed(0);
    assertThat(armed.getUsersList()).containsExactly("nurse");
    assertThat(nurse.texts).hasSize(1);

    doctor.open();
    ward.settle();
    Wake saved = answerAuthority();
    assertThat(saved.getUsersList()).containsExactly("nurse");
    assertThat(saved.getSettledList()).containsExactly(armed.getSend());
  }

  @Test
  void aSilentAuthorityHoldsItOnlyBriefly() {
    SendId send = sendUrgent();
    ward.pass(Duration.ofSeconds(1));
    assertThat(doctor.outcomes.get(send)).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void oneThatWasStillHeldWhenTheSignalWentIsKnownNotToHaveLeft() {
    SendId send = sendUrgent();
    doctor.cutOff();

    ward.pass(Duration.ofMinutes(3));

    assertThat(doctor.outcomes.get(send)).isEqualTo(new Outcome.Refused(Refusal.EXPIRED));
  }

  @Test
  void aRefusalDisarmsItAndWakesNobody() throws IOException {
    ward.relay.loses = DeviceFrame::hasAppend;
    SendId send = sendUrgent();
    Wake.Armed armed = answerAuthority().getArmed(0);

    ward.relay.loses = _ -> false;
    doctor.step(() -> doctor.core.conversation(id).cancel(send));
    ward.settle();

    assertThat(doctor.outcomes.get(send)).isEqualTo(new Outcome.Refused(Refusal.CANCELLED));
    assertThat(answerAuthority()).isEqualTo(Wake.newBuilder().addSettled(armed.getSend()).build());
  }

  @Test
  void aCorrectionThatKeepsAnUrgencyOfWhichItDidNotKnowWakesItsReaders() throws IOException {
    TestDevice desk = ward.enrol("doctor");
    doctor.send(id, "K 5.4");
    ward.pass(Duration.ofSeconds(5));
    Message first = doctor.call(it -> it.conversation(id).history().messageAt(1)).orElseThrow();
    doctor.cutOff();
    send(desk, Content.of("K 6.4").correcting(first).asUrgent());
    ward.pass(Duration.ofSeconds(5));
    SendId third = send(doctor, Content.of("K 7.4").correcting(first));

    doctor.reachable = true;
    ward.pass(Duration.ofSeconds(10));
    assertThat(doctor.outcomes.get(third)).isInstanceOf(Outcome.Saved.class);

    doctor.open();
    ward.settle();
    assertThat(answerAuthority().getUsersList()).containsExactly("nurse");
  }

  private SendId sendUrgent() {
    return send(doctor, Content.of("Bed 4").asUrgent());
  }

  private SendId send(TestDevice device, Content call) {
    SendId send =
        device.call(
            it ->
                it.conversation(id).send(call.toPayload(), SendOptions.DEFAULT, SendWatcher.NONE));
    ward.settle();
    return send;
  }

  private Wake answerAuthority() throws IOException {
    TestHost.Dialled dial =
        doctor.host.dialled.stream()
            .filter(it -> it.server == ServerRole.AUTHORITY && !it.closed)
            .findFirst()
            .orElseThrow();
    doctor.step(dial.events::onOpen);
    AuthorityRequest request = AuthorityRequest.parseFrom(dial.written.remove());
    AuthorityReply done =
        AuthorityReply.newBuilder().setRequest(request.getRequest()).setDone(true).build();
    doctor.step(() -> dial.events.onFrame(done.toByteArray()));
    ward.settle();
    return request.getWake();
  }
}
