package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.wire.Ports;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that make, change and restore a cluster. */
@Tag("release")
class ServersTourIT {
  @TempDir Path folder;
  private Tour tour;

  @BeforeEach
  void begin() {
    tour = new Tour(Tour.Part.SERVERS, folder);
  }

  @AfterEach
  void end() throws IOException {
    tour.close();
  }

  @Test
  void everyOptionAndEveryExampleIsRun() throws IOException {
    tour.together(this::layOut, this::start);
    tour.run("enroll ada --home ada");
    tour.run("new \"Ward 7\" --home ada");
    tour.write("scan.txt", "the scan");
    tour.run("send \"Ward 7\" \"the notes\" --file scan.txt --home ada");
    tour.run("cluster slowest --limit 3 --within 600", "Of all messages", "ada", "n1");
    tour.run("cluster slowest --json", "\"held\":{\"stage\"");
    tour.run("cluster busiest --limit 3 --within 600", "SENDER", "ada");
    tour.exits(Exit.USAGE, "cluster busiest --limit 0", "--limit must be");
    change();
    restore();
    tour.leaveTo(OperatorsIT.class, "cluster restart --three-authorities");
    tour.leaveTo(
        InstallIT.class,
        "cluster generate --config cluster.toml",
        "cluster apply --new --accept-risks --wait 0 --rejoin a2 --safe vault",
        "cluster level --config cluster.toml",
        "join TOKEN --dir n1 --no-start",
        "node node.toml --check",
        "witness witness.toml --check");

    assertThat(tour.leftOut()).as("run by nothing").isEmpty();
  }

  private void layOut() throws IOException {
    tour.run(
        "cluster create --nodes 2 --stores 1 --hosts 127.0.0.1 --set backup_keep_days=3 --dir laid-out"
            + shape(),
        "n1");
    assertThat(folder.resolve("laid-out/n1/node.toml")).content().contains("backup_keep_days=3");
    try {
      tour.run("up --detach --no-demo --host 127.0.0.1 --dir laid-out");
      tour.run("cluster init --wait 120 --config " + configOf("laid-out"));
    } finally {
      tour.run("down --dir laid-out");
    }
  }

  private void start() {
    tour.run(
        "up --detach --no-demo --nodes 1 --authorities 1 --backup backup --files files" + shape());
  }

  private static String shape() {
    return " --shards 1 --replicas 1 --zones 1 --witnesses 1 --port " + Ports.freeBlock(24);
  }

  private void change() throws IOException {
    tour.run("cluster level --json --operator cluster/operator --at " + authority(), "\"active\"");
    tour.run("cluster level 4 --shut-out 1");
    tour.run("cluster grow --shards 2");
    tour.run("cluster add --zone east");
    tour.run("cluster status --settled 120", "east");
    tour.exits(Exit.USAGE, "cluster add n2 --zone west", "keeps the zone");
    tour.run("cluster drain n2");
    tour.run("cluster stop n2", "is down");
    tour.run("cluster stop w1", "is down");
    tour.run("cluster start w1", "is up");
    tour.run("cluster status --settled 120");
    tour.exits(Exit.ERROR, "cluster vouch --nothing-went-back", "nothing to vouch for");
  }

  private HostAndPort authority() throws IOException {
    return LocalCluster.open(tour.ward.dir()).authorityServer().address();
  }

  private Path configOf(String cluster) throws IOException {
    int port = LocalCluster.open(folder.resolve(cluster)).server("n1").port();
    return tour.write(
        cluster + "/own.toml",
        "identity = 'operator'",
        "[nodes.n1]",
        "host = '127.0.0.1'",
        "device_port = " + port,
        "peer_port = " + (port + 1));
  }

  private void restore() throws IOException {
    await()
        .atMost(Typed.PATIENCE)
        .until(
            () ->
                tour.start("cluster verify-backup --from backup --longest").exitStatus()
                    == Exit.DONE);
    tour.run("down");
    MoreFiles.deleteRecursively(folder.resolve("cluster/n1/data"));
    tour.run(
        "cluster restore --node cluster/n1/node.toml --newest --before 2099-01-31T02:00+01:00");
    tour.run("cluster restore --authority second-authority --from backup");
    assertThat(folder.resolve("second-authority/directory")).isNotEmptyFile();
    tour.run("up --detach --no-demo");
    tour.run("cluster resume --config " + configOf("cluster") + " --at " + authority());
    tour.run("cluster resume --config " + configOf("cluster"));
    tour.run("save \"Ward 7\" 1 saved.txt --home ada");
    assertThat(folder.resolve("saved.txt")).hasContent("the scan");
  }
}
