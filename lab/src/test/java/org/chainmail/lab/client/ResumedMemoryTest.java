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
import org.chainmail.client.Device;
import org.chainmail.client.Outcome;
import org.chainmail.client.Send;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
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
    Conversation ward = resumedWithoutWitnesses();
    Server unaware = hospital.cluster().witnesses().getLast();
    unaware.wipe();
    unaware.start();
    String other = "the witness at " + hospital.cluster().witnesses().getFirst().address();
    await()
        .during(Duration.ofSeconds(2))
        .atMost(Hospital.PATIENCE)
        .until(
            () -> hospital.cluster().status().getShards(ward.id().shard()).getWaitsFor(),
            other::equals);

    assertWaitsForTheFirstWitness(ward);
  }

  @Test
  @Hospital.Witnesses(3)
  @KnownIssue(failsAt = "a send at an index that may have been used")
  void norIfOneOfThreeMissedItAndAnotherHasLostItsDisk() throws IOException {
    Conversation ward = resumedWithoutWitnesses();
    List<Server> unaware = hospital.cluster().witnesses().subList(1, 3);
    unaware.forEach(Server::wipe);
    hospital.cluster().start(unaware);

    assertIsNotSaved(ward.send("give dose"), ward);
  }

  /** It shows only if the send is committed before the leader misses the witnesses. */
  @Test
  @Hospital.Witnesses(2)
  @KnownIssue(failsAt = "a send at an index that may have been used", atTimes = true)
  void norIfTheyAllRestartBeforeTheyHaveHeard() throws IOException {
    LocalCluster cluster = hospital.cluster();
    Conversation ward = resumedWithoutWitnesses();
    int shard = ward.id().shard();
    Send give = ward.send("give dose");
    eventually(
        () -> give.settled().isDone() || cluster.status().getShards(shard).getLeader().isEmpty());

    cluster.nodes().forEach(Server::stop);
    cluster.witnesses().forEach(Server::start);
    cluster.nodes().forEach(Server::start);

    eventually(() -> cluster.awaitSettled().getShards(shard).getMayHaveLostData());
    get(ward.catchUp());
    assertIsNotSaved(give, ward);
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
