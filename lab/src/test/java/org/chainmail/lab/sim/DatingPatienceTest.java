package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.chainmail.client.Outcome;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry lands just after its device's revocation, while the witness is still dating that. */
class DatingPatienceTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aColleagueWaitsNoLongerThanItsPatienceForTheWitnessToFinish(long seed) {
    SimulatedWard it = new SimulatedWard(seed);
    it.site.relay().nodes().forEach(node -> it.site.authority().machine().cutWayTo(node.machine()));
    it.sister.revoke();
    it.world.runUntil(
        () -> it.nurse.knownRevocations().contains(it.sister.certificate().id()),
        Duration.ofMinutes(1));
    it.beginSending(it.sister, "give 50 mg");
    it.world.runUntil(() -> !it.outcomes.isEmpty(), Duration.ofMinutes(1));
    it.world.runFor(Duration.ofMillis(200));
    it.outcomes.clear();

    it.beginSending(it.nurse, "stop the dose");
    it.world.runFor(Duration.ofSeconds(4));

    assertThat(it.outcomes).singleElement().isInstanceOf(Outcome.Saved.class);
  }
}
