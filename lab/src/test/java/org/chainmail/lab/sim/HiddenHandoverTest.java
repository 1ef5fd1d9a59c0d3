package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.chainmail.client.Summary;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.liar.Lies;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Duty;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;

/** The relay keeps a handover from the new holder, and from a caller. The witness is honest. */
class HiddenHandoverTest extends SimulatedWard {
  private static final UserId ROLE = new UserId("@renal");

  HiddenHandoverTest() {
    super(2); // One at which the authority answers devices.
  }

  @Test
  void bothLearnOfItAllTheSame() {
    assertBothLearn(() -> {}, Duration.ZERO);
  }

  @Test
  void soTheyDoWhileTheWitnessIsDown() {
    assertBothLearn(this::killTheWitnesses, Duration.ofMinutes(2));
  }

  @Test
  @KnownIssue(failsAt = "the holder")
  void andAsSoonAsWithIt() {
    assertBothLearn(this::killTheWitnesses, Duration.ZERO);
  }

  @Test
  @KnownIssue(failsAt = "the holder")
  void soTheyDoWhileTheAuthorityIsOutOfReachToo() {
    assertBothLearn(
        () -> {
          killTheWitnesses();
          List.of(doctor, nurse).forEach(it -> it.setLie(ServerRole.AUTHORITY, _ -> List.of()));
        },
        Duration.ofMinutes(2));
  }

  private void killTheWitnesses() {
    site.witnesses().forEach(witness -> witness.machine().kill());
  }

  private void assertBothLearn(Runnable beforeTheHandover, Duration within) {
    site.authority().listRole(ROLE, List.of(sister.user(), doctor.user()), 300);
    settle();
    handTo(sister);
    ConversationId[] call = {null};
    nurse.run(it -> it.roles().writeTo(ROLE, Callback.of(id -> call[0] = id, _ -> {})));
    settle();
    assertThat(holderFor(nurse, call[0])).contains(sister.user());
    UnaryOperator<RelayFrame> hiding = Lies.inDirectory(news -> news.clearDuties());
    for (SimulatedDevice device : List.of(doctor, nurse)) {
      device.setLie(ServerRole.RELAY, it -> List.of(hiding.apply(Lie.parse(it)).toByteArray()));
    }

    beforeTheHandover.run();
    handTo(doctor);
    world.runFor(within);

    assertThat(holderFor(doctor, call[0])).as("the holder").contains(doctor.user());
    assertThat(holderFor(nurse, call[0])).contains(doctor.user());
  }

  private void handTo(SimulatedDevice holder) {
    sister.run(
        it ->
            it.roles()
                .handOver(
                    ROLE,
                    OptionalLong.empty(),
                    holder.user(),
                    Optional.empty(),
                    Callback.of(_ -> {}, _ -> {})));
    settle();
  }

  private Optional<UserId> holderFor(SimulatedDevice device, ConversationId call) {
    return ask(
        device, it -> it.conversation(call).summary().flatMap(Summary::duty).flatMap(Duty::holder));
  }
}
