package org.chainmail.lab.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.devices.CrashableDevices;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code chainmail chaos failover}. */
@Command(
    name = "failover",
    description =
        "Measure the longest time from send to saved when a leading node is killed, frozen or"
            + " silently cut off, under load.")
final class FailoverCommand extends StallBenchmark {
  /** Long enough for leaders to be spread out again. */
  private static final Duration CALM = Duration.ofSeconds(6);

  private static final Duration OUTAGE = Duration.ofSeconds(4);

  @Option(names = "--trials", paramLabel = "N", description = "Of each kind. Default: 3.")
  private int trials = 3;

  @Override
  Shape shape() {
    return Shape.threeNodes(3);
  }

  @Override
  void perform(Rig rig) throws IOException, InterruptedException {
    for (int trial = 0; trial < trials; trial++) {
      lose(rig, trial, "nothing", _ -> {}); // What the machine's noise alone costs.
      lose(rig, trial, "kill", node -> rig.kill(List.of(node)));
      lose(rig, trial, "freeze", rig::freeze);
      lose(rig, trial, "cut", rig::unplug);
    }
  }

  private void lose(Rig rig, int shard, String how, Consumer<Server> loss)
      throws IOException, InterruptedException {
    rig.awaitSettled();
    // Devices stay wherever the last loss drove them. Reopened, they spread over all nodes again.
    CrashableDevices fleet = rig.ward().fleet();
    for (String device : fleet.devices()) {
      fleet.close(device);
      fleet.open(device);
    }
    Thread.sleep(CALM);
    Server leader = rig.operator().leaderOf(shard).orElseThrow();
    measure(
        how,
        leader,
        () -> {
          loss.accept(leader);
          Thread.sleep(OUTAGE);
        });
    rig.heal();
  }
}
