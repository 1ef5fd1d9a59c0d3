package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.refused;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Outcome;
import org.chainmail.client.Refusal;
import org.chainmail.client.Send;
import org.chainmail.client.Status;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.protocol.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What members see when a relay's disk runs short, or is rolled back. */
class RelayDiskTest {
  @TempDir Path folder;

  @Test
  void aFloodIsRefusedByNameWhileOthersGoOn() throws IOException {
    try (LocalCluster cluster = start("max_user_mib = 4");
        Device flood = open("ann");
        Device nurse = open("ben")) {
      Conversation ward = found(flood, nurse);
      String large = "x".repeat(Limits.TEXT_BYTES - 1000);
      List<Send> sends = IntStream.range(0, 64).mapToObj(_ -> ward.send(large)).toList();

      assertThat(get(sends.getLast().settled())).isEqualTo(refused(Refusal.OVER_BUDGET));
      assertThatThrownBy(() -> get(ward.putChunk(new byte[9]))).hasMessageContaining("share");
      saved(nurse.conversation(ward.id()).send("stop dose"));
      long saved = sends.stream().filter(s -> get(s.settled()) instanceof Outcome.Saved).count();
      assertThat(texts(nurse, ward)).hasSize((int) saved + 1);
      saved(ward.remove(nurse.user()));
      assertThat(Files.readString(cluster.nodes().getFirst().log())).contains("ann has lately");
    }
  }

  @Test
  void underTheFloorASendWaitsAndSaysWhy() throws IOException {
    try (LocalCluster _ = start("min_free_mib = " + Integer.MAX_VALUE);
        Device ann = open("ann")) {
      Send founding = get(ann.found(NewConversation.ofAdmins("Ward 7", List.of())));

      eventually(
          () ->
              get(founding.conversation().summary())
                  .status()
                  .waitingFor()
                  .contains(Status.Wait.DISK_SPACE));
      assertThat(founding.settled()).isNotDone();
    }
  }

  @Test
  void aMemberGivesARestoredRelayTheOrderToEraseThatItLost() throws IOException {
    try (LocalCluster cluster = start("");
        Device ann = open("ann");
        Device ben = open("ben")) {
      Conversation ward = found(ann, ben);
      ben.suspend();
      eventually(() -> !ben.isOnline());
      saved(ward.send("old"));
      long kept = saved(ward.send("kept")).index();
      Server node = cluster.nodes().getFirst();
      node.kill();
      Disks.copy(node.dataDir(), folder.resolve("image"));
      cluster.start(List.of(node));
      IntStream.range(0, 2 * Limits.RUN_ENTRIES).forEach(_ -> ward.send("since"));
      long order = saved(ward.eraseBefore(kept)).index();

      node.kill();
      Disks.copy(folder.resolve("image"), node.dataDir());
      cluster.start(List.of(node));
      Path tablet = folder.resolve("tablet");
      cluster.enroll("ann", tablet);
      try (Device probe = Device.open(tablet)) {
        Conversation probed = probe.conversation(ward.id());
        eventually(
            () -> get(probed.catchUp().thenCompose(_ -> probed.summary())).head().index() == order);
      }
      ben.resume();

      assertThat(texts(ben, ward)).startsWith("ERASED", "kept", "since");
      assertThat(get(ben.conversation(ward.id()).summary()).status().alarms()).isEmpty();
    }
  }

  private LocalCluster start(String settings) throws IOException {
    ClusterPlan plan = ClusterPlan.ofNodes(1).withReplicas(1).withNodeSettings(settings);
    LocalCluster cluster = LocalCluster.create(folder.resolve("cluster"), plan);
    cluster.start();
    cluster.enroll("ann", folder.resolve("ann"));
    cluster.enroll("ben", folder.resolve("ben"));
    Hospital.awaitDirectory(cluster);
    return cluster;
  }

  private Device open(String user) throws IOException {
    return Device.open(folder.resolve(user));
  }
}
