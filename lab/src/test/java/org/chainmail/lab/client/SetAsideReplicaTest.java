package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.lab.chaos.faults.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A shard closes empty, and its only copy is a backup that lies beside one of its replicas. */
class SetAsideReplicaTest {
  private static final byte[] SCAN = new byte[] {1, 2, 3};

  @RegisterExtension final Hospital hospital = new Hospital(SetAsideReplicaTest.class);

  @Test
  void itsMessagesKeysAndFilesAreServedThoughNoDeviceHoldsThem(@TempDir Path folder)
      throws IOException {
    LocalCluster cluster = hospital.cluster();
    Credentials anns = hospital.enrol("ann");
    Device ann = hospital.open(anns, new MemoryStore());
    Conversation ward = Hospital.found(ann);
    Attachment scan = get(Attachment.upload(ward, "scan", "application/dicom", SCAN));
    saved(Content.of("stop dose").with(scan).sendTo(ward, SendOptions.DEFAULT));
    ann.close();
    Server holder = cluster.nodes().getFirst();
    Path backup = folder.resolve("backup");
    try (ClusterAdmin admin = new ClusterAdmin(cluster.operator())) {
      admin.send(
          List.of(holder.address()),
          ClusterCommand.newBuilder().setBackupTo(backup.toString()).build(),
          Hospital.PATIENCE);
    }
    String shard = "shard-" + ward.id().shard();
    cluster.nodes().forEach(Server::kill);
    for (Server node : cluster.nodes()) {
      Disks.delete(node.dataDir().resolve(shard));
    }
    Path copy = Files.createDirectories(holder.dataDir().resolve(shard + ".damaged"));

    cluster.start(cluster.nodes());
    await()
        .atMost(Hospital.PATIENCE)
        .until(() -> Files.readString(holder.log()).contains("has been given"));
    // The node has read the folder before the copy has brought anything.
    Files.move(backup.resolve(shard).resolve("log"), copy.resolve("log"));
    await()
        .atMost(Hospital.PATIENCE)
        .until(() -> Files.readString(holder.log()).matches("(?s).*has been given [1-9].*"));

    Device again = hospital.open(anns, new MemoryStore());
    await()
        .atMost(Hospital.PATIENCE)
        .untilAsserted(
            () ->
                assertThat(Hospital.messages(again, ward))
                    .map(it -> Content.in(it).map(Content::text).orElse(""))
                    .isEqualTo(List.of("stop dose")));
    assertThat(get(scan.download(again.conversation(ward.id())))).isEqualTo(SCAN);
  }
}
