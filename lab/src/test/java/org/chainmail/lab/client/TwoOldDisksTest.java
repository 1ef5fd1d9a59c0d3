package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.saved;

import com.google.common.base.Stopwatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Two replicas go back to copies from a time when they shunned the third, which has everything. */
class TwoOldDisksTest {
  @RegisterExtension final Hospital hospital = new Hospital(TwoOldDisksTest.class);

  @Test
  @KnownIssue(failsAt = "whether the shard was closed")
  void theyWaitForTheThird(@TempDir Path copies) throws IOException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    int shard = ward.id().shard();
    List<Server> two = cluster.nodes().subList(0, 2);
    Server third = cluster.nodes().getLast();
    third.kill();
    for (int at = 0; at < two.size(); at++) {
      String maker = two.get(1 - at).name();
      for (String group : List.of("meta", "shard-" + shard)) {
        Path holder = two.get(at).dataDir().resolve(group);
        eventually(() -> ReplicaStore.readState(holder).containsPledges(maker));
      }
    }
    two.forEach(Server::kill);
    for (Server node : two) {
      Disks.copy(node.dataDir(), copies.resolve(node.name()));
    }
    cluster.start(cluster.nodes());
    cluster.awaitSettled();
    saved(ward.send("stop dose"));

    cluster.nodes().forEach(Server::kill);
    for (Server node : two) {
      Disks.copy(copies.resolve(node.name()), node.dataDir());
    }
    cluster.start(two);
    Stopwatch alone = Stopwatch.createStarted();
    eventually(
        () ->
            alone.elapsed().compareTo(Hospital.PATIENCE.dividedBy(2)) > 0
                || cluster.status().getShards(shard).getMayHaveLostData());
    third.start();

    assertThat(cluster.awaitSettled().getShards(shard).getMayHaveLostData())
        .as("whether the shard was closed")
        .isFalse();
  }
}
