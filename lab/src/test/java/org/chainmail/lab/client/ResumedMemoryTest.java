package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.saved;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.client.Conversation;
import org.chainmail.client.Credentials;
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.known.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Nodes are resumed from snapshots that hold their memory. A pause stands in for the snapshot. */
class ResumedMemoryTest {
  @RegisterExtension final Hospital hospital = new Hospital(ResumedMemoryTest.class);
  @TempDir Path folder;

  @Test
  void withOneWitnessNothingIsSavedUntilTheyHaveHeardWhatCameAfter() throws IOException {
    assertWaitsForTheFirstWitness(resumedWithoutWitnesses());
  }

  @Test
  @Hospital.Witnesses(2)
  void nothingIsSavedUntilTheyHaveHeardWhatCameAfterNorOnceTheyHave() throws IOException {
    assertWaitsForTheFirstWitness(resumedWithoutWitnesses());
  }

  private void assertWaitsForTheFirstWitness(Conversation ward) {
    LocalCluster cluster = hospital.cluster();
    int shard = ward.id().shard();
    Send give = ward.send("give dose");
    eventually(
        () -> give.settled().isDone() || cluster.status().getShards(shard).getLeader().isEmpty());

    cluster.witnesses().forEach(Server::start);

    eventually(() -> cluster.awaitSettled().getShards(shard).getMayHaveLostData());
    get(ward.catchUp());
    assertIsNotSaved(give, ward);
  }

  @Test
  @Hospital.Witnesses(2)
  void norIfTheyReachOnlyTheWitnessThatKnowsNothingOfIt() throws IOException {
    assertWaitsThoughTheOthersKnowNothing();
  }

  @Test
  @Hospital.Witnesses(3)
  void norIfOneOfThreeMissedItAndAnotherHasLostItsDisk() throws IOException {
    assertWaitsThoughTheOthersKnowNothing();
  }

  private void assertWaitsThoughTheOthersKnowNothing() throws IOException {
    Conversation ward = resumedWithoutWitnesses();
    List<Server> unaware = hospital.cluster().witnesses().stream().skip(1).toList();
    unaware.forEach(Server::wipe);
    unaware.forEach(Server::start);
    String other = "the witness at " + hospital.cluster().witnesses().getFirst().address();
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Hospital.PATIENCE)
        .ignoreException(ClusterException.class)
        .until(
            () -> hospital.cluster().status().getShards(ward.id().shard()).getWaitsFor(),
            other::equals);

