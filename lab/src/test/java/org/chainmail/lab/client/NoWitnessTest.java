package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;

import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Send;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NoWitnessTest {
  private static final Duration LONGER_THAN_A_LINK_IS_TRUSTED = Duration.ofSeconds(15);
  private static final Duration SHORT_STALL = Duration.ofSeconds(3);

  /** A witness times a silence from when it read the last ping, which a busy one does late. */
  private static final Duration STALL_THAT_NO_WITNESS_MISSES = Duration.ofSeconds(7);

  @RegisterExtension final Hospital hospital = new Hospital();

  @ParameterizedTest
  @EnumSource
  @Hospital.Witnesses(2)
  void chatGoesOnWithOneOfTwoAndWaitsWithNoneAndTheNodesSayWhy(Standstill standstill) {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    cluster.witnesses().getFirst().kill();
    long first = saved(ward.send("give dose")).index();

    Runnable thaw = standstill.strike(cluster.witnesses().getLast());
    Send stop = ward.send("stop dose");

    try {
      eventually(() -> stop.settled().isDone() || !cluster.status().getReady());
      assertThat(stop.settled()).isNotDone();
      for (Server node : cluster.nodes()) {
        eventually(() -> node.whyNotReady().orElse("").contains("no witness answers"));
        eventually(() -> Files.readString(node.log()).contains("wait for the witnesses to answer"));
      }
      assertThat(stop.settled()).isNotDone();

      cluster.witnesses().getFirst().start();
    } finally {
      thaw.run();
    }
    assertThat(saved(stop).index()).isEqualTo(first + 1);
  }

  @Test
  @Hospital.Witnesses(3)
  void chatGoesOnWithoutADeadWitnessAfterTwoLongSilencesOfTheOtherTwo()
      throws InterruptedException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    cluster.witnesses().getLast().kill();
    try {
      for (String order : List.of("give dose", "stop dose")) {
        List<Runnable> thaws =
            cluster.witnesses().subList(0, 2).stream().map(Standstill.FROZEN::strike).toList();
        Send send = ward.send(order);
        Thread.sleep(LONGER_THAN_A_LINK_IS_TRUSTED);
        thaws.forEach(Runnable::run);

        saved(send);
      }
    } finally {
      cluster.witnesses().getLast().start();
    }
  }

  @Test
  @Hospital.Witnesses(3)
  void soItDoesAfterTwoShortStallsOfEveryNode() throws InterruptedException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    cluster.witnesses().getLast().kill();
    try {
      for (String order : List.of("give dose", "stop dose")) {
        stallTheNodes(cluster, SHORT_STALL);

        saved(ward.send(order));
      }
    } finally {
      cluster.witnesses().getLast().start();
    }
  }

  /** The nodes cannot tell this from having been resumed while one of the two got an old disk. */
  @Test
  @Hospital.Witnesses(3)
  @KnownIssue(failsAt = "a send while two of three witnesses are up")
  void chatGoesOnWithoutADeadWitnessAfterTheOtherTwoRestartAtOnce() {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    cluster.witnesses().forEach(Server::kill);
    Send stop = ward.send("stop dose");
    eventually(() -> cluster.status().getShards(ward.id().shard()).getLeader().isEmpty());

    cluster.witnesses().subList(0, 2).forEach(Server::start);

    assertGoesOnWithoutTheLastWitness(stop, ward);
  }

  /** They cannot tell it from having been resumed while the second got an old disk either. */
  @Test
  @Hospital.Witnesses(3)
  @KnownIssue(failsAt = "a send while two of three witnesses are up")
  void andAfterTheNodesStallWhileASecondRestarts() throws InterruptedException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    saved(ward.send("give dose"));
    cluster.witnesses().subList(1, 3).forEach(Server::kill);
    stallTheNodes(cluster, STALL_THAT_NO_WITNESS_MISSES);
    // A leader that outlasts the stall finds that it has no witness only by committing something.
    Send stop = ward.send("stop dose");
    eventually(() -> cluster.status().getShards(ward.id().shard()).getLeader().isEmpty());
    cluster.witnesses().get(1).start();

    assertGoesOnWithoutTheLastWitness(stop, ward);
  }

  @Test
  @Hospital.Witnesses(3)
  void aShardThatIsAddedBesideADeadWitnessGetsALeaderAfterAStall() throws InterruptedException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    saved(ward.send("give dose"));
    cluster.witnesses().getLast().kill();
    stallTheNodes(cluster, STALL_THAT_NO_WITNESS_MISSES);
    saved(ward.send("stop dose"));
    int added = cluster.status().getShardsCount();
    cluster.command(ClusterCommand.newBuilder().setGrowToShards(added + 1).build());

    eventually(() -> cluster.status().getShardsCount() > added);
    eventually(
        () -> !cluster.status().getShards(added).getLeader().isEmpty() || waitsForTheLast(added));
    String leader = cluster.status().getShards(added).getLeader();
    cluster.witnesses().getLast().start();
    eventually(() -> !cluster.status().getShards(added).getLeader().isEmpty());
    assertThat(leader).as("the new shard's leader").isNotEmpty();
  }

  private static void stallTheNodes(LocalCluster cluster, Duration stall)
      throws InterruptedException {
    List<Runnable> thaws = cluster.nodes().stream().map(Standstill.FROZEN::strike).toList();
    Thread.sleep(stall);
    thaws.forEach(Runnable::run);
  }

  private void assertGoesOnWithoutTheLastWitness(Send send, Conversation ward) {
    eventually(() -> send.settled().isDone() || waitsForTheLast(ward.id().shard()));
    boolean wentOn = send.settled().isDone();
    hospital.cluster().witnesses().getLast().start();
    saved(send);
    assertThat(wentOn).as("a send while two of three witnesses are up").isTrue();
  }

  private boolean waitsForTheLast(int shard) {
    LocalCluster cluster = hospital.cluster();
    String last = "the witness at " + cluster.witnesses().getLast().address();
    return cluster.status().getShards(shard).getWaitsFor().equals(last);
  }
}
