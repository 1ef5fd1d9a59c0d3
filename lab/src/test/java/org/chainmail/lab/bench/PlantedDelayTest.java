package org.chainmail.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.trace.Journey;
import org.chainmail.cluster.trace.RecentTraffic;
import org.chainmail.cluster.trace.TraceSurvey;
import org.chainmail.lab.bench.trace.Stages;
import org.chainmail.lab.chaos.faults.SlowSyncs;
import org.chainmail.lab.workload.Workloads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, in which one of three leaders syncs slowly. */
class PlantedDelayTest {
  private static final Duration PLANTED = Duration.ofMillis(400);
  private static final String STAGE = "replicating and syncing";

  /** Light, since a generator that fell behind on a busy machine would rightly get the blame. */
  private static final String WORKLOAD =
      """
      'users': 80, 'membership': [], 'churn': {'per_s': 0, 'away_s': [[0, 0, 1]]},
      'kinds': [{'name': 'pair', 'count': 1000, 'members': [[2, 2, 1]], 'history': 0,
        'traffic_share': 1, 'zipf': 0, 'new_share': 0, 'hubs': 0, 'hub_share': 0, 'pinned': true}],
      'phases': [{'name': 'warm', 'seconds': 15, 'rate': 30, 'rate_end': 30, 'measured': false},
        {'name': 'steady', 'seconds': 12, 'rate': 30, 'rate_end': 30, 'measured': true}]
      """;

  @TempDir Path folder;

  @Test
  void theReportAndTheOperatorBothBlameThatStageAndThatNode() throws IOException {
    ClusterPlan plan = ClusterPlan.ofNodes(3).withShards(3).withReplicas(1).withWitnesses(1);
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), plan)) {
      SlowSyncs syncs = new SlowSyncs(folder.resolve("syncs"));
      Server slow = cluster.server("n2");
      slow.launchWith(slow.launch().withJvmOptions(syncs.jvmOption()));
      cluster.start();
      syncs.set(PLANTED);

      JsonNode report = bench(cluster);

      List<JsonNode> stages = report.at("/trace/stages").valueStream().toList();
      assertThat(stages)
          .as("every step is stamped")
          .extracting(it -> it.get("stage").asText())
          .containsAll(
              Stages.IN_ORDER.stream().filter(it -> !it.equals(Journey.RECOVERY)).toList());
      JsonNode worst =
          stages.stream()
              .max(Comparator.comparingDouble(it -> it.get("last_ms").asDouble()))
              .orElseThrow();
      assertThat(worst.get("stage").asText()).as(stages.toString()).isEqualTo(STAGE);
      assertThat(worst.get("machine").asText()).isEqualTo("n2");
      assertThat(worst.get("last_ms").asDouble()).isGreaterThan((double) PLANTED.toMillis());
      assertThat(report.at("/bare_probe/count").asInt()).isPositive();
      assertThat(report.at("/limit/p50_ms").asDouble()).as("both links").isGreaterThan(18);
      assertThat(report.at("/machine_time/0/computing").asDouble()).isPositive();

      var nodes = cluster.nodes().stream().collect(Collectors.toMap(Server::name, Server::address));
      TraceSurvey survey = TraceSurvey.of(nodes, cluster.operator(), Duration.ofMinutes(5));
      assertThat(survey.unread()).isEmpty();
      assertThat(survey.traffic().slowest(200))
          .map(RecentTraffic.Slow::longestLeg)
          .filteredOn(leg -> leg.stage().equals(STAGE) && leg.to().equals("n2"))
          .hasSizeGreaterThan(100);
    }
  }

  private JsonNode bench(LocalCluster cluster) throws IOException {
    Path workload =
        Files.write(folder.resolve("pairs.json"), Workloads.edited("failover", WORKLOAD));
    Path json = folder.resolve("report.json");
    BenchRun run =
        BenchRun.of(
            workload.toString(),
            "--dir=" + cluster.dir(),
            "--light",
            "--worker-threads=2",
            "--json-out=" + json);
    assertThat(run.status()).as(run.output()).isZero();
    assertThat(run.output()).contains("where the time goes", "the slowest 1% waited for");
    return new ObjectMapper().readTree(json.toFile());
  }
}
