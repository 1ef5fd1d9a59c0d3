package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.NodeReport;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.MapEdits;
import org.chainmail.consensus.placement.NodeReports;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatusViewTest {
  @Test
  void aClusterIsNotReadyUntilAGatewayIsUp() {
    Placement onStore = Placement.newBuilder().addVoters("store").build();
    var map = ClusterMap.newBuilder().setVersion(1).setOpenShards(1);
    map.putGroups(Groups.META, onStore).putGroups(0, onStore);
    map.addNodesBuilder().getSpecBuilder().setName("store").setJob(NodeSpec.Job.STORE);
    map.addNodesBuilder().getSpecBuilder().setName("gateway").setJob(NodeSpec.Job.GATEWAY);
    var leader = ReplicaReport.newBuilder();
    leader.getStatusBuilder().setNode("store").setState(ReplicaStatus.State.LEADER);
    NodeReports reports = new NodeReports();

    reports.put("store", NodeReport.newBuilder().putReplicas(0, leader.build()).build());
    assertThat(StatusView.of("store", map.build(), reports, _ -> false).getReady()).isFalse();

    reports.put("gateway", NodeReport.getDefaultInstance());
    assertThat(StatusView.of("store", map.build(), reports, _ -> false).getReady()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {Groups.META, 0})
  void aRestoredClusterIsNotSettledUntilEveryReplicaHasHeardFromItsLeader(int group) {
    Init.Builder init = Init.newBuilder().setShards(1);
    for (int i = 1; i <= 3; i++) {
      init.addNodesBuilder().setName("n" + i).setHost("host" + i).setPeerPort(1).setDevicePort(2);
    }
    ClusterMap map = MapEdits.found(init.build()).toBuilder().setOpenShards(1).build();
    NodeReports reports = new NodeReports();
    reports.put("n1", restored("n1", ReplicaStatus.State.LEADER).build());
    reports.put("n2", restored("n2", ReplicaStatus.State.FOLLOWER).build());
    NodeReport.Builder late = restored("n3", ReplicaStatus.State.FOLLOWER);
    reports.put("n3", late.build());
    assertThat(StatusView.of("n1", map, reports, _ -> false).getSettled()).isTrue();

    ReplicaReport.Builder ofAnEarlierRestore = late.getReplicasOrThrow(group).toBuilder();
    ofAnEarlierRestore.getStatusBuilder().setTerm(1_000);
    reports.put("n3", late.putReplicas(group, ofAnEarlierRestore.build()).build());
    assertThat(StatusView.of("n1", map, reports, _ -> false).getSettled()).isFalse();
  }

  @Test
  void aNodeIsBehindUntilEachOfItsReplicasCounts() {
    Placement onBoth = Placement.newBuilder().addVoters("n1").addVoters("n2").build();
    ClusterMap map =
        ClusterMap.newBuilder().putGroups(Groups.META, onBoth).putGroups(0, onBoth).build();
    NodeReports reports = new NodeReports();
    NodeReport.Builder leader = restored("n1", ReplicaStatus.State.LEADER);
    reports.put("n1", leader.build());

    reports.put("n2", restored("n2", ReplicaStatus.State.CATCHING_UP).build());
    assertThat(StatusView.whyBehind("n2", map, reports).orElseThrow()).endsWith(": 2");
    assertThat(StatusView.whyBehind("n1", map, reports)).isEmpty();
    assertThat(StatusView.whyBehind("gateway", map, reports)).isEmpty();

    reports.put("n2", restored("n2", ReplicaStatus.State.FOLLOWER).build());
    assertThat(StatusView.whyBehind("n2", map, reports)).isEmpty();

    ReplicaReport shunning = leader.getReplicasOrThrow(0).toBuilder().addShunned("n2").build();
    reports.put("n1", leader.putReplicas(0, shunning).build());
    assertThat(StatusView.whyBehind("n2", map, reports).orElseThrow()).endsWith(": 1");
  }

  private static NodeReport.Builder restored(String node, ReplicaStatus.State state) {
    var replica = ReplicaReport.newBuilder();
    replica.getStatusBuilder().setNode(node).setState(state).setTerm(2_000);
    return NodeReport.newBuilder()
        .setMapVersion(1)
        .putReplicas(Groups.META, replica.build())
        .putReplicas(0, replica.setMayHaveLostData(true).build());
  }
}
