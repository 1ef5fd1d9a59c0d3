package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A program reads a backlog that is larger than its heap. */
@Tag("release")
class BacklogIT extends SharedWard {
  private static final int REPORTS = 800;
  private static final String LAST = "report " + (REPORTS - 1) + ":";

  private static String reports;

  @BeforeAll
  static void postReports() {
    ward.enroll("lab", "bot", "reader");
    reports = ward.create("lab", "Reports", "bot,reader");
    List<String> lines =
        IntStream.range(0, REPORTS)
            .mapToObj(it -> "report " + it + ":" + " no growth".repeat(10_000))
            .toList();
    // In parts, so that none outlasts its expiry on a busy machine.
    for (List<String> part : Lists.partition(lines, REPORTS / 4)) {
      ward.as("lab", "send", reports, "-").input(part).succeeds();
    }
  }

  @Test
  void pipeGivesAllOfIt() {
    Typed pipe = withSmallHeap("bot", "pipe");
    pipe.input(List.of("{\"op\":\"follow\",\"conversation\":\"" + reports + "\",\"from\":0}"));
    await()
        .atMost(Typed.PATIENCE)
        .pollInterval(Duration.ofSeconds(1))
        .until(() -> pipe.out().contains(LAST) || pipe.err().contains("emory"));

    assertThat(pipe.succeeds().out().lines().filter(it -> it.contains("no growth")).count())
        .isEqualTo(REPORTS);
  }

  @Test
  void readGivesAllOfItAndAnAnswerFindsItsWardByTitle() {
    withSmallHeap("reader", "status").succeeds();
    Typed read = withSmallHeap("reader", "read", reports, "--json", "--last=" + REPORTS);
    assertThat(read.succeeds().out().lines().count()).isEqualTo(REPORTS);

    withSmallHeap("reader", "send", "Reports", "seen").succeeds();
  }

  private static Typed withSmallHeap(String device, String... words) {
    return ward.type(
        Map.of("CHAINMAIL_JAVA_OPTS", "-Xmx96m"),
        Stream.concat(
                Stream.of(words), Stream.of("--wait=120", "--home", ward.home(device).toString()))
            .toArray(String[]::new));
  }
}