    assertWaitsForTheFirstWitness(ward);
  }

  @Test
  @Hospital.Witnesses(2)
  void norIfTheyAllRestartBeforeTheyHaveHeard() throws IOException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = resumedWithoutWitnesses();
    int shard = ward.id().shard();
    Send give = ward.send("give dose");
    awaitNotesOfTheLastReceipt(shard);

    cluster.nodes().forEach(Server::kill);
    cluster.witnesses().forEach(Server::start);
    cluster.nodes().forEach(Server::start);

    eventually(() -> cluster.awaitSettled().getShards(shard).getMayHaveLostData());
    get(ward.catchUp());
    assertIsNotSaved(give, ward);
  }

  /** They took no part in what came after, so the witness still holds their links. */
  @Test
  @Hospital.Witnesses(3)
  void nodesWhoseLinksOutliveTheRollbackHearOfIt() throws IOException, InterruptedException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    saved(ward.send("good morning"));
    int shard = ward.id().shard();
    String leader = cluster.awaitSettled().getShards(shard).getLeader();
    Server follower =
        cluster.nodes().stream().filter(it -> !it.name().equals(leader)).findFirst().orElseThrow();
    LodgedWord lostFuture = new LodgedWord(cluster, follower);

    cluster.nodes().forEach(Server::pause);
    try {
      lostFuture.lodge(shard, folder);
      Thread.sleep(Duration.ofSeconds(3)); // The age of the snapshots.
    } finally {
      cluster.nodes().forEach(Server::resume);
    }

    eventually(() -> cluster.awaitSettled().getShards(shard).getMayHaveLostData());
  }

  @Test
  @Hospital.Witnesses(3)
  void aLinkThatOutlivesItVouchesForNoOtherWitness() throws IOException, InterruptedException {
    assertWaitsThoughTheLinksToTheLastWitnessOutliveIt();
  }

  @Test
  @Hospital.Witnesses(2)
  void norIsSuchALinkEnoughWithTwoWitnesses() throws IOException, InterruptedException {
    assertWaitsThoughTheLinksToTheLastWitnessOutliveIt();
  }

  /** The last was cut off from what came after, and any in the middle has since lost its disk. */
  private void assertWaitsThoughTheLinksToTheLastWitnessOutliveIt()
      throws IOException, InterruptedException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = found(hospital.device("ann"), hospital.device("ben"));
    saved(ward.send("good morning"));
    LodgedWord lostFuture = new LodgedWord(cluster, cluster.nodes().getFirst());
    List<Server> witnesses = cluster.witnesses();
    List<Server> wiped = witnesses.subList(1, witnesses.size() - 1);

    cluster.nodes().forEach(Server::pause);
    witnesses.getLast().pause();
    try {
      lostFuture.lodge(ward.id().shard(), folder);
      witnesses.getFirst().kill();
      wiped.forEach(Server::kill);
      wiped.forEach(Server::wipe);
      Thread.sleep(Duration.ofSeconds(3)); // The age of the snapshots.
    } finally {
      witnesses.getLast().resume();
      cluster.nodes().forEach(Server::resume);
    }
    wiped.forEach(Server::start);

    Send give = ward.send("give dose");
    String first = "the witness at " + witnesses.getFirst().address();
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Hospital.PATIENCE)
        .ignoreException(ClusterException.class)
        .until(
            () ->
                give.settled().isDone()
                    || cluster.status().getShards(ward.id().shard()).getWaitsFor().equals(first));
    witnesses.getFirst().start();
    assertIsNotSaved(give, ward);
    eventually(() -> cluster.awaitSettled().getShards(ward.id().shard()).getMayHaveLostData());
  }

  @Test
  @Hospital.Witnesses(1)
  @KnownIssue(failsAt = "an order that had no receipt")
  void norIfTheyAllCrashBeforeTheyHaveMissedTheWitnesses() throws IOException {
    LocalCluster cluster = hospital.cluster();
    Device ann = hospital.open(Hospital.withoutWitness(hospital.enrol("ann")), new MemoryStore());
    Credentials bens = Hospital.withoutWitness(hospital.enrol("ben"));
    Conversation ward = get(ann.create("Ward 7", List.of(hospital.user("ben"))));
    saved(ward.send("good morning"));
    int shard = ward.id().shard();
    LodgedWord lostFuture = new LodgedWord(cluster, cluster.nodes().getFirst());
    cluster.witnesses().forEach(Server::kill);
    // A leader finds that it has no witness only by committing something.
    Send give = ward.send("give dose");
    eventually(() -> cluster.status().getShards(shard).getLeader().isEmpty());
    assertThat(give.settled()).isNotDone();
    ann.suspend();

    // A kill could come before any machine has synced the order, which is then rightly cut off.
    cluster.nodes().forEach(Server::stop);
    for (Server node : cluster.nodes()) { // As if it had died before it could note that.
      Path replica = node.dataDir().resolve("shard-" + shard);
      Disk.write(
          replica.resolve("state"),
          ReplicaStore.readState(replica).toBuilder().clearReceiptsEndedAt().build());
    }
    cluster.start(cluster.witnesses());
    lostFuture.lodge(shard, folder);
    cluster.start(cluster.nodes());

    eventually(() -> cluster.awaitSettled().getShards(shard).getMayHaveLostData());
    Device ben = hospital.open(bens, new MemoryStore());
    get(ben.conversation(ward.id()).catchUp());
    List<String> served = Hospital.texts(ben, ward);
    assertThat(served).contains("good morning");
    assertThat(served).as("an order that had no receipt").doesNotContain("give dose");
  }

  /** Their disks are then just those of nodes that were resumed, and restarted. */
  @Test
  @Hospital.Witnesses(1)
  @KnownIssue(failsAt = "a saved order that every copy holds")
  void copiesFromAnOutageOfTheWitnessesKeepWhatWasSavedOnceItEnded(@TempDir Path copies)
      throws IOException {
    LocalCluster cluster = hospital.cluster();
    Device ann = hospital.device("ann");
    Credentials bens = Hospital.withoutWitness(hospital.enrol("ben"));
    Conversation ward = get(ann.create("Ward 7", List.of(hospital.user("ben"))));
    saved(ward.send("give dose"));
    int shard = ward.id().shard();
    cluster.witnesses().forEach(Server::kill);
    Send stop = ward.send("stop dose");
    awaitNotesOfTheLastReceipt(shard);
    for (Server node : cluster.nodes()) {
      node.pause();
      eventually(() -> Disks.isStill(node.pid().orElseThrow()));
    }
    for (Server node : cluster.nodes()) {
      Disks.copy(node.dataDir(), copies.resolve(node.name()));
    }
    cluster.nodes().forEach(Server::resume);
    cluster.start(cluster.witnesses());
    saved(stop);
    saved(ward.send("obs done"));
    ann.suspend();

    cluster.nodes().forEach(Server::kill);
    for (Server node : cluster.nodes()) {
      Disks.copy(copies.resolve(node.name()), node.dataDir());
    }
    cluster.start(cluster.nodes());

    eventually(() -> cluster.awaitSettled().getShards(shard).getMayHaveLostData());
    Device ben = hospital.open(bens, new MemoryStore());
    get(ben.conversation(ward.id()).catchUp());
    List<String> served = Hospital.texts(ben, ward);
    assertThat(served).contains("give dose");
    assertThat(served).as("a saved order that every copy holds").contains("stop dose");
  }

  private void awaitNotesOfTheLastReceipt(int shard) {
    for (Server node : hospital.cluster().nodes()) {
      Path replica = node.dataDir().resolve("shard-" + shard);
      eventually(() -> ReplicaStore.readState(replica).getReceiptsEndedAt() > 0);
    }
  }

  private Conversation resumedWithoutWitnesses() throws IOException {
    LocalCluster cluster = hospital.cluster();
    Device ann = hospital.device("ann");
    Conversation ward = found(ann, hospital.device("ben"));
    saved(ward.send("good morning"));
    LodgedWord lostFuture = new LodgedWord(cluster, cluster.nodes().getFirst());
    cluster.nodes().forEach(Server::pause);
    lostFuture.lodge(ward.id().shard(), folder);
    cluster.witnesses().forEach(Server::kill);
    cluster.nodes().forEach(Server::resume);
    return ward;
  }

  private static void assertIsNotSaved(Send give, Conversation ward) {
    eventually(() -> give.settled().isDone() || get(ward.summary()).status().isStopped());

    assertThat(give.settled().getNow(Outcome.PENDING))
        .as("a send at an index that may have been used")
        .isNotInstanceOf(Outcome.Saved.class);
  }
}
