package org.chainmail.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.lab.workload.Workloads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Small versions of the workloads that once made the relay starve or stop. All must finish. */
class SituationsTest {
  @TempDir Path folder;

  private static String phase(double seconds, int rate) {
    return "{'name': 'at %d', 'seconds': %s, 'rate': %d, 'rate_end': %d, 'measured': true}"
        .formatted(rate, seconds, rate, rate);
  }

  private static String kind(int count, int members, int hubs) {
    return """
    'kinds': [{'name': 'channel', 'count': %d, 'members': [[%d, %d, 1]], 'history': 0,
      'traffic_share': 1, 'zipf': 0.4, 'new_share': 0, 'hubs': %d, 'hub_share': %d, 'pinned': true}]
    """
        .formatted(count, members, members, hubs, hubs);
  }

  private JsonNode finished(String workload, List<String> fields, String... options)
      throws IOException {
    Path file = folder.resolve(workload + ".json");
    Files.write(file, Workloads.edited(workload, String.join(", ", fields)));
    Path json = folder.resolve("report.json");
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.addAll(List.of(file.toString(), "--worker-threads=2", "--json-out=" + json));
    arguments.add("--relay-jvm=-Xmx1g");
    BenchRun run = BenchRun.of(arguments.toArray(String[]::new));

    assertThat(run.status()).as(run.output()).isZero();
    JsonNode report = new ObjectMapper().readTree(json.toFile());
    assertThat(report.at("/delivery/count").asLong()).as(run.output()).isPositive();
    assertThat(report.findValues("unfinished"))
        .as(run.output())
        .allMatch(unfinished -> unfinished.asLong() == 0);
    assertThat(report.get("refused").asLong()).as(run.output()).isZero();
    return report;
  }

  @Test
  void feedWorksOffItsBacklog() throws IOException {
    finished(
        "feed-spike",
        List.of(
            "'users': 40",
            kind(600, 2, 1),
            "'phases': [%s, %s]".formatted(phase(0.2, 10_000), phase(1, 100))),
        "--nodes=1");
  }

  @Test
  void racesAndChangesOfMembersAllLandOverUnevenLinks() throws IOException {
    JsonNode report =
        finished(
            "ward-churn",
            List.of(
                "'users': 60",
                kind(1, 30, 0),
                "'phases': [%s]".formatted(phase(4, 20)),
                """
                'races': [{'kind': 'channel', 'channels': 1, 'at_s': 1, 'every_s': 1, 'times': 2,
                  'senders': 15, 'messages_each': 2, 'spread_ms': 0}]
                """),
            "--nodes=1");

    assertThat(report.at("/membership/count").asLong()).isPositive();
    assertThat(report.at("/checked/removals").asLong()).isPositive();
  }

  private JsonNode steadyFor(int seconds, String... options) throws IOException {
    return finished(
        "failover",
        List.of(
            "'users': 30, 'membership': [], 'churn': {'per_s': 0, 'away_s': [[0, 0, 1]]}",
            kind(60, 3, 0),
            "'phases': [%s]".formatted(phase(seconds, 50))),
        options);
  }

  @Test
  void twoSitesGoOnWhileTheLeadersIsCutOff() throws IOException {
    JsonNode report =
        steadyFor(
            4,
            "--sites=40,50,60",
            "--regional=0.9",
            "--victim=leader-zone",
            "--cut-at=2",
            "--return-at=1000");

    // Nothing is saved without a round trip between sites.
    assertThat(report.at("/saved/p50_ms").asDouble()).isGreaterThan(40);
    assertThat(report.at("/delivery_hit/count").asLong()).isPositive();
  }

  @Test
  void killedNodesDevicesAndShardsGoOnWithoutIt() throws IOException {
    JsonNode report = steadyFor(3, "--nodes=3", "--kill-at=1");

    assertThat(report.at("/delivery_hit/count").asLong()).isPositive();
  }

  // The times below are floors, which a busy machine can only raise.

  @Test
  void everySendWaitsForASlowSync() throws IOException {
    JsonNode report = steadyFor(3, "--nodes=1", "--slow-syncs=300");

    assertThat(report.at("/saved/p50_ms").asDouble()).isGreaterThan(300);
    assertThat(report.get("method").toString()).contains("300.0 ms slower");
  }

  @Test
  void sendsWaitOutTheStallOfANoisyHost() throws IOException {
    JsonNode report = steadyFor(6, "--nodes=1", "--witnesses=0", "--noisy-hosts=1");

    assertThat(report.get("longest_stall_ms").asDouble()).isGreaterThan(500);
    assertThat(report.get("method").toString()).contains("noisy hosts, with seed 1");
  }

  @Test
  void slowNodeHoldsUpSendsAndThenReturns() throws IOException {
    JsonNode report =
        steadyFor(3, "--nodes=1", "--slow-at=0", "--slow-share=0.95", "--return-at=3");

    // Half of the sends meet a stop with over 35 ms left, and their links take 18.
    assertThat(report.at("/saved/p50_ms").asDouble()).isGreaterThan(50);
  }
}
