package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.Init;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.ReplicaStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every disk is lost, the witness's too, and the cluster is created again before its backups come.
 */
class BackupAfterInitTest {
  /** Below and above every term that a new shard can draw. */
  private static final long EARLY_TERM = 1;

  private static final long LATE_TERM = (1L << 40) - (1 << 20);

  @TempDir Path folder;
  private TestCluster cluster;
  private TestNode first;
  private Path backup;
  private Path oldDisk;

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstBackupClosesTheShardAndIsKept(boolean backupHasTheLaterTerm) throws IOException {
    backUpAndBeginAgain(backupHasTheLaterTerm);
    holdElections(backupHasTheLaterTerm ? 0 : 2);

    restore(first, backup);

    assertClosedWithTheBackup();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatTheNewShardHasOutgrown(boolean backupHasTheLaterTerm) throws IOException {
    backUpAndBeginAgain(backupHasTheLaterTerm);
    holdElections(2);
    commit(40, "obs");

    restore(first, backup);

    assertClosedWithTheBackup();
    assertThat(cluster.without(first)).allMatch(BackupAfterInitTest::hasSetFilesAside);
  }

  @Test
  void ofTwoBackupsOfTheOldAndTheNewShardOneIsServedAndOneSetAside() throws IOException {
    backUpAndBeginAgain(false);
    holdElections(2);
    commit(40, "obs");
    TestNode second = cluster.nodes.get(1);
    Path newer = backUp(second, "newer");
    cluster.crashAtOnce(cluster.nodes);
    cluster.nodes.getLast().wipe();

    restore(first, backup);
    restore(second, newer);
    cluster.nodes.getLast().start();

    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
    cluster.awaitAgreement(
        0, cluster.nodes, List.of(hasSetFilesAside(first) ? "obs" : "stop dose"));
    assertThat(List.of(first, second)).anyMatch(BackupAfterInitTest::hasSetFilesAside);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDiskOfTheOldShardGivesWayAndIsKept(boolean diskHasTheLaterTerm) throws IOException {
    backUpAndBeginAgain(diskHasTheLaterTerm);
    commit(5, "obs");

    restore(first, oldDisk);

    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
    cluster.commit(0, "next");
    cluster.awaitAgreement(0, cluster.nodes, List.of("obs", "next"));
    assertThat(first.commands(0)).doesNotContain("stop dose");
    assertThat(first.data).isDirectoryContaining("glob:**/shard-0.other-*");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskBesideANewOneAndAnEmptyOneWaitsForTheOperator(boolean diskHasTheLaterTerm)
      throws IOException {
    backUpAndBeginAgain(diskHasTheLaterTerm);
    commit(5, "obs");
    cluster.awaitAgreement(0, cluster.nodes, List.of("obs"));
    cluster.crashAtOnce(cluster.nodes);
    first.restoreDisk(oldDisk);
    cluster.nodes.get(1).wipe();

    assertWaitsUntilTheOperatorRemoves(List.of(first));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoTwoOldDisksBesideTheOneThatTheWitnessesKnow(boolean diskHasTheLaterTerm)
      throws IOException {
    backUpAndBeginAgain(diskHasTheLaterTerm);
    TestWitness witness = new TestWitness();
    cluster.nodes.forEach(node -> node.outside = witness.of(node.name(), OutsideRecord.NONE));
    cluster.crashAtOnce(cluster.nodes);
    cluster.nodes.forEach(TestNode::start);
    commit(5, "obs");
    cluster.awaitAgreement(0, cluster.nodes, List.of("obs"));
    cluster.crashAtOnce(cluster.nodes);
    List<TestNode> old = cluster.nodes.subList(0, 2);
    for (TestNode node : old) {
      node.restoreDisk(oldDisk);
    }

    assertWaitsUntilTheOperatorRemoves(old);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andBesideOneThatNoWitnessKnows(boolean diskHasTheLaterTerm) throws IOException {
    backUpAndBeginAgain(diskHasTheLaterTerm);
    commit(5, "obs");
    cluster.awaitAgreement(0, cluster.nodes, List.of("obs"));
    cluster.crashAtOnce(cluster.nodes);
    List<TestNode> old = cluster.nodes.subList(0, 2);
    for (TestNode node : old) {
      node.restoreDisk(oldDisk);
    }

    assertWaitsUntilTheOperatorRemoves(old);
  }

  /** To the replicas this is the case above, with the two creations exchanged. */
  @Test
  void oneOldDiskBesideTwoNewOnesThatHaveRestartedWaitsTooAndClosesNothing() throws IOException {
    backUpAndBeginAgain(true);
    commit(5, "obs");
    cluster.awaitAgreement(0, cluster.nodes, List.of("obs"));
    cluster.crashAtOnce(cluster.nodes);
    first.restoreDisk(oldDisk);
    cluster.nodes.forEach(TestNode::start);
    await().until(() -> cluster.nodes.getLast().status().getShards(0).getDisputed());

    first.crash();
    Disk.delete(shardOf(first));
    first.start();

    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
    cluster.awaitAgreement(0, cluster.nodes, List.of("obs"));
  }

  private void assertWaitsUntilTheOperatorRemoves(List<TestNode> old) throws IOException {
    cluster.nodes.forEach(TestNode::start);
    TestNode survivor = cluster.nodes.getLast();
    await()
        .until(() -> survivor.status().getShards(0).getDisputed() || survivor.status().getReady());
    assertThat(survivor.status().getReady()).isFalse();
    await()
        .during(Duration.ofSeconds(1))
        .until(
            () ->
                cluster.nodes.stream()
                    .allMatch(node -> node.state(0) == ReplicaStatus.State.UNCONFIRMED));

    for (TestNode node : old) {
      node.crash();
      Disk.delete(shardOf(node));
      node.start();
    }

    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
    cluster.awaitAgreement(0, cluster.nodes, List.of("obs"));
    assertThat(first.commands(0)).doesNotContain("stop dose");
  }

  private void backUpAndBeginAgain(boolean backupHasTheLaterTerm) throws IOException {
    cluster = new TestCluster(folder, 0);
    Init.Builder init = Init.newBuilder().setShards(1);
    long term = backupHasTheLaterTerm ? LATE_TERM : EARLY_TERM;
    for (int i = 0; i < 3; i++) {
      TestNode node = cluster.newNode();
      init.addNodes(node.spec);
      Files.createDirectories(shardOf(node));
      Disk.write(shardOf(node).resolve("state"), ReplicaState.newBuilder().setTerm(term).build());
    }
    first = cluster.nodes.getFirst();
    create(init);
    commit(20, "stop dose");
    backup = backUp(first, "backup");
    cluster.crashAtOnce(cluster.nodes);
    oldDisk = first.copyDisk();
    for (TestNode node : cluster.nodes) {
      node.wipe();
    }
    create(init);
  }

  private void create(Init.Builder init) {
    cluster.nodes.forEach(TestNode::start);
    await().untilAsserted(() -> cluster.run(ClusterCommand.newBuilder().setInit(init)));
    cluster.awaitSettled();
  }

  private void commit(int count, String command) {
    for (int i = 0; i < count; i++) {
      cluster.commit(0, command);
    }
  }

  private Path backUp(TestNode node, String name) {
    Path copy = folder.resolve(name);
    var reply = node.command(ClusterCommand.newBuilder().setBackupTo(copy.toString()));
    assertThat(reply.getError()).isEmpty();
    return copy;
  }

  private static void restore(TestNode node, Path backup) throws IOException {
    node.crash();
    node.restoreDisk(backup);
    node.start();
  }

  private void assertClosedWithTheBackup() {
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
    cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
  }

  private void holdElections(int count) {
    for (int election = 0; election < count; election++) {
      TestNode leader = cluster.leader(0);
      leader.stop();
      leader.start();
      cluster.awaitSettled();
    }
  }

  private static boolean hasSetFilesAside(TestNode node) {
    return Files.exists(ReplicaStore.quarantineOf(shardOf(node)));
  }

  private static Path shardOf(TestNode node) {
    return node.data.resolve("shard-0");
  }
}
