package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.junit.jupiter.api.Assumptions.abort;

import java.nio.file.Path;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.chaos.faults.HungDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A server's disk does no work, and its process runs on. */
class HungDiskTest {
  @RegisterExtension final Hospital hospital = new Hospital();

  @Test
  @Hospital.Witnesses(1)
  void theOtherNodesCanRestartWithoutItAndItRejoinsOnceItsDiskAnswers() {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    Server sick = cluster.nodes().get(0);
    Server restarted = cluster.nodes().get(1);
    Path holder = cluster.nodes().get(2).dataDir().resolve("shard-" + ward.id().shard());

    try (var _ = hangDiskOf(sick)) {
      eventually(() -> sick.whyNotReady().orElse("").contains("its disk"));
      eventually(() -> ReplicaStore.readState(holder).containsPledges(restarted.name()));
      assertThat(cluster.status().getNodes(0).getUp()).isFalse();
      restarted.kill();
      restarted.start();
      saved(ward.send("stop dose"));
    }

    cluster.awaitSettled();
    eventually(() -> sick.whyNotReady().isEmpty());
  }

  @Test
  @Hospital.Witnesses(2)
  void theOtherWitnessTakesItsConversationsOver() {
    Device ann = hospital.device("ann");
    Conversation ward = found(ann, hospital.device("ben"));
    Server sick = hospital.cluster().witnesses().get(ward.id().shard() % 2);

    try (var _ = hangDiskOf(sick)) {
      long index = saved(ward.send("stop dose")).index();
      eventually(
          () ->
              get(ann.heads().check(ward.id()))
                  .filter(it -> it.throughIndex() >= index)
                  .isPresent());
      eventually(() -> sick.whyNotReady().orElse("").contains("its disk"));
    }

    eventually(() -> sick.whyNotReady().isEmpty());
  }

  @Test
  @Hospital.Witnesses(1)
  void anAuthorityWhoseDiskIsFullSaysSo() {
    Server authority = hospital.cluster().authorityServer();
    assertThat(Disks.fill(authority.pid().orElseThrow())).isTrue();

    assertThatThrownBy(() -> hospital.enrol("ann")).hasMessageContaining("the authority failed");

    assertThat(authority.whyNotReady().orElse("")).contains("its disk takes no more");
  }

  private static HungDisk hangDiskOf(Server server) {
    return HungDisk.of(server.pid().orElseThrow()).orElseGet(() -> abort("strace cannot attach"));
  }
}
