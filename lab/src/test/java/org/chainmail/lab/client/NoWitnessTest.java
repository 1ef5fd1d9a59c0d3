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
import org.chainmail.lab.chaos.faults.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NoWitnessTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  @Hospital.Witnesses(2)
  void chatGoesOnWithOneOfTwoAndWaitsWithNoneAndTheNodesSayWhy() {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    cluster.witnesses().getFirst().kill();
    long first = saved(ward.send("give dose")).index();

    cluster.witnesses().getLast().pause();
    eventually(() -> Disks.isStill(cluster.witnesses().getLast().pid().orElseThrow()));
    Send stop = ward.send("stop dose");

    eventually(() -> stop.settled().isDone() || !cluster.status().getReady());
    assertThat(stop.settled()).isNotDone();
    for (Server node : cluster.nodes()) {
      eventually(() -> node.whyNotReady().orElse("").contains("no witness answers"));
      eventually(() -> Files.readString(node.log()).contains("wait for the witnesses to answer"));
    }
    assertThat(stop.settled()).isNotDone();

    cluster.witnesses().getFirst().start();
    cluster.witnesses().getLast().resume();
    assertThat(saved(stop).index()).isEqualTo(first + 1);
  }
}
