package org.chainmail.lab.browser;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.net.HostAndPort;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.lab.bench.BenchCommand;
import picocli.CommandLine;

/** {@code chainmail bench}, running against a test's cluster while the test goes on. */
final class BackgroundBench {
  private final StringWriter output = new StringWriter();
  private final CompletableFuture<Integer> status;

  /** Returns once its clock has started. */
  BackgroundBench(Hospital hospital, List<String> arguments) {
    List<String> all = new ArrayList<>(arguments);
    all.addAll(List.of("--dir", hospital.cluster().dir().toString(), "--no-rehearsal"));
    CommandLine bench =
        new CommandLine(new BenchCommand())
            .registerConverter(HostAndPort.class, HostAndPort::fromString)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output));
    status =
        CompletableFuture.supplyAsync(
            () -> bench.execute(all.toArray(String[]::new)), Thread.ofPlatform()::start);
    await()
        .atMost(Duration.ofMinutes(15))
        .until(() -> status.isDone() || output.toString().contains("running for"));
    assertThat(status).as(output.toString()).isNotDone();
  }

  /** Its report, once it has ended with every promise kept. */
  String finish() {
    assertThat(status.join()).as(output.toString()).isZero();
    return output.toString();
  }
}
