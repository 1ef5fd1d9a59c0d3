package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The lab's commands. Other tests judge their verdicts, which a busy machine could sway. */
@Tag("release")
class ToolsTourIT {
  /** On a busy machine, a run that starts a cluster of its own takes over three minutes. */
  private static final List<String> TOO_SLOW =
      Stream.of(
              options(
                  "chaos", "seed runs parallel seconds faults witnesses sites out port keep json"),
              options("chaos", "workload scale rate-factor"),
              options("chaos failover", "trials json"),
              options(
                  "bench",
                  "sites kill-at freeze-at cut-at nodes stores shards witnesses authorities"),
              options(
                  "bench",
                  "contention node-setting relay-jvm witness-jvm relay-cpus witness-cpus keep"),
              options(
                  "bench",
                  "worker-threads worker-jvm worker-cpus history-changes reading browsers"),
              options("bench", "pin noisy-hosts no-stalls slow-syncs cut-lag"),
              options("bench", "regional keep-hot vanish hostile hostile-delay hostile-kind"))
          .flatMap(it -> it)
          .toList();

  @TempDir Path folder;
  private Tour tour;

  @BeforeEach
  void begin() {
    tour = new Tour(Tour.Part.TOOLS, folder);
  }

  @AfterEach
  void end() throws IOException {
    tour.close();
  }

  @Test
  void everyOptionAndEveryExampleIsRun() throws IOException {
    Files.copy(Path.of("../workloads/smoke.json"), folder.resolve("smoke.json"));
    tour.together(this::simulate, this::useAGivenCluster, this::showTheDemo);

    assertThat(tour.leftOut())
        .as("run by nothing")
        .filteredOn(
            it ->
                !it.matches(
                    "chainmail (chaos( --.*| failover .*| maintenance)?|bench .* --(sites|stores) .*)"))
        .containsExactlyInAnyOrderElementsOf(TOO_SLOW);
  }

  private void useAGivenCluster() throws IOException {
    tour.ward.up("--nodes=1", "--witnesses=3");
    var _ = tour.start("chaos record --dir cluster --out run1 --seconds 2 --seed 3").exitStatus();
    assertThat(folder.resolve("run1/record.jsonl")).isNotEmptyFile();
    benchOnAGivenCluster();
  }

  private void showTheDemo() {
    tour.run("demo --keep shown");
    assertThat(folder.resolve("shown")).isNotEmptyDirectory();
  }

  private static Stream<String> options(String command, String names) {
    return Splitter.on(' ').splitToStream(names).map(name -> command + " --" + name);
  }

  private void simulate() {
    tour.run("sim --seed 7 --trace --record seven.jsonl");
    tour.start("chaos judge seven.jsonl --json").succeeds().line();
    tour.run("sim --seed 7 --runs 2 --parallel 2");
  }

  /** A reserved block will not do, since it is held by UDP. */
  private static int freeUdpPort() throws IOException {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  private void benchOnAGivenCluster() throws IOException {
    String address = "127.0.0.1:" + Ports.freeBlock(1);
    int probePort = freeUdpPort();
    Typed probe = tour.start("bench-probe --dir cluster --listen 127.0.0.1:" + probePort);
    Typed bench =
        tour.start(
            "bench smoke.json --scale 0.5 --rate-factor 0.5 --history-cap 20 --no-rehearsal --json-out run.json --dir cluster --light --victim w3 --slow-at 3 --slow-share 0.5 --return-at 4 --workers 1 --listen "
                + address
                + " --probe-port "
                + probePort);
    tour.run("bench-worker --dir cluster --processes 1 --allow-starved --coordinator " + address);
    var _ = bench.exitStatus();
    probe.kill();
    assertThat(Files.readString(folder.resolve("run.json")))
        .as(probe.err())
        .containsPattern("\"bare_probe\":\\{\"count\":[1-9]");
    assertThat(
            new ObjectMapper()
                .readTree(folder.resolve("run.json").toFile())
                .at("/checked/saved")
                .asInt())
        .as(bench.err())
        .isPositive();
  }
}
