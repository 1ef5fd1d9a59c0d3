package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;

import java.nio.file.Files;
import org.chainmail.client.Conversation;
import org.chainmail.client.Send;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class NoWitnessTest {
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

  /** The nodes cannot tell this from having been resumed from snapshots. */
  @Test
  @Hospital.Witnesses(3)
  @KnownIssue(failsAt = "a send while two of three witnesses are up")
  void chatGoesOnWithoutADeadWitnessAfterABreakFromTheOtherTwo() {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    cluster.witnesses().forEach(Server::kill);
    Send stop = ward.send("stop dose");
    eventually(() -> cluster.status().getShards(ward.id().shard()).getLeader().isEmpty());

    cluster.witnesses().subList(0, 2).forEach(Server::start);

    String dead = "the witness at " + cluster.witnesses().getLast().address();
    eventually(
        () ->
            stop.settled().isDone()
                || cluster.status().getShards(ward.id().shard()).getWaitsFor().equals(dead));
    boolean wentOn = stop.settled().isDone();
    cluster.witnesses().getLast().start();
    saved(stop);
    assertThat(wentOn).as("a send while two of three witnesses are up").isTrue();
  }
}
