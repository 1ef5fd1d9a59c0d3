package org.chainmail.lab.sim;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.chainmail.lab.checker.RecordFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code chainmail sim}. */
@Command(
    name = "sim",
    description =
        "Simulate devices, relay nodes and witnesses under faults and lies that a seed draws, and"
            + " judge each promise. The last line is a digest, the same for the same seeds. Exit"
            + " with 1 if any promise is broken.")
@SuppressWarnings("NullAway.Init") // Picocli fills the fields.
public final class SimCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--seed", paramLabel = "N", description = "The first run's. Default: 1.")
  private long firstSeed = 1;

  @Option(names = "--runs", paramLabel = "N", description = "With consecutive seeds. Default: 1.")
  private int runs = 1;

  @Option(
      names = "--parallel",
      paramLabel = "N",
      description = "Runs at once. Default: one a core.")
  private int parallel = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every event and frame of one run.")
  private boolean trace;

  @Option(names = "--record", paramLabel = "FILE", description = "Write one run's record here.")
  private @Nullable Path record;

  @Override
  public Integer call() throws IOException {
    if (runs < 1 || parallel < 1) {
      throw new ParameterException(spec.commandLine(), "--runs and --parallel must be at least 1.");
    }
    if (runs > 1 && (trace || record != null)) {
      throw new ParameterException(spec.commandLine(), "--trace and --record are for one run.");
    }
    if (firstSeed > Long.MAX_VALUE - (runs - 1)) {
      throw new ParameterException(spec.commandLine(), "There are not so many seeds after that.");
    }
    PrintWriter out = spec.commandLine().getOut();
    return (runs == 1 ? runOne(out) : runMany(out)) ? 0 : 1;
  }

  private boolean runOne(PrintWriter out) throws IOException {
    Simulation simulation = new Simulation(firstSeed, trace ? out::println : null);
    Simulation.Result result = simulation.run();
    if (record != null) {
      Files.write(record, simulation.events().stream().map(RecordFile::format).toList());
    }
    out.println("seed " + firstSeed + ": " + result.scene());
    out.println(result.judgement().report());
    out.println("digest " + result.digest());
    return result.judgement().passed();
  }

  private boolean runMany(PrintWriter out) {
    Hasher digest = Hashing.sha256().newHasher();
    int failed = 0;
    for (Simulation.Result result : Simulations.of(firstSeed, runs, parallel)) {
      digest.putString(result.digest(), StandardCharsets.US_ASCII);
      failed += result.judgement().passed() ? 0 : 1;
      out.println(result.line());
    }
    out.printf("%d of %d runs passed%n", runs - failed, runs);
    out.println("digest " + digest.hash().toString().substring(0, 32));
    return failed == 0;
  }
}
