package org.chainmail.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.stream.LongStream;
import org.chainmail.lab.workload.Workload;
import org.chainmail.lab.workload.Workloads;
import org.junit.jupiter.api.Test;

class NoiseTest {
  private static final Workload SHIFT = Workloads.named("short-shift");
  private static final List<String> SERVERS = List.of("n1", "n2", "n3", "n4", "n5", "w1", "w2");
  private static final int SEEDS = 50;

  private static List<List<Pause>> pauses(long seed, boolean withStalls) {
    return SERVERS.stream().map(new Noise(seed, SERVERS, SHIFT, withStalls)::pausesOf).toList();
  }

  @Test
  void theSeedAloneDecides() {
    assertThat(pauses(1, true)).isEqualTo(pauses(1, true)).isNotEqualTo(pauses(2, true));
  }

  @Test
  void twoServersInEachSpellLoseTheirShares() {
    double lostMicros = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      List<List<Pause>> all = pauses(seed, false);
      assertThat(
              all.stream()
                  .flatMap(
                      own ->
                          own.stream().map(it -> it.fromMicros() / Noise.SPELL_MICROS).distinct()))
          .containsExactlyInAnyOrderElementsOf(
              LongStream.range(0, 16).map(twice -> twice / 2).boxed().toList());
      lostMicros += all.stream().flatMap(List::stream).mapToLong(Pause::micros).sum();
    }

    assertThat(lostMicros / SEEDS / SHIFT.endMicros()).isCloseTo(0.38 + 0.20, within(0.02));
  }

  @Test
  void stallsFallInThePeakAndNoOtherPauseEndsOne() {
    for (int seed = 0; seed < SEEDS; seed++) {
      Noise noise = new Noise(seed, SERVERS, SHIFT, true);

      assertThat(noise.stalls().stream().map(it -> it.pause().fromMicros() / 1_000_000))
          .containsExactly(33L, 43L, 53L, 63L);
      for (Noise.Stall stall : noise.stalls()) {
        Pause whole = stall.pause();
        assertThat(whole.micros()).isBetween(1_000_000L, 2_500_000L);
        assertThat(noise.pausesOf(stall.server()))
            .filteredOn(it -> it.untilMicros() > whole.fromMicros())
            .first()
            .matches(it -> it.fromMicros() <= whole.fromMicros())
            .matches(it -> it.untilMicros() >= whole.untilMicros());
      }
    }
  }
}
