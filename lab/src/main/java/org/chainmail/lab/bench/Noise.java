package org.chainmail.lab.bench;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.chainmail.lab.workload.Draws;
import org.chainmail.lab.workload.Workload;

/**
 * The time that busy hosts take from some servers during a run, drawn from a seed. Its sizes are
 * those seen on virtual machines: see journal/hard-cases-on-one-machine.md.
 */
final class Noise {
  static final long SPELL_MICROS = 10_000_000;

  /** In each spell, one server loses each of these shares of its time. */
  static final List<Double> LOST_SHARES = List.of(0.38, 0.20);

  private static final double MEAN_PAUSE_MICROS = 20_000;
  private static final long SHORTEST_STALL_MICROS = 1_000_000;
  private static final long LONGEST_STALL_MICROS = 2_500_000;

  /** A stall comes this far into a spell, and only if half of the spell is within the run. */
  private static final long STALL_AFTER_MICROS = 3_000_000;

  record Stall(String server, Pause pause) {}

  private final Map<String, RangeSet<Long>> stopped = new HashMap<>();
  private final List<Stall> stalls = new ArrayList<>();

  /** Stalls fall only in measured phases. Leaving them out changes no other pause. */
  Noise(long seed, List<String> servers, Workload workload, boolean withStalls) {
    for (long from = 0; from < workload.endMicros(); from += SPELL_MICROS) {
      RandomGenerator random = Draws.NOISE.of(seed, from / SPELL_MICROS);
      Pause spell = new Pause(from, Math.min(from + SPELL_MICROS, workload.endMicros()));
      List<String> drawn = new ArrayList<>(servers);
      Collections.shuffle(drawn, random);
      for (int i = 0; i < Math.min(drawn.size(), LOST_SHARES.size()); i++) {
        slowDown(drawn.get(i), LOST_SHARES.get(i), spell, random);
      }
      long at = from + STALL_AFTER_MICROS;
      if (withStalls && workload.isMeasured(at) && spell.micros() > SPELL_MICROS / 2) {
        long length = random.nextLong(SHORTEST_STALL_MICROS, LONGEST_STALL_MICROS);
        String server = servers.get(random.nextInt(servers.size()));
        stalls.add(new Stall(server, new Pause(at, at + length)));
        stop(server, at, at + length);
      }
    }
  }

  private void slowDown(String server, double share, Pause spell, RandomGenerator random) {
    double meanRunMicros = MEAN_PAUSE_MICROS * (1 - share) / share;
    long now = spell.fromMicros();
    while ((now += (long) (meanRunMicros * random.nextExponential())) < spell.untilMicros()) {
      long until = now + (long) (MEAN_PAUSE_MICROS * random.nextExponential());
      stop(server, now, until);
      now = until;
    }
  }

  private void stop(String server, long fromMicros, long untilMicros) {
    stoppedOf(server).add(Range.closedOpen(fromMicros, untilMicros));
  }

  private RangeSet<Long> stoppedOf(String server) {
    return stopped.computeIfAbsent(server, _ -> TreeRangeSet.create());
  }

  /** In order, with its stalls, and none overlaps another. */
  List<Pause> pausesOf(String server) {
    return stoppedOf(server).asRanges().stream()
        .map(range -> new Pause(range.lowerEndpoint(), range.upperEndpoint()))
        .toList();
  }

  List<Stall> stalls() {
    return stalls;
  }
}
