package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.client.Status;
import org.chainmail.client.content.Content;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore starts no second conversation with a role or a colleague. */
class OneConversationAfterRestoreTest extends DisasterWard {
  private static final UserId ROLE = new UserId("@cardiology");

  @BeforeEach
  void listTheRole() {
    site.authority().listRole(ROLE, List.of(sister.user()), 600);
    settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMessageBeforeTheRestoreIsAnnouncedWaitsInTheOldOne(boolean toRole) {
    ConversationId first = open(toRole);
    settle();
    loseAllSince(relay.backUp());

    assertThat(open(toRole)).isEqualTo(first);
    post(doctor, first, Content.of("now in VT"), PATIENT);
    resume();

    assertSavedInTheSuccessor(toRole, first);
  }

  @Test
  void aCallGoesOnInItThoughTheHoldersAnswerIsMissing() {
    ConversationId first = open(true);
    settle();
    List<Long> backup = relay.backUp();
    suspend(doctor);
    post(sister, first, Content.of("give aspirin"), PATIENT);
    suspend(sister);
    outcomes.clear();
    restore(backup);
    wake(doctor);
    world.runFor(Duration.ofSeconds(30));
    assertThat(statusOf(first)).matches(Status::isStopped);

    assertThat(open(true)).isEqualTo(first);
    post(doctor, first, Content.of("now in VT"), PATIENT);

    assertSavedInTheSuccessor(true, first);
  }

  private Status statusOf(ConversationId id) {
    return now(doctor, it -> it.conversation(id).summary().orElseThrow().status());
  }

  private ConversationId open(boolean toRole) {
    return toRole
        ? await(doctor, (it, result) -> it.roles().writeTo(ROLE, result))
        : await(doctor, (it, result) -> it.chatWith(sister.user(), result));
  }

  private void assertSavedInTheSuccessor(boolean toRole, ConversationId first) {
    world.runFor(Duration.ofMinutes(1));
    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
    ConversationId next = ((Outcome.Saved) outcomes.getFirst()).receipt().conversation();
    assertThat(open(toRole)).isEqualTo(next).isNotEqualTo(first);
  }
}
