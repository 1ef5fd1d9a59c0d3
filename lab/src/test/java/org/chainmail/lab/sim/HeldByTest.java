package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.Handover;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

class HeldByTest extends RestorableWard {
  private static final Duration PAGE_POLL = Duration.ofSeconds(5);

  HeldByTest() {
    super(1);
  }

  @Test
  void aCallerLearnsOfAHandoverAtThePagesNextPoll() {
    UserId role = new UserId("@cardiology");
    site.authority().listRole(role, List.of(doctor.user(), nurse.user()), 30);
    settle();
    ConversationId call = await(sister, (it, result) -> it.roles().writeTo(role, result));
    assertThat(holder(call)).isEmpty();

    var _ =
        site.authority()
            .handOver(
                Handover.Request.sign(
                    role, Head.ZERO, doctor.user(), Optional.empty(), doctor.signer()));
    world.runFor(PAGE_POLL);
    var _ = holder(call);

    assertThat(holder(call)).contains(doctor.user());
  }

  private Optional<UserId> holder(ConversationId call) {
    return now(
        sister, it -> it.conversation(call).summary().orElseThrow().duty().flatMap(Duty::holder));
  }
}
