package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.protocol.Level;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks a hospital that an earlier release left in mid-work, by fixtures/record-working. */
abstract class WorkingHospital extends RecordedHospital {
  private static final int RECORDED_PORTS = 30;
  private static final Duration LONGEST_EXPIRY = Duration.ofDays(365);
  private static final String EXPIRED = "before it expired: ";

  private final String release;
  private final int firstPort;
  private final Instant recordedAt;
  private final Path linkToBuckets;
  private Ward ward;

  WorkingHospital(String release, int firstPort, Instant recordedAt) {
    this.release = release;
    this.firstPort = firstPort;
    this.recordedAt = recordedAt;
    linkToBuckets = Path.of("/tmp/chainmail-fixture-" + firstPort);
  }

  @BeforeEach
  void unpack() throws IOException {
    Fixtures.unpack(Path.of("src/test/fixtures/working", release + ".zip"), folder);
    await().atMost(Typed.PATIENCE).until(() -> Ports.areFree(firstPort, RECORDED_PORTS));
    Files.deleteIfExists(linkToBuckets);
    Files.createSymbolicLink(linkToBuckets, folder);
    ward = new Ward(folder);
  }

  @AfterEach
  void stop() throws IOException {
    ward.close();
    Files.delete(linkToBuckets);
  }

  @Test
  void everythingIsShownAsBeforeAndWhatWaitedEndsOnce() throws Exception {
    for (String device : List.of("alice", "bob", "carol", "dave", "bot", "lab")) {
      passForTheOriginal(ward.home(device));
    }
    ward.onCluster("up", "--detach", "--no-demo").succeeds();
    assertThat(ward.status().at("/levels/active").asInt()).isEqualTo(Level.FLOOR.number());

    allIsShownAsItWas();
    theOutboxEnds();
    thePipeRepeatsNothing();

    ward.onCluster("cluster", "level", "" + Level.NEWEST.number(), "--shut-out=6").succeeds();
    theListenerRemembersItsReports();
    ward.as("bob", "send", chat("ward"), "after the rise", "--file=scan.bin").succeeds();
    assertThat(bodies("alice", "ward")).endsWith("after the rise");
    await().atMost(Typed.PATIENCE).until(() -> ward.status().at("/backup/complete").asBoolean());
    assertThat(ward.status().get("files_problems")).isEmpty();
    ward.onCluster("cluster", "verify-backup").succeeds();
  }

  @Test
  void theBucketsAloneBringItBack() throws IOException {
    try (LocalCluster cluster = LocalCluster.open(ward.dir())) {
      for (Server server : cluster.servers()) {
        try (Stream<Path> kept = Files.list(server.dataDir())) {
          for (Path lost : kept.filter(it -> !it.endsWith("authority-key")).toList()) {
            MoreFiles.deleteRecursively(lost, RecursiveDeleteOption.ALLOW_INSECURE);
          }
        }
      }
    }
    ward.onCluster("cluster", "restore").succeeds();
    ward.onCluster("up", "--detach", "--no-demo").succeeds();
    ward.onCluster("cluster", "resume", "--wait=120").succeeds();

    allIsShownAsItWas();
  }

  /** What waits in a copy of a folder is refused, and an upgrade makes no copy. */
  private static void passForTheOriginal(Path home) throws SQLException {
    try (Connection db = DriverManager.getConnection("jdbc:sqlite:" + home.resolve("device.db"));
        Statement statement = db.createStatement()) {
      assertThat(statement.executeUpdate("DELETE FROM notes WHERE name = 'birthmark'")).isOne();
    }
  }

  /** Carol's device has read nothing, so hers all comes from the relay and the bucket of files. */
  private void allIsShownAsItWas() throws IOException {
    for (String name : List.of("ward", "alerts", "channel", "results")) {
      int shown = Files.readAllLines(folder.resolve("shown").resolve(name)).size();
      List<JsonNode> now = ward.read(name.equals("results") ? "lab" : "carol", chat(name));
      assertShownAs(name, now.stream().limit(shown).toList());
    }
    ward.as("carol", "save", chat("ward"), "3", "first").succeeds();
    ward.as("carol", "save", chat("alerts"), "2", "second").succeeds();
    for (String copy : List.of("first", "second")) {
      assertThat(folder.resolve(copy)).hasSameBinaryContentAs(folder.resolve("scan.bin"));
    }
  }

