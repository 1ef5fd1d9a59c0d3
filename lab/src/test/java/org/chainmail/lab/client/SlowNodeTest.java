package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.IOException;
import java.nio.file.Path;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowNodeTest {
  @Test
  void aStarvedNodeIsNamedAndGivesUpItsShardsAndItsDevices(@TempDir Path folder) throws Exception {
    ClusterPlan plan = ClusterPlan.ofNodes(3).withShards(3);
    try (LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), plan)) {
      cluster.start();
      cluster.awaitSettled();
      cluster.enroll("ann", folder.resolve("ann"));
      cluster.enroll("ben", folder.resolve("ben"));
      Hospital.awaitDirectory(cluster);
      Cable watched = new Cable(cluster);
      try (Device ann = Device.at(folder.resolve("ann")).route(watched).open();
          Device ben = Device.open(folder.resolve("ben"))) {
        Conversation ward = found(ann, ben);
        saved(ward.send("before"));
        Server slow =
            cluster.nodes().stream()
                .filter(node -> node.port() == watched.port())
                .findAny()
                .orElseThrow();
        Server other =
            cluster.nodes().stream().filter(node -> !node.equals(slow)).findAny().orElseThrow();

        Process starver = starve(slow);
        try {
          eventually(
              () ->
                  statusOf(other, cluster).getNodesList().stream()
                      .filter(NodeStatus::getSlow)
                      .anyMatch(node -> node.getSpec().getName().equals(slow.name())));
          eventually(
              () ->
                  statusOf(other, cluster).getShardsList().stream()
                          .filter(
                              shard ->
                                  !shard.getLeader().isEmpty()
                                      && !shard.getLeader().equals(slow.name()))
                          .count()
                      == plan.shards());
          eventually(() -> watched.port() != slow.port());
          saved(ward.send("meanwhile"));
        } finally {
          starver.destroy();
          starver.waitFor();
          slow.resume();
        }
        eventually(() -> texts(ben, ward).size() >= 2);
        assertThat(texts(ben, ward)).containsExactly("before", "meanwhile");
      }
    }
  }

  /** Empty if a busy machine keeps the node from answering in time. */
  private static ClusterStatus statusOf(Server node, LocalCluster cluster) {
    try {
      return cluster.statusOf(node);
    } catch (ClusterException _) {
      return ClusterStatus.getDefaultInstance();
    }
  }

  /** Too briefly for anybody to take it for dead. */
  private static Process starve(Server node) throws IOException {
    String script = "while kill -STOP $0; do sleep 0.12; kill -CONT $0; sleep 0.04; done";
    return new ProcessBuilder("bash", "-c", script, Long.toString(node.pid().orElseThrow()))
        .start();
  }
}
