package org.chainmail.lab.chaos;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.chainmail.lab.workload.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say what devices do in a fault run. */
final class TrafficOptions {
  /** A run stops its workload itself, whenever its last fault ends. */
  private static final double OPEN_ENDED_SECONDS = TimeUnit.DAYS.toSeconds(7);

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      description =
          "A small bench workload, held at its last phase's rate. Its history and links are"
              + " ignored. Default: 80 messages a second, with races, joins and changes of"
              + " members.")
  private @Nullable Path file;

  @Option(names = "--scale", paramLabel = "X", description = "As for bench.")
  private double scale = 1;

  @Option(names = "--rate-factor", paramLabel = "X", description = "As for bench.")
  private double rateFactor = 1;

  /** Only the sends and races, so that nothing but a fault can hold a send up. */
  Workload steadyWorkload() throws IOException {
    Workload all = workload();
    return new Workload(
        all.name(),
        all.seed(),
        all.users(),
        all.devicesPerUser(),
        1,
        0,
        all.messageBytes(),
        all.links(),
        all.kinds(),
        all.phases(),
        all.races(),
        List.of(),
        List.of(),
        new Workload.Churn(0, all.churn().awayS()),
        List.of());
  }

  Workload workload() throws IOException {
    Workload written =
        file == null
            ? Workload.parse(
                Resources.toByteArray(Resources.getResource(getClass(), "faults.json")))
            : Workload.read(file);
    double rate = written.phases().isEmpty() ? 0 : written.phases().getLast().rateEnd();
    return written
        .withPhases(List.of(new Workload.Phase("faults", OPEN_ENDED_SECONDS, rate, rate, true)))
        .scaled(scale)
        .withRateFactor(rateFactor);
  }
}
