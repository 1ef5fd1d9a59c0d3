package org.chainmail.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ObjectArrays;
import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.lab.bench.control.Figures;
import org.chainmail.lab.workload.Workloads;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BenchCommandTest {
  private static final String SMOKE = Workloads.FOLDER.resolve("smoke.json").toString();

  @Test
  void everyKindOfEventRunsOnRealProcessesAndIsAccountedFor(@TempDir Path folder)
      throws IOException {
    Path json = folder.resolve("report.json");
    BenchRun run =
        BenchRun.of(
            SMOKE,
            "--nodes=1",
            "--shards=2",
            "--relay-jvm=-Xmx1g",
            "--workers=2",
            "--rehearsal",
            "--reading=1",
            "--browsers=0.3",
            "--victim=n1",
            "--history-changes=3",
            "--json-out=" + json);
    String out = run.output();
    assertThat(run.status()).as(out).isZero();
    JsonNode report = new ObjectMapper().readTree(json.toFile());
    for (String figure : Report.TIMES) {
      assertThat(report.get(figure).get("count").asLong() > 0)
          .as("whether there is any %s in %s", figure, out)
          .isEqualTo(!figure.equals(Figures.MEMBERSHIP_REFUSED));
      assertThat(report.get(figure).get("unfinished").asLong())
          .as("%s in %s", figure, out)
          .isZero();
    }
    assertThat(report.at("/join/count").asInt()).isEqualTo(2);
    assertThat(report.at("/race_saved/count").asInt()).isEqualTo(2);
    assertThat(report.at("/delivery/p50_ms").asDouble()).isGreaterThan(4); // The fastest link.
    assertThat(report.at("/checked/audited")).isEqualTo(report.at("/checked/saved"));
    assertThat(report.get("relay_cores").asDouble()).isPositive();
    assertThat(report.get("generator_busiest_thread").asDouble()).isPositive();
    assertThat(report.at("/hosts/0/runs").toString()).contains("n1", "w1", "worker 1");
    assertThat(report.at("/hosts/0/round_trip_p99_ms").asDouble()).isPositive();
    assertThat(report.get("browsers").asInt()).isPositive();
    assertThat(report.at("/frames/to relay: append/frames").asInt()).isPositive();
    assertThat(report.at("/failovers/handshakes").asInt()).isPositive();
    int shortPushes = report.at("/frames/from relay: short_push/frames").asInt();
    assertThat(shortPushes).isPositive();
    assertThat(shortPushes + report.at("/frames/from relay: delivery/frames").asInt())
        .isGreaterThan(report.at("/frames/to relay: append/frames").asInt());
    assertThat(out).contains("violations: lost 0, duplicates 0", "An untimed rehearsal");
  }

  @Test
  void optionsOfAFreshClusterAreRefusedWithAGivenOne() {
    BenchRun run = BenchRun.of(SMOKE, "--dir=somewhere", "--nodes=5");

    assertThat(run.status()).isEqualTo(2);
    assertThat(run.output()).contains("--nodes shapes a fresh cluster");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--noisy-hosts=1 --dir=somewhere | --noisy-hosts shapes a fresh cluster",
        "--no-stalls | --no-stalls needs --noisy-hosts",
        "--slow-syncs=-1 | --slow-syncs must be from 0",
        "--slow-at=1 --slow-share=1 | must be between 0 and 1",
        "--slow-share=0.4 | --slow-share needs --slow-at",
        "--sites=1,1,1 --cut-at=1 --return-at=2 --cut-lag=1 | must be shorter than the cut"
      })
  void troubleThatCannotBeMadeIsRefused(String options, String complaint) {
    BenchRun run = BenchRun.of(ObjectArrays.concat(SMOKE, options.split(" ", -1)));

    assertThat(run.status()).isNotZero();
    assertThat(run.output()).contains(complaint);
  }
}