  private void theOutboxEnds() throws IOException {
    String outbox = ward.as("alice", "outbox", chat("ward")).exitsWith(Exit.REFUSED).out();
    List<String> texts = Ward.texts(ward.read("bob", chat("ward")));
    for (String lasting :
        List.of(
            "waiting: plain",
            "[urgent] waiting: urgent",
            "[replies to #4] waiting: reply",
            "[corrects #1] waiting: 1000 units",
            "[Patient: Jo Bloggs, 9] waiting: patient")) {
      assertThat(outbox).containsOnlyOnce((lastingSendsLand() ? "" : EXPIRED) + lasting);
      assertThat(texts).filteredOn(lasting::equals).hasSize(lastingSendsLand() ? 1 : 0);
    }
    for (String brief :
        List.of(
            "waiting: too late",
            "[corrects #2] [withdrawn]",
            "[change] add dave",
            "[change] remove carol",
            "[change] rename it “Ward 8”")) {
      assertThat(outbox).containsOnlyOnce(EXPIRED + brief);
      assertThat(texts).doesNotContain(brief);
    }
    assertThat(outbox).containsOnlyOnce("[acknowledges #4]").doesNotContain("pending");
  }

  private void thePipeRepeatsNothing() throws IOException {
    String outbox = ward.as("bot", "outbox", chat("alerts")).exitsWith(Exit.REFUSED).out();
    assertThat(outbox)
        .contains(
            "waiting: K 7.1", EXPIRED + "[corrects #3] [withdrawn]", "saved at 4: [change] rename")
        .doesNotContain("pending");

    Typed again =
        ward.as("bot", "pipe")
            .input(Files.readAllLines(folder.resolve("requests/settled")))
            .input(
                Files.readAllLines(folder.resolve("requests/waiting")).stream()
                    .filter(it -> it.contains("K 7.1") || it.contains("Bed 5"))
                    .toList())
            .succeeds();

    assertThat(again.lines()).noneMatch(it -> it.get("event").asText().equals("error"));
    List<String> alerts = bodies("alice", "alerts");
    assertThat(alerts).containsOnlyOnce("Na 119", "a trace", "a false alarm");
    assertThat(alerts)
        .filteredOn("waiting: K 7.1"::equals)
        .hasSize(sendBehindTheTagLands() ? 1 : 0);
    assertThat(bodies("bob", "channel")).containsOnlyOnce("fire drill");
    assertThat(ward.as("alice", "status").succeeds().out())
        .containsOnlyOnce("Bed 5")
        .contains("Alerts [Patient: Ada Okafor, H123]");
  }

  private void theListenerRemembersItsReports() throws IOException {
    try (var listener = new Hl7Listener(ward, folder, "--to", chat("results"))) {
      for (String report :
          List.of(
              "potassium",
              "potassium-corrected",
              "sodium",
              "calcium-waiting",
              "sodium-corrected-later")) {
        assertThat(listener.send(Files.readString(folder.resolve("reports").resolve(report))))
            .contains("MSA|AA");
      }
    }
    List<JsonNode> results = ward.read("alice", chat("results"));
    assertThat(results)
        .map(it -> it.get("body").asText())
        .satisfiesExactly(
            it -> assertThat(it).contains("K: 6.9"),
            it -> assertThat(it).contains("K: 4.1"),
            it -> assertThat(it).contains("NA: 131"),
            it -> assertThat(it).contains("CA: 2.31"),
            it -> assertThat(it).contains("NA: 137"));
    assertThat(results).map(it -> it.path("corrected_by").asInt()).containsExactly(2, 0, 0, 0, 0);
    assertThat(results)
        .map(Hl7IT::marksOn)
        .containsExactly("", "", "corrected #5", "", "unstated #3");
  }

  boolean sendBehindTheTagLands() {
    return lastingSendsLand();
  }

  /** No send can be given over a year. After that, each must be shown as expired. */
  private boolean lastingSendsLand() {
    return Instant.now().isBefore(recordedAt.plus(LONGEST_EXPIRY));
  }

  private List<String> bodies(String device, String name) throws IOException {
    return ward.read(device, chat(name)).stream().map(it -> it.path("body").asText()).toList();
  }

  private String chat(String name) throws IOException {
    return Files.readString(folder.resolve(name)).strip();
  }
}
