package org.chainmail.lab.bench.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.chainmail.cluster.trace.Journey;
import org.chainmail.cluster.trace.NodeStamps.Origin;
import org.chainmail.cluster.trace.RecentTraffic;
import org.chainmail.cluster.trace.RecentTraffic.Load;
import org.chainmail.cluster.trace.RecentTraffic.Slow;
import org.chainmail.relay.trace.Step;
import org.chainmail.relay.trace.TraceKeys;
import org.chainmail.relay.trace.TraceQuery;
import org.junit.jupiter.api.Test;

class RecentTrafficTest {
  private static final long SECOND = 1_000_000;
  private static final long NOW = 10 * SECOND;
  private static final String WRITING = Journey.stageBefore(Step.WRITTEN);

  private static RecentTraffic survey(PlayedRun run, long withinMicros) {
    return new RecentTraffic(
        run.read(TraceQuery.Of.ALL_ENTRIES, NOW),
        run.read(TraceQuery.Of.THE_SAMPLE, NOW),
        NOW,
        withinMicros);
  }

  @Test
  void slowMessagesOutsideTheSampleAreListedWithWhatHeldThem() {
    PlayedRun run = new PlayedRun(1, WRITING, "n4");
    for (long i = 0; i < 100; i++) {
      run.send(i * TraceKeys.SAMPLE + 1L, SECOND + i * 1_000L, "ada", 0);
    }
    List<Slow> slowest = survey(run, NOW).slowest(10);

    assertThat(slowest)
        .hasSize(10)
        .isSortedAccordingTo((a, b) -> Long.compare(b.passage().micros(), a.passage().micros()));
    assertThat(slowest)
        .allMatch(
            it -> it.longestLeg().stage().equals(WRITING) && it.longestLeg().to().equals("n4"));
  }

  @Test
  void aPushThatIsSentAgainDoesNotMakeItsMessageSlow() {
    PlayedRun run = new PlayedRun(1, "", "");
    run.send(1, SECOND, "ada", 0);
    run.replayFirst(1, 5 * SECOND);

    assertThat(survey(run, NOW).slowest(1))
        .singleElement()
        .matches(it -> it.passage().micros() < SECOND && it.pushes() == 1);
  }

  @Test
  void whatOneNodeHasForgottenIsKnownOnlyFromTheSample() {
    PlayedRun run = new PlayedRun(1, "", "");
    run.send(1, SECOND, "forgotten", 0);
    run.send(TraceKeys.SAMPLE, SECOND, "sampled", 0);
    run.flood("n1", 4 * SECOND);
    run.send(2, 5 * SECOND, "recent", 0);
    RecentTraffic traffic = survey(run, NOW);

    assertThat(traffic.allMicros()).isCloseTo(6 * SECOND, within(1_000L));
    assertThat(traffic.sampleMicros()).isEqualTo(NOW);
    assertThat(traffic.slowest(9))
        .extracting(it -> it.origin().sender())
        .containsExactlyInAnyOrder("sampled", "recent");
    assertThat(traffic.busiest(Origin::sender, 9)).containsExactly(new Load("recent", 1, 1, 1));
  }

  @Test
  void theBusiestCountAttemptsAndMessagesOfTheTimeAskedFor() {
    PlayedRun run = new PlayedRun(1, "", "");
    run.send(1, SECOND, "cy", 1);
    run.send(2, 6 * SECOND, "ada", 1);
    run.send(TraceKeys.SAMPLE, 6 * SECOND, "ada", 2);
    run.attempt(4, 6 * SECOND, "ada", 2);
    run.send(5, 7 * SECOND, "bo", 2);
    RecentTraffic traffic = survey(run, 5 * SECOND);

    assertThat(traffic.busiest(Origin::sender, 9))
        .containsExactly(new Load("ada", 3, 2, 2), new Load("bo", 1, 1, 1));
    assertThat(traffic.busiest(it -> it.conversation().toStringUtf8(), 1))
        .containsExactly(new Load("c2", 3, 2, 2));
    assertThat(traffic.stopped())
        .singleElement()
        .matches(it -> it.stage().equals("sequencer") && it.attempts() == 1);
  }
}
