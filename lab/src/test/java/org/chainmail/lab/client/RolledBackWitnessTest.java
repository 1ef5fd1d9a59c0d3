package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The nodes' disks go back, and no witness knows of anything that they have lost. */
class RolledBackWitnessTest {
  @RegisterExtension final Hospital hospital = new Hospital(RolledBackWitnessTest.class);

  @Test
  @KnownIssue(failsAt = "the index of a second message")
  void anAcknowledgedIndexIsNotGivenOutAgain(@TempDir Path snapshots) throws IOException {
    LocalCluster cluster = hospital.cluster();
    List<Server> servers =
        Stream.concat(cluster.witnesses().stream(), cluster.nodes().stream()).toList();
    Device ann = hospital.device("ann");
    Credentials bens = hospital.enrol("ben");
    Conversation ward = get(ann.create("Ward 7", List.of(hospital.user("ben"))));
    saved(ward.send("good morning"));
    servers.forEach(Server::kill);
    for (Server server : servers) {
      Disks.copy(server.dataDir(), snapshots.resolve(server.name()));
    }
    cluster.start(servers);
    cluster.awaitReady();
    long index = saved(ward.send("stop dose")).index();
    ann.close();

    servers.forEach(Server::kill);
    for (Server server : servers) {
      Disks.copy(snapshots.resolve(server.name()), server.dataDir());
    }
    cluster.start(servers);
    assertNotGivenOutAgain(index, ward, bens);
  }

  @Test
  void norIsOneThatWasGivenOutWhileTheOnlyWitnessWasDown(@TempDir Path snapshots)
      throws IOException {
    sendWithoutWitnessesAndRollBack(snapshots);
  }

  @Test
  @Hospital.Witnesses(2)
  void norIsThatOfASendWhileBothOfTwoWereDown(@TempDir Path snapshots) throws IOException {
    sendWithoutWitnessesAndRollBack(snapshots);
  }

  private void sendWithoutWitnessesAndRollBack(Path snapshots) throws IOException {
    LocalCluster cluster = hospital.cluster();
    Device ann = hospital.device("ann");
    Credentials bens = hospital.enrol("ben");
    Conversation ward = get(ann.create("Ward 7", List.of(hospital.user("ben"))));
    saved(ward.send("good morning"));
    cluster.witnesses().forEach(Server::kill);
    cluster.nodes().forEach(Server::pause);
    for (Server node : cluster.nodes()) {
      Hospital.eventually(() -> Disks.isStill(node.pid().orElseThrow()));
      Disks.copy(node.dataDir(), snapshots.resolve(node.name()));
    }
    cluster.nodes().forEach(Server::resume);
    long index = WitnessOutage.save(cluster, ward, "stop dose").index();
    if (cluster.witnesses().size() > 1) {
      // From here on the other holds the word alone.
      cluster.witnesses().getFirst().kill();
      cluster.witnesses().getFirst().wipe();
      saved(ward.send("noted"));
    }
    ann.suspend();
    ann.close();

    cluster.nodes().forEach(Server::kill);
    for (Server node : cluster.nodes()) {
      Disks.copy(snapshots.resolve(node.name()), node.dataDir());
    }

    cluster.start(cluster.witnesses());
    cluster.start(cluster.nodes());
    assertNotGivenOutAgain(index, ward, bens);
  }

  private void assertNotGivenOutAgain(long index, Conversation ward, Credentials bens) {
    hospital.cluster().awaitReady();
    Conversation bensWard = hospital.open(bens, new MemoryStore()).conversation(ward.id());
    get(bensWard.catchUp());
    Send give = bensWard.send("give dose");
    Hospital.eventually(
        () -> give.settled().isDone() || get(bensWard.summary()).status().isStopped());

    if (give.settled().getNow(Outcome.PENDING) instanceof Outcome.Saved second) {
      assertThat(second.index()).as("the index of a second message").isGreaterThan(index);
    }
  }
}
