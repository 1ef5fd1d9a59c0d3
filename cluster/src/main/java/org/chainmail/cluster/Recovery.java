package org.chainmail.cluster;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Waits for nodes and their devices to keep up. A settled cluster can still be a minute behind. */
public final class Recovery {
  public static final Duration LIMIT = Duration.ofMinutes(5);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int CROWD = 100;
  private static final double SHARE_BACK = 0.9;

  private final List<Server> nodes;
  private double connectionsWhenWell;

  public Recovery(List<Server> nodes) {
    this.nodes = nodes;
  }

  /** As the last wait ended. Unlike a rate of work, this does not fall with overload. */
  public boolean hadACrowd() {
    return connectionsWhenWell >= CROWD;
  }

  /** Waits until all has been well for so long on end. At the limit it gives what is not. */
  public Optional<String> await(Duration steady) {
    Stopwatch waited = Stopwatch.createStarted();
    Stopwatch well = Stopwatch.createStarted();
    Map<Server, Strain> before = read();
    while (true) {
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
      Map<Server, Strain> now = read();
      Optional<String> problem = problem(before, now);
      if (problem.isPresent()) {
        if (waited.elapsed().compareTo(LIMIT) >= 0) {
          return problem;
        }
        well.reset().start();
      } else if (well.elapsed().compareTo(steady) >= 0) {
        connectionsWhenWell = connections(now);
        return Optional.empty();
      }
      before = now;
    }
  }

  private Optional<String> problem(Map<Server, Strain> before, Map<Server, Strain> now) {
    for (Server node : nodes) {
      Strain earlier = before.get(node);
      Strain later = now.get(node);
      if (earlier == null || later == null) {
        return Optional.of(node + " does not answer on port " + node.metricsPort());
      }
      if (!later.hasKeptUpSince(earlier)) {
        return Optional.of("messages are late at " + node);
      }
    }
    return hadACrowd() && connections(now) < SHARE_BACK * connectionsWhenWell
        ? Optional.of("over a tenth of the devices are not back")
        : Optional.empty();
  }

  private static double connections(Map<Server, Strain> strains) {
    return strains.values().stream().mapToDouble(Strain::connections).sum();
  }

  private Map<Server, Strain> read() {
    Map<Server, Strain> strains = new HashMap<>();
    for (Server node : nodes) {
      try {
        strains.put(node, Strain.in(node.metrics()));
      } catch (IOException _) {
        // A node that is too busy to answer is left out, and so counts as behind.
      }
    }
    return strains;
  }
}
