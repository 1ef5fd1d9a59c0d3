package org.chainmail.lab.chaos;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.lab.chaos.devices.Order;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code chainmail chaos record}. */
@Command(
    name = "record",
    description =
        "Run a workload against a cluster that is already up, on any hosts, and record what its"
            + " devices see. Cause the faults yourself, and heal them before the time is up.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
final class RecordCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private TrafficOptions workloadOptions;

  @Option(names = "--dir", required = true, description = "The cluster's folder, or a copy of it.")
  private Path dir;

  @Option(names = "--out", required = true, description = "A new folder, for devices and record.")
  private Path out;

  @Option(names = "--seconds", paramLabel = "N", description = "Of workload. Default: 60.")
  private int seconds = 60;

  @Option(names = "--seed", paramLabel = "N", description = "The workload's. Default: 1.")
  private long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter console = spec.commandLine().getOut();
    LocalCluster cluster = LocalCluster.open(dir);
    Map<String, Order.Open.Relay> direct =
        cluster.nodes().stream()
            .collect(
                toMap(
                    node -> node.address().toString(),
                    node -> new Order.Open.Relay(node.name(), node.address().toString())));
    try (Ward ward = new Ward(out, cluster, Map.of("host1", Launch.DEFAULT), _ -> direct)) {
      try (Load load = new Load(ward, workloadOptions.workload().withSeed(seed), false)) {
        load.start();
        console.printf("Recording for %d s. Faults may begin.%n", seconds).flush();
        Thread.sleep(Duration.ofSeconds(seconds));
      }
      console.printf("Waiting for everything to settle.%n").flush();
      ward.settle();
      ward.takeFinalReads();
    } finally {
      cluster.detach();
    }
    console.printf("Next: chainmail chaos judge %s%n", out.resolve(Ward.RECORD_FILE)).flush();
    return 0;
  }
}
