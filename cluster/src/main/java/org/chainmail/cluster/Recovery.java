package org.chainmail.cluster;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Waits for nodes to keep up with their load. A settled cluster can still be a minute behind. */
public final class Recovery {
  public static final Duration LIMIT = Duration.ofMinutes(5);
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final int CROWD = 100;

  private Recovery() {}

  /** Unlike a rate of work, this does not fall when the nodes are overloaded. */
  public static boolean serveACrowd(List<Server> nodes) {
    Map<Server, Strain> strains = read(nodes);
    return strains.size() < nodes.size()
        || strains.values().stream().mapToDouble(Strain::connections).sum() >= CROWD;
  }

  /** Waits until all have kept up for so long on end. Gives those still behind at the limit. */
  public static List<Server> await(List<Server> nodes, Duration steady) {
    Stopwatch waited = Stopwatch.createStarted();
    Stopwatch keptUp = Stopwatch.createStarted();
    Map<Server, Strain> last = read(nodes);
    while (true) {
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
      Map<Server, Strain> before = last;
      Map<Server, Strain> now = read(nodes);
      last = now;
      List<Server> behind =
          nodes.stream().filter(it -> !hasKeptUp(before.get(it), now.get(it))).toList();
      if (behind.isEmpty()
          ? keptUp.elapsed().compareTo(steady) >= 0
          : waited.elapsed().compareTo(LIMIT) >= 0) {
        return behind;
      }
      if (!behind.isEmpty()) {
        keptUp.reset().start();
      }
    }
  }

  private static boolean hasKeptUp(@Nullable Strain before, @Nullable Strain now) {
    return before != null && now != null && now.hasKeptUpSince(before);
  }

  private static Map<Server, Strain> read(List<Server> nodes) {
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
