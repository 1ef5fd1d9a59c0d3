package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.texts;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Only a leader's log survives, and nothing says how much of its end was committed. */
class DoubtfulTailTest {
  @RegisterExtension final Hospital hospital = new Hospital(DoubtfulTailTest.class);

  /** The lead must not move between the send and the crash. */
  @Test
  void whatWasSentWhileTheOnlyWitnessWasDownIsKeptOnceSaved(@TempDir Path unsynced)
      throws IOException {
    assertKeepsWhatWasSentWithoutWitnesses(unsynced);
  }

  @Test
  @Hospital.Witnesses(2)
  void whatWasSentWhileEveryWitnessWasDownIsKeptOnceSaved(@TempDir Path unsynced)
      throws IOException {
    assertKeepsWhatWasSentWithoutWitnesses(unsynced);
  }

  private void assertKeepsWhatWasSentWithoutWitnesses(Path unsynced) throws IOException {
    LocalCluster cluster = hospital.cluster();
    Device ann = hospital.device("ann");
    Credentials bens = hospital.enrol("ben");
    Conversation ward = get(ann.create("Ward 7", List.of(hospital.user("ben"))));
    saved(ward.send("give dose"));
    cluster.nodes().forEach(Server::stop);
    for (Server node : cluster.nodes()) {
      Disks.copy(replica(node, ward).resolve("machine"), unsynced.resolve(node.name()));
    }
    cluster.start(cluster.nodes());
    cluster.awaitSettled();
    cluster.witnesses().forEach(Server::kill);
    WitnessOutage.save(cluster, ward, "stop dose");
    Server leader = leaderOf(ward);
    ann.suspend();
    leader.kill();
    cluster.nodes().forEach(Server::kill);
    // As if it had died within a quarter of a second, before its machine was synced again.
    Disks.copy(unsynced.resolve(leader.name()), replica(leader, ward).resolve("machine"));
    cluster.start(cluster.witnesses());

    assertThat(servedFrom(leader, ward, bens))
        .as("what the closed shard serves")
        .contains("stop dose");
  }

  @Test
  @KnownIssue(failsAt = "an order that only the backup ever held")
  void whatABackupByTheLastReleaseHoldsUncommittedIsNot(@TempDir Path copies) throws IOException {
    LocalCluster cluster = hospital.cluster();
    Device ann = hospital.device("ann");
    Credentials bens = hospital.enrol("ben");
    Credentials reader = hospital.enrol("ben");
    Conversation ward = get(ann.create("Ward 7", List.of(hospital.user("ben"))));
    saved(ward.send("admit"));
    Path backup = copies.resolve("backup");
    List<Server> servers =
        Stream.concat(cluster.nodes().stream(), cluster.witnesses().stream()).toList();
    servers.forEach(Server::pause);
    for (Server server : servers) {
      Hospital.eventually(() -> Disks.isStill(server.pid().orElseThrow()));
      Disks.copy(server.dataDir(), copies.resolve(server.name()));
    }
    servers.forEach(Server::resume);
    long index = saved(ward.send("give dose")).index();
    Server leader = leaderOf(ward); // One from before the pause may since have fallen behind.
    ann.close();
    servers.forEach(Server::kill);
    // Release 0.3.0 copied the whole log.
    Disks.copy(replica(leader, ward), backup);
    Disks.delete(backup.resolve("machine"));
    Path state = backup.resolve("state");
    Disk.write(
        state, Disk.read(state, ReplicaState.parser()).toBuilder().setRefilling(true).build());
    // All else forgets that entry, as if it had never left the leader, and another takes its place.
    for (Server server : servers) {
      Disks.copy(copies.resolve(server.name()), server.dataDir());
    }
    cluster.start(servers);
    cluster.awaitSettled();
    Device ben = hospital.open(bens, new MemoryStore());
    get(ben.conversation(ward.id()).catchUp());
    assertThat(saved(ben.conversation(ward.id()).send("stop dose")).index()).isEqualTo(index);
    ben.close();

    cluster.nodes().forEach(Server::stop);
    Disks.copy(backup, replica(leader, ward));

    List<String> served = servedFrom(leader, ward, reader);
    assertThat(served).contains("admit");
    assertThat(served).as("an order that only the backup ever held").doesNotContain("give dose");
  }

  private List<String> servedFrom(Server survivor, Conversation ward, Credentials reader)
      throws IOException {
    LocalCluster cluster = hospital.cluster();
    for (Server node : cluster.nodes()) {
      if (!node.equals(survivor)) {
        Disks.delete(replica(node, ward));
      }
    }
    cluster.start(cluster.nodes());
    cluster.awaitSettled();
    Device device = hospital.open(Hospital.withoutWitness(reader), new MemoryStore());
    Conversation there = device.conversation(ward.id());
    get(there.catchUp());
    return texts(device, there);
  }

  private Server leaderOf(Conversation ward) {
    LocalCluster cluster = hospital.cluster();
    return cluster.server(cluster.awaitReady().getShards(ward.id().shard()).getLeader());
  }

  private static Path replica(Server node, Conversation ward) {
    return node.dataDir().resolve("shard-" + ward.id().shard());
  }
}
