package org.chainmail.device;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.SendId;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.Rejected;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

class OverBudgetTest {
  @Test
  void theRelaysWordRefusesNothingUntilAVoidIsOnTheChain() {
    TestWard ward = new TestWard(1);
    TestDevice doctor = ward.enrol("doctor");
    TestDevice nurse = ward.enrol("nurse");
    ConversationId id = ward.found(doctor, nurse);
    ward.relay.loses = DeviceFrame::hasAppend;
    SendId left = doctor.send(id, "has left");
    ward.settle();
    SendId waiting = doctor.send(id, "waits behind it");
    ward.settle();

    Rejected.Builder rejected =
        Rejected.newBuilder()
            .setConversation(Protos.bytes(id))
            .setSeq(2)
            .setFailure(Failure.newBuilder().setReason(Failure.Reason.OVER_BUDGET));
    doctor.inbox.add(RelayFrame.newBuilder().setRejected(rejected).build());
    ward.settle();
    assertThat(doctor.outcomes).doesNotContainKeys(left, waiting);

    ward.relay.loses = _ -> false;
    ward.pass(Duration.ofSeconds(30));
    Outcome refused = new Outcome.Refused(Refusal.OVER_BUDGET);
    assertThat(doctor.outcomes).containsEntry(left, refused).containsEntry(waiting, refused);
    assertThat(nurse.texts).isEmpty();
  }
}
