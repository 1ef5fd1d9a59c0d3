package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.chainmail.client.Message;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.authority.Wake;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.RelayFrame;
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
    SendId third = correctWithoutKnowingOfAnUrgentVersion();

    doctor.reachable = true;
    ward.pass(Duration.ofSeconds(10));
    assertThat(doctor.outcomes.get(third)).isInstanceOf(Outcome.Saved.class);

    doctor.open();
    ward.settle();
    assertThat(answerAuthority().getUsersList()).containsExactly("nurse");
  }

  @Test
  void suchACorrectionIsArmedToo() throws IOException {
    SendId third = correctWithoutKnowingOfAnUrgentVersion();
    ward.relay.loses = DeviceFrame::hasAppend;
    doctor.reachable = true;
    doctor.open();
    ward.settle();

    assertThat(authorityDial()).isPresent();
    Wake.Armed armed = answerAuthority().getArmed(0);
    assertThat(armed.getUsersList()).containsExactly("nurse");

    ward.relay.loses = _ -> false;
    doctor.step(() -> doctor.core.conversation(id).cancel(third));
    ward.settle();
    assertThat(answerAuthority()).isEqualTo(Wake.newBuilder().addSettled(armed.getSend()).build());
  }

  @Test
  void aCorrectionThatWasSealedBeforeTheUrgentVersionIsArmedWhenItsDeviceReturns()
      throws IOException {
    TestDevice desk = ward.enrol("doctor");
    Message first = firstVersion();
    ward.relay.loses = DeviceFrame::hasAppend;
    send(doctor, Content.of("K 7.4").correcting(first));
    doctor.cutOff();
    ward.relay.loses = _ -> false;
    send(desk, Content.of("K 6.4").correcting(first).asUrgent());
    ward.pass(Duration.ofMinutes(1));

    doctor.reachable = true;
    while (!doctor.isConnected()) {
      ward.pass(Duration.ofMillis(100));
    }

    assertThat(nurse.texts).hasSize(2);
    assertThat(answerAuthority().getArmed(0).getUsersList()).containsExactly("nurse");
  }

  @Test
  void aCorrectionIsRepeatedThoughItsDeviceIsAlwaysJustBehindABusyWard() {
    Message first = firstVersion();
    ward.relay.loses = DeviceFrame::hasAppend;
    SendId send = send(doctor, Content.of("K 4.5").correcting(first));
    ward.pass(Duration.ofSeconds(3));
    ward.relay.loses = DeviceFrame::hasRead;
    doctor.onTheWay =
        frame -> {
          RelayFrame.Builder ahead = frame.toBuilder();
          if (frame.hasDelivery()) {
            ahead.getDeliveryBuilder().setHead(frame.getDelivery().getHead() + 1);
          }
          return Optional.of(ahead.build());
        };

    for (int i = 0; i < 200; i++) {
      nurse.send(id, "obs");
      ward.pass(Duration.ofMillis(100));
    }

    assertThat(doctor.outcomes.get(send)).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void aCorrectionOfWhatWasNeverUrgentDoesNotWaitForTheAuthority() {
    SendId send = send(doctor, Content.of("K 4.5").correcting(firstVersion()));
    assertThat(doctor.outcomes.get(send)).isInstanceOf(Outcome.Saved.class);
  }

  private SendId correctWithoutKnowingOfAnUrgentVersion() {
    TestDevice desk = ward.enrol("doctor");
    Message first = firstVersion();
    doctor.cutOff();
    send(desk, Content.of("K 6.4").correcting(first).asUrgent());
    ward.pass(Duration.ofSeconds(5));
    return send(doctor, Content.of("K 7.4").correcting(first));
  }

  private Message firstVersion() {
    doctor.send(id, "K 5.4");
    ward.pass(Duration.ofSeconds(5));
    return doctor.call(it -> it.conversation(id).history().messageAt(1)).orElseThrow();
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

  private Optional<TestHost.Dialled> authorityDial() {
    return doctor.host.dialled.stream()
        .filter(it -> it.server == ServerRole.AUTHORITY && !it.closed)
        .findFirst();
  }

  private Wake answerAuthority() throws IOException {
    TestHost.Dialled dial = authorityDial().orElseThrow();
    doctor.step(() -> dial.events.onOpen(Hash.ZERO));
    AuthorityRequest request = AuthorityRequest.parseFrom(dial.written.remove());
    AuthorityReply done =
        AuthorityReply.newBuilder().setRequest(request.getRequest()).setDone(true).build();
    doctor.step(() -> dial.events.onFrame(done.toByteArray()));
    ward.settle();
    return request.getWake();
  }
}
