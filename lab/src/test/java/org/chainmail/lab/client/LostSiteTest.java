package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import org.chainmail.client.Conversation;
import org.chainmail.client.Send;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.lab.chaos.faults.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Restarts in a cluster with a node and a witness in each of three sites. */
class LostSiteTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  @Hospital.Witnesses(3)
  void oldDisksWaitForTheOnlyWitnessThatStillKnowsBetter(@TempDir Path snapshots)
      throws IOException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    int shard = ward.id().shard();
    awaitPanels(cluster);
    long first = saved(ward.send("give dose")).index();
    List<Server> nodes = cluster.nodes();
    cluster.nodes().forEach(Server::kill);

    for (Server node : nodes) {
      Disks.copy(node.dataDir(), snapshots.resolve(node.name()));
    }

    cluster.start(nodes);
    cluster.awaitSettled();
    List<Server> witnesses = cluster.witnesses();
    witnesses.get(0).kill();

    assertThat(saved(ward.send("stop dose")).index()).isEqualTo(first + 1);

    for (Server node : nodes) {
      node.kill();
      Disks.copy(snapshots.resolve(node.name()), node.dataDir());
    }
    witnesses.forEach(Server::kill);
    witnesses.get(1).wipe();
    cluster.start(witnesses.subList(0, 2));
    cluster.start(nodes);
    String last = "the witness at " + witnesses.get(2).address();
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Hospital.PATIENCE)
        .ignoreException(ClusterException.class)
        .until(() -> cluster.status().getWaitsFor(), last::equals);
    cluster.start(witnesses);

    assertThat(cluster.awaitReady().getShards(shard).getMayHaveLostData()).isTrue();
  }

  @Test
  @Hospital.Witnesses(3)
  void aSiteThatLostBothItsDisksWaitsWithOneThatWasDown() {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    awaitPanels(cluster);
    IntFunction<List<Server>> site =
        at -> List.of(cluster.witnesses().get(at), cluster.nodes().get(at));
    site.apply(2).forEach(Server::kill);
    long first = saved(ward.send("stop dose")).index();
    site.apply(0).forEach(Server::kill);
    site.apply(1).forEach(Server::kill);
    site.apply(1).forEach(Server::wipe);

    cluster.start(site.apply(1));
    cluster.start(site.apply(2));

    eventually(() -> !cluster.status().getAwaitedList().isEmpty());
    Send give = ward.send("give dose");
    assertThat(give.settled()).failsWithin(Duration.ofSeconds(6));
    assertThat(cluster.status().getShards(ward.id().shard()).getLeader()).isEmpty();
    cluster.start(site.apply(0));
    assertThat(saved(give).index()).isEqualTo(first + 1);
  }

  private static void awaitPanels(LocalCluster cluster) {
    for (Server node : cluster.nodes()) {
      for (var each : cluster.status().getShardsList()) {
        eventually(
            () ->
                ReplicaStore.readState(node.dataDir().resolve("shard-" + each.getId()))
                        .getPanel()
                        .getMembersCount()
                    == 3);
      }
    }
  }
}
