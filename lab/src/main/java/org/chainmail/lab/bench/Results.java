package org.chainmail.lab.bench;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.bench.control.HostFigures;
import org.chainmail.lab.bench.control.RunPlan;
import org.chainmail.lab.bench.control.Tally;
import org.chainmail.lab.bench.control.Violation;

/** All that a run measured. */
record Results(
    RunPlan run,
    Figures figures,
    SendBook book,
    SendBook.Totals totals,
    List<Tally> tallies,
    Servers servers,
    Duration setUp,
    Tracing.Findings traced) {

  /** The cluster, and what it used between time 0 and the end. */
  record Servers(
      int nodes,
      int witnesses,
      ServerUsage relayUsage,
      ServerUsage witnessUsage,
      double largestResidentBytes,
      List<String> behindAtStart) {}

  List<HostFigures> hosts() {
    return Stream.of(
            servers.relayUsage.hosts(),
            servers.witnessUsage.hosts(),
            tallies.stream().map(Tally::getHost))
        .flatMap(some -> some)
        .toList();
  }

  long count(Violation violation) {
    return tallies.stream()
        .mapToLong(tally -> tally.getViolationsOrDefault(violation.key(), 0))
        .sum();
  }

  boolean isSound() {
    return Arrays.stream(Violation.values()).allMatch(violation -> count(violation) == 0);
  }
}
