package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.heads.Compared;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.HeadCode;
import org.chainmail.protocol.evidence.HeadExchange;
import org.chainmail.protocol.evidence.Obstacle;
import org.junit.jupiter.api.Test;

/** The doctor is one message ahead of the nurse, and his code says that their members differ. */
class FalseExcuseTest extends SimulatedWard {
  private final List<Compared> results = new ArrayList<>();

  FalseExcuseTest() {
    super(1);
  }

  @Test
  void sheFetchesHisHeadAndJudgesForHerself() {
    pasteWhileTheRelayIsSilentFor(Duration.ZERO);

    assertThat(results).singleElement().matches(it -> it.verdict() instanceof Comparison.Agreed);
    assertThat(world.events()).noneMatch(Observation.Alarm.class::isInstance);
  }

  @Test
  @KnownIssue(failsAt = "accusations of an honest relay")
  void sheAccusesNobodyIfSheIsOffline() {
    pasteWhileTheRelayIsSilentFor(Duration.ofSeconds(30));

    assertThat(world.events())
        .as("accusations of an honest relay")
        .noneMatch(Observation.Alarm.class::isInstance);
  }

  private void pasteWhileTheRelayIsSilentFor(Duration silence) {
    HeadCode hers = HeadCode.parse(ask(nurse, it -> it.heads().code(ward)));
    nurse.setLie(ServerRole.RELAY, _ -> List.of());
    beginSending(doctor, "give dose");
    world.runUntil(() -> !outcomes.isEmpty(), Duration.ofMinutes(1));
    world.runFor(Duration.ofMillis(200));
    var his = doctor.view(ward).orElseThrow();
    assertThat(nurse.view(ward).orElseThrow().head()).isNotEqualTo(his.head());
    List<String> own = new ArrayList<>();
    doctor.run(it -> own.add(it.heads().code(ward)));
    world.runUntil(() -> !own.isEmpty(), Duration.ofMinutes(1));
    String lie =
        new HeadExchange(
                HeadCode.parse(own.getFirst()).head().receipt(),
                _ -> Optional.empty(),
                site.authority().trust(),
                _ -> false)
            .reply(
                new HeadExchange.Author(doctor.signer(), world.millis(), his.access()),
                hers,
                new Comparison.Incomparable(Obstacle.DIFFERENT_MEMBERS))
            .text();

    nurse.run(it -> it.heads().paste(lie, Callback.of(results::add, _ -> {})));
    world.runFor(silence);
    nurse.setLie(ServerRole.RELAY, List::of);
    settle();
  }
}
