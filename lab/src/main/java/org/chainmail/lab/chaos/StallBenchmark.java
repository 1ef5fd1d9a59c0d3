package org.chainmail.lab.chaos;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.chainmail.cluster.Launch;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.devices.Recording;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Stall;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * A command that does things to a cluster under a steady load, and gives the longest time from send
 * to saved during each. The checker judges the run too.
 */
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
abstract class StallBenchmark implements Callable<Integer> {
  private static final Duration WARM_UP = Duration.ofSeconds(15);

  /** A send that is on its way when a step begins counts too. */
  private static final long LEAD_MILLIS = 200;

  /** Something done to a node. Its stalls are those of the sends begun before it returns. */
  interface Action {
    void run() throws IOException, InterruptedException;
  }

  private record Step(String what, String node, long from, long until) {}

  /** The longest stalls of a step, for the devices that were on its node and for the others. */
  record Result(String step, String node, int sends, long onNodeMillis, long elsewhereMillis) {}

  private final List<Step> steps = new ArrayList<>();

  @Spec private CommandSpec spec;
  @Mixin private TrafficOptions workloadOptions;

  @Option(names = "--json", description = "Print one JSON object for each step.")
  private boolean json;

  abstract Shape shape();

  /** Calls {@link #measure} for each step. */
  abstract void perform(Rig rig) throws IOException, InterruptedException;

  final void measure(String what, Server node, Action action)
      throws IOException, InterruptedException {
    long from = Recording.now() - LEAD_MILLIS;
    action.run();
    steps.add(new Step(what, node.name(), from, Recording.now()));
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("chainmail-" + spec.name() + "-");
    spec.commandLine().getErr().printf("Running for a few minutes in %s%n", folder).flush();
    Judgement judgement;
    try (Rig rig = new Rig(folder, shape(), Launch.DEFAULT, Set.of())) {
      try (Load load = new Load(rig.ward(), workloadOptions.steadyWorkload(), true)) {
        load.start();
        Thread.sleep(WARM_UP);
        perform(rig);
      }
      judgement = rig.finish();
      List<Stall> stalls = Stall.of(rig.ward().recording().ledger());
      for (Step step : steps) {
        spec.commandLine().getOut().println(format(resultOf(step, stalls)));
      }
    }
    if (!judgement.passed()) {
      spec.commandLine().getErr().println(judgement.report());
      return 1;
    }
    spec.commandLine().getErr().println("Every promise was kept: " + judgement.summary());
    Disks.delete(folder);
    return 0;
  }

  private static Result resultOf(Step step, List<Stall> stalls) {
    int sends = 0;
    long onNode = 0;
    long elsewhere = 0;
    for (Stall stall : stalls) {
      if (stall.began() >= step.from() && stall.began() < step.until()) {
        sends++;
        // A device that is between nodes has just lost this one.
        if (stall.node().equals(step.node()) || stall.node().equals(Stall.OFFLINE)) {
          onNode = Math.max(onNode, stall.millis());
        } else {
          elsewhere = Math.max(elsewhere, stall.millis());
        }
      }
    }
    return new Result(step.what(), step.node(), sends, onNode, elsewhere);
  }

  private String format(Result result) throws IOException {
    return json
        ? new ObjectMapper().writeValueAsString(result)
        : "%-8s %s  %5d sends  longest stall: %5d ms for devices on it, %5d ms for the others"
            .formatted(
                result.step(),
                result.node(),
                result.sends(),
                result.onNodeMillis(),
                result.elsewhereMillis());
  }
}
