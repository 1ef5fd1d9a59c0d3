package org.chainmail.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import org.chainmail.cluster.Server;
import picocli.CommandLine.Command;

/** {@code chainmail chaos maintenance}. */
@Command(
    name = "maintenance",
    description =
        "Under load, grow a cluster from 3 nodes to 9 and shrink it again, replace a destroyed"
            + " node and restart each in turn. Measure the longest time from send to saved.")
final class MaintenanceCommand extends StallBenchmark {
  private static final int SMALL = 3;
  private static final int LARGE = 9;
  private static final int SHARDS = 6;

  /** Leaders are spread out again a few seconds after replicas have moved. */
  private static final Duration AFTERMATH = Duration.ofSeconds(5);

  @Override
  Shape shape() {
    return new Shape(SMALL, LARGE - SMALL + 1, SHARDS, 3, 0);
  }

  @Override
  void perform(Rig rig) throws IOException, InterruptedException {
    step(rig, "nothing", rig.nodes().getFirst(), () -> {});
    while (rig.nodes().size() < LARGE) {
      step(rig, "add", rig.spares().getFirst(), rig::grow);
    }
    // The oldest go, so that every replica moves and every device has to find a new node.
    while (rig.nodes().size() > SMALL) {
      Server oldest = rig.nodes().getFirst();
      step(rig, "drain", oldest, () -> rig.drain(oldest));
    }
    Server doomed = rig.nodes().getFirst();
    step(rig, "destroy", doomed, () -> rig.replace(doomed));
    for (Server node : rig.nodes()) {
      step(rig, "restart", node, () -> rig.restart(node));
    }
  }

  private void step(Rig rig, String what, Server node, Action action)
      throws IOException, InterruptedException {
    measure(
        what,
        node,
        () -> {
          action.run();
          rig.awaitSettled();
          Thread.sleep(AFTERMATH);
        });
  }
}
