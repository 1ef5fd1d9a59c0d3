package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Trouble;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Done;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Resync;
import org.junit.jupiter.api.Test;

class ConnectingTest {
  private final TestWard ward = new TestWard(1);
  private final TestDevice doctor = ward.enrol("doctor");
  private final TestDevice nurse = ward.enrol("nurse");
  private final ConversationId id = ward.found(doctor, nurse);

  @Test
  void anIdleDeviceOnlyPings() {
    int before = ward.relay.received.size();
    ward.pass(Duration.ofMinutes(1));

    assertThat(ward.relay.received.stream().skip(before))
        .allMatch(DeviceFrame::hasPing)
        .hasSizeBetween(2 * 11, 2 * 13);
  }

  @Test
  void aSilentNodeIsLeftForTheOtherWithoutLosingTheSend() {
    TestHost.Dialled first = doctor.connection;
    ward.relay.loses = _ -> doctor.connection.equals(first);
    doctor.send(id, "stop dose");
    ward.pass(Duration.ofSeconds(1));

    assertThat(doctor.connection.address).isNotEqualTo(first.address);
    assertThat(first.closed).isTrue();
    assertThat(nurse.texts).containsExactly("stop dose");
  }

  @Test
  void whatWasMissedOrQueuedOfflineFollowsTheReturn() {
    nurse.cutOff();
    doctor.send(id, "stop dose");
    nurse.send(id, "done");
    ward.pass(Duration.ofSeconds(30));
    assertThat(nurse.core.trouble()).contains(Trouble.NO_CONNECTION);

    nurse.reachable = true;
    ward.pass(Duration.ofSeconds(1));
    assertThat(nurse.texts).containsExactly("stop dose", "done").isEqualTo(doctor.texts);
  }

  @Test
  void aDeviceThatStaysInTouchSendsWhileItsSyncWaits() {
    ward.relay.loses = DeviceFrame::hasSync;
    doctor.inbox.add(RelayFrame.newBuilder().setResync(Resync.getDefaultInstance()).build());
    ward.pass(Duration.ofSeconds(20));
    doctor.send(id, "stop dose");
    ward.settle();
    assertThat(nurse.texts).containsExactly("stop dose");

    doctor.cutOff();
    ward.pass(Duration.ofSeconds(30));
    doctor.reachable = true;
    doctor.send(id, "give dose");
    ward.pass(Duration.ofSeconds(3));
    assertThat(nurse.texts).as("after a long absence").containsExactly("stop dose");
  }

  @Test
  void whatIsMissedInAChangeOfNodeIsNotReadWhileTheSyncMayBringIt() {
    nurse.cutOff();
    doctor.send(id, "stop dose");
    ward.settle();
    ward.relay.loses = DeviceFrame::hasSync;
    nurse.reachable = true;
    ward.pass(Duration.ofSeconds(1));
    ward.relay.received.clear();
    doctor.send(id, "give dose");
    ward.pass(Duration.ofSeconds(1));
    assertThat(ward.relay.received).noneMatch(DeviceFrame::hasRead);

    ward.relay.loses = _ -> false;
    ward.pass(Duration.ofSeconds(10));
    assertThat(nurse.texts).containsExactly("stop dose", "give dose");
  }

  @Test
  void aRunIsNotRepeatedWhileItWaitsItsTurnAtTheNode() {
    ward.relay.received.clear();
    ward.relay.loses = frame -> frame.hasAppend() || frame.getPing().getBehindRequests();
    doctor.send(id, "stop dose");
    ward.pass(Duration.ofSeconds(1));
    RelayFrame.Builder answer =
        RelayFrame.newBuilder()
            .setRequest(
                ward.relay.received.stream()
                    .filter(frame -> frame.getPing().getBehindRequests())
                    .findFirst()
                    .orElseThrow()
                    .getRequest());
    Failure.Builder busy = Failure.newBuilder().setReason(Failure.Reason.BUSY);
    doctor.inbox.add(answer.setFailure(busy.setRetryAfterMs(15_000)).build());
    ward.pass(Duration.ofSeconds(10));
    assertThat(ward.relay.received).filteredOn(ward.relay.loses).hasSize(2);

    ward.relay.loses = _ -> false;
    doctor.inbox.add(answer.setDone(Done.getDefaultInstance()).build());
    ward.pass(Duration.ofSeconds(1));
    assertThat(nurse.texts).containsExactly("stop dose");
  }

  @Test
  void nonsenseCostsTheConnectionAndNothingElse() {
    TestHost.Dialled first = nurse.connection;
    nurse.step(() -> first.events.onFrame(new byte[] {-1}));
    doctor.send(id, "stop dose");
    ward.pass(Duration.ofSeconds(1));

    assertThat(first.closed).isTrue();
    assertThat(nurse.texts).containsExactly("stop dose");
    assertThat(nurse.host.reported).isEmpty();
  }

  @Test
  void theAuthorityIsConnectedForOneQuestionAndItsRefusalIsPassedOn() throws IOException {
    List<String> failures = new ArrayList<>();
    nurse.step(
        () ->
            nurse.core.revoke(
                Hash.ZERO, "", Callback.of(_ -> {}, why -> failures.add(why.getMessage()))));
    TestHost.Dialled authority = nurse.host.dialled.getLast();
    nurse.step(() -> authority.events.onOpen(Hash.ZERO));
    int number = AuthorityRequest.parseFrom(authority.written.remove()).getRequest();
    nurse.step(
        () ->
            authority.events.onFrame(
                AuthorityReply.newBuilder()
                    .setRequest(number)
                    .setRefused("no such device")
                    .build()
                    .toByteArray()));

    assertThat(authority.server).isEqualTo(ServerRole.AUTHORITY);
    assertThat(failures).containsExactly("no such device");
    assertThat(authority.closed).isTrue();
  }
}
