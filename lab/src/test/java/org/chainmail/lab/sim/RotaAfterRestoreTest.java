package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.client.content.Content;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.Test;

class RotaAfterRestoreTest extends DisasterWard {
  @Test
  void someoneWhomTheRotaSeatsAgainIsNotPutOutAgainForALostLeaving() {
    UserId role = new UserId("@cardiology");
    site.authority().listRole(role, List.of(sister.user(), doctor.user(), nurse.user()), 600);
    settle();
    ConversationId thread = await(doctor, (it, result) -> it.roles().writeTo(role, result));
    settle();
    List<Long> backup = relay.backUp();
    suspend(sister, doctor);
    Control leaving = new Control.Members(List.of(nurse.user()), List.of());
    nurse.run(it -> it.conversation(thread).change(leaving, it.newSendId(), SendWatcher.NONE));
    settle();
    nurse.machine().kill();
    restore(backup);
    wake(sister, doctor);

    post(doctor, thread, Content.of("Bed 9"), PATIENT);
    world.runFor(Duration.ofSeconds(30));

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    ConversationId next = ((Outcome.Saved) outcomes.getFirst()).receipt().conversation();
    assertThat(sister.view(next).orElseThrow().roster().steps())
        .filteredOn(step -> step.admitted().contains(nurse.user()))
        .hasSize(1);
  }
}
