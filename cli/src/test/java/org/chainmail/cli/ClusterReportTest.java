package org.chainmail.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.ReplicaStatus.State;
import org.chainmail.protocol.Level;
import org.chainmail.wire.authority.Levels;
import org.chainmail.wire.directory.LevelSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClusterReportTest {
  @Test
  void saysWhenAShardHasAMajorityInOneZone() {
    assertThat(report("a", "b", "c")).startsWith("Healthy").doesNotContain("would");
    assertThat(report("", "", "")).doesNotContain("would");
    assertThat(report("a", "b", "b"))
        .contains("1 of 1 shards would not survive the loss of a zone", "would stop with zone b");
  }

  @Test
  void tellsAGatewayThatIsDownFromAReplica() {
    assertThat(withGateways(0, State.FOLLOWER)).startsWith("UNAVAILABLE: every gateway is down");
    assertThat(withGateways(1, State.FOLLOWER)).contains("but 1 of 2 gateways are down (as");
    assertThat(withGateways(1, State.DOWN)).contains("gateways are down, and a replica is down");
    assertThat(withGateways(2, State.DOWN)).contains("but a replica is down");
  }

  @Test
  void aClusterThatCannotFollowItsAuthorityIsNotCalledHealthy() {
    var status =
        ClusterStatus.newBuilder()
            .setReportedBy("n0")
            .setMetaLeader("n0")
            .setCreated(true)
            .setReady(true)
            .setSettled(true);
    status
        .addNodesBuilder()
        .setSpec(NodeSpec.newBuilder().setName("n0"))
        .setCutOff("check this clock");
    assertThat(new ClusterReport(status.build(), List.of()).toString())
        .startsWith("Serving")
        .contains("1 of 1 nodes are not following the authority", "n0 says: check this clock");
  }

  @Test
  void aClusterThatWouldRefuseASendIsNotCalledHealthy() {
    var status = ClusterStatus.newBuilder().setReportedBy("n0").setMetaLeader("n0");
    var shard = status.setCreated(true).setReady(true).setSettled(true).addShardsBuilder();
    for (int i = 0; i < 3; i++) {
      status.addNodesBuilder().setSpec(NodeSpec.newBuilder().setName("n" + i)).setFull(i == 0);
      shard.setLeader("n0").addReplicasBuilder().setNode("n" + i).setState(State.FOLLOWER);
    }
    assertThat(new ClusterReport(status.build(), List.of()).toString())
        .startsWith("Serving")
        .contains("the disk of n0");
    status.getNodesBuilder(1).setFull(true);
    assertThat(new ClusterReport(status.build(), List.of()).toString()).startsWith("DISK FULL");
  }

  @Test
  void aShardThatReachesNoWitnessIsNamedWithTheRemedy() {
    var status = ClusterStatus.newBuilder().setReportedBy("n0").setCreated(true);
    status.addNodesBuilder().setSpec(NodeSpec.newBuilder().setName("n0")).setUp(true);
    status.addShardsBuilder().setUnwitnessed(true).setWaitsFor("the witness at w:7410");
    assertThat(new ClusterReport(status.build(), List.of()).toString())
        .startsWith("UNAVAILABLE: 1 of 1 shards reach too few witnesses")
        .contains("Messages wait for the witness at w:7410.", "Start them");
  }

  @Test
  void aClusterWithAWitnessThatSomeNodeDoesNotReachIsNeitherHealthyNorSettled() {
    var status = ClusterStatus.newBuilder().setReportedBy("n0").setMetaLeader("n0");
    status.setCreated(true).setReady(true).setSettled(true);
    for (String node : List.of("n0", "n1")) {
      status.addNodesBuilder().setSpec(NodeSpec.newBuilder().setName(node)).setUp(true);
    }
    assertThat(new ClusterReport(status.build(), List.of()).json().toString())
        .contains("\"settled\":true");
    status.getNodesBuilder(0).addUnreachedWitnesses("w2").addUnreachedWitnesses("w3");
    status.getNodesBuilder(1).addUnreachedWitnesses("w3");

    ClusterReport report = new ClusterReport(status.build(), List.of());

    assertThat(report.toString())
        .startsWith("Serving")
        .contains("The witness w2 does not answer n0.", "The witness w3 answers no node.")
        .containsPattern("(?m)^w3 +UNREACHABLE");
    assertThat(report.json().toString()).contains("\"settled\":false");
  }

  @ParameterizedTest
  @EnumSource(names = {"FOLLOWS", "CATCHING_UP", "NOT_HEARD"})
  void norIsOneWhoseAuthorityLacksAHost(Levels.Server.Host third) {
    var status = ClusterStatus.newBuilder().setReportedBy("n0").setMetaLeader("n0");
    status.setCreated(true).setReady(true).setSettled(true);
    var levels = Levels.newBuilder().setActive(Level.NEWEST.number());
    levels.addServersBuilder().setName("a1").setHost(Levels.Server.Host.LEADS);
    levels.addServersBuilder().setName("a3").setHost(third);

    var report =
        new ClusterReport(status.build(), List.of(), Optional.of(new LevelSupport(levels.build())));

    boolean whole = third == Levels.Server.Host.FOLLOWS;
    assertThat(report.toString()).startsWith(whole ? "Healthy" : "Serving");
    assertThat(report.json().toString()).contains("\"settled\":" + whole);
  }

  @Test
  void soIsOneWhoseDisksAreOfTwoCreations() {
    var status = ClusterStatus.newBuilder().setReportedBy("n0").setCreated(true);
    var shard = status.addShardsBuilder().setId(4).setDisputed(true);
    shard.addReplicasBuilder().setNode("n0").setLastPosition(20).setTerm(3);
    assertThat(new ClusterReport(status.build(), List.of()).toString())
        .contains("second 'cluster init'", "n0 has 20 entries, in term 3", "move shard-4 out");
  }

  private static String withGateways(int up, State replica) {
    var status = ClusterStatus.newBuilder().setReportedBy("n0").setCreated(true).setReady(up > 0);
    status.addShardsBuilder().setLeader("n0").addReplicasBuilder().setNode("n1").setState(replica);
    for (int i = 0; i < 2; i++) {
      var spec = NodeSpec.newBuilder().setName("g" + i).setJob(NodeSpec.Job.GATEWAY);
      status.addNodesBuilder().setSpec(spec).setUp(i < up);
    }
    return new ClusterReport(status.build(), List.of()).toString();
  }

  private static String report(String... zones) {
    var status = ClusterStatus.newBuilder().setReportedBy("n0").setMetaLeader("n0");
    var shard = status.setCreated(true).setReady(true).setSettled(true).addShardsBuilder();
    for (int i = 0; i < zones.length; i++) {
      status.addNodesBuilder().setSpec(NodeSpec.newBuilder().setName("n" + i).setZone(zones[i]));
      shard.setLeader("n0").addReplicasBuilder().setNode("n" + i);
    }
    return new ClusterReport(status.build(), List.of()).toString();
  }
}
