package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.ReplicaStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a shard does while its leader can lodge with no witness. */
class UnwitnessedLeaderTest {
  private static final Set<String> ALL = Set.of("n1", "n2", "n3");

  private final TestWitness witness = new TestWitness();
  private TestCluster cluster;

  @BeforeEach
  void create(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 0).create(3, 1);
    TestNode preferred = cluster.leader(0);
    cluster.nodes.forEach(node -> node.outside = witness.of(node.name(), OutsideRecord.NONE));
    cluster.crashAtOnce(cluster.nodes);
    cluster.nodes.forEach(TestNode::start);
    await().until(() -> cluster.leader(0).equals(preferred));
    cluster.commit(0, "admit");
    cluster.awaitSettled();
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void aMachineStopsLeadingBeforeItAppliesWhatNoWitnessHasAndLeadsAgainOnceOneDoes() {
    Queue<Boolean> ledAsItApplied = new ConcurrentLinkedQueue<>();
    for (TestNode node : cluster.nodes) {
      ListMachine machine = node.machines.get(0);
      machine.beforeApplying = () -> ledAsItApplied.add(machine.leads());
    }

    commitUnwitnessed("give dose");

    assertThat(ledAsItApplied).containsOnly(false);
    await().until(() -> cluster.anyUp().status().getShards(0).getUnwitnessed());
    assertThat(cluster.anyUp().status().getReady()).isFalse();

    witness.cutOff = Set.of();
    assertThat(cluster.leader(0).machines.get(0).appliedPosition())
        .isLessThanOrEqualTo(furthest().getIndex());
    cluster.commit(0, "stop dose");
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "give dose", "stop dose"));
  }

  @Test
  void nothingIsShownFromARemovalOnUntilTheWitnessesHaveTheRemovalItself() {
    ListMachine leader = cluster.leader(0).machines.get(0);
    Queue<String> shown = new ConcurrentLinkedQueue<>();
    witness.answerToChanges = new CompletableFuture<>();
    try {
      for (String command : List.of("remove nurse", "stop dose")) {
        leader.propose(command).join();
        leader.replica().show(0, () -> shown.add(command));
      }
      leader.propose("give dose").join();

      assertThat(shown).isEmpty();
    } finally {
      witness.answerToChanges.complete(true);
    }
    await().until(() -> List.copyOf(shown), List.of("remove nurse", "stop dose")::equals);
  }

  @Test
  void aLeaderThatOnceFailedToLodgeARemovalShowsLaterCommits() {
    witness.answerToChanges = CompletableFuture.completedFuture(false);
    cluster.leader(0).machines.get(0).propose("remove nurse").join();
    await().until(() -> witness.changes.size() > 1);
    witness.answerToChanges = CompletableFuture.completedFuture(true);

    Queue<String> shown = new ConcurrentLinkedQueue<>();
    await()
        .ignoreExceptions()
        .until(
            () -> {
              ListMachine leader = cluster.leader(0).machines.get(0);
              leader.beforeApplying = () -> leader.replica().show(0, () -> shown.add("receipt"));
              leader.propose("stop dose").join();
              return !shown.isEmpty();
            });
  }

  @Test
  void theNextLeaderLodgesARemovalThatTheLastCouldNotThoughAllHaveRestarted() {
    witness.answerToChanges = CompletableFuture.completedFuture(false);
    cluster.leader(0).machines.get(0).propose("remove nurse").join();
    cluster.crashAtOnce(cluster.nodes);
    witness.changes.clear();
    witness.answerToChanges = CompletableFuture.completedFuture(true);

    cluster.nodes.forEach(TestNode::start);
    var _ = cluster.leader(0);

    assertThat(witness.changes).contains("remove nurse");
  }

  @Test
  void aLeaderAppliesWhileItAsksAndItsOutputWaitsInOrder() {
    Replica leader = cluster.leader(0).machines.get(0).replica();
    Queue<String> shown = new ConcurrentLinkedQueue<>();
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    for (String order : List.of("give dose", "stop dose")) {
      witness.answer = new CompletableFuture<>();
      answers.add(witness.answer);
      cluster.commit(0, order);
      leader.show(9, () -> shown.add(order));
    }
    assertThat(shown).isEmpty();
    assertThat(leader.heldBytes()).isEqualTo(18);

    answers.getFirst().complete(true);
    assertThat(shown).containsExactly("give dose");
    answers.getLast().complete(true);
    leader.show(9, () -> shown.add("a read"));
    // A commit is reported before the applying thread listens for its answer.
    await().until(() -> List.copyOf(shown), List.of("give dose", "stop dose", "a read")::equals);
  }

  @Test
  void whatWaitedForAWitnessThatNeverAnsweredIsDropped() {
    ListMachine leader = cluster.leader(0).machines.get(0);
    Queue<String> shown = new ConcurrentLinkedQueue<>();
    witness.answer = new CompletableFuture<>();
    cluster.commit(0, "give dose");
    leader.replica().show(9, () -> shown.add("held"));

    witness.answer.complete(false);
    await().until(() -> !leader.leads());
    leader.replica().show(9, () -> shown.add("while muted"));

    witness.answer = CompletableFuture.completedFuture(true);
    cluster.commit(0, "stop dose");
    assertThat(shown).isEmpty();
  }

  @Test
  void aNewLeaderShowsNothingEitherUntilAWitnessHasIt() {
    TestNode first = commitUnwitnessed("give dose");
    long before = appliedOn(cluster.without(first).getFirst());
    first.crash();

    // A new leader's first entry.
    await().until(() -> cluster.without(first).stream().allMatch(node -> appliedOn(node) > before));
    assertThat(cluster.findLeader(0, cluster.nodes)).isEmpty();

    witness.cutOff = Set.of();
    assertThat(cluster.leader(0).machines.get(0).appliedPosition())
        .isLessThanOrEqualTo(furthest().getIndex());
  }

  @Test
  void theLeadGoesToTheOnlyReplicaThatReachesAWitness() {
    TestNode leader = commitUnwitnessed("give dose");
    List<TestNode> others = cluster.without(leader);

    witness.cutOff = Set.of(leader.name(), others.getFirst().name());

    cluster.commit(0, "stop dose");
    assertThat(cluster.leader(0)).isEqualTo(others.getLast());
  }

  /** As when every process is resumed from a snapshot, and a send comes before any witness does. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void whatResumedReplicasCommittedInPlaceOfLostEntriesIsNeverServed(int lostEntries) {
    TestNode leader = commitUnwitnessed("give dose");
    Position lost = Positions.of(furthest().getTerm(), furthest().getIndex() + lostEntries);
    witness.lodge(0, leader.name(), lost.toBuilder().setChecksum(7).build());

    witness.cutOff = Set.of();

    assertThat(cluster.leader(0).commands(0)).contains("admit").doesNotContain("give dose");
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit"));
    assertThat(leader.commands(0)).doesNotContain("give dose");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void norIfTheyAllRestartBeforeTheyHaveHeard(int lostEntries) {
    haveAllHearOfAReceipt();
    TestNode leader = commitUnwitnessed("give dose");
    Position lost = Positions.of(furthest().getTerm(), furthest().getIndex() + lostEntries);
    for (TestNode node : cluster.nodes) {
      await().until(() -> hasNotedTheLastReceipt(node));
    }
    cluster.crashAtOnce(cluster.nodes);
    witness.lodge(0, leader.name(), lost.toBuilder().setChecksum(7).build());

    witness.cutOff = Set.of();
    cluster.nodes.forEach(TestNode::start);

    assertThat(cluster.leader(0).commands(0)).contains("admit").doesNotContain("give dose");
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
  }

  @Test
  void theyCloseThoughAllHaveRestartedAndOneIsBehind() {
    TestNode lagging = cluster.without(cluster.leader(0)).getFirst();
    lagging.crash();
    cluster.commit(0, "weigh");
    witness.cutOff = ALL;
    for (TestNode node : cluster.without(lagging)) {
      assertThat(node.machines.get(0).propose("give dose")).failsWithin(TestCluster.DEADLINE);
    }
    cluster.crashAtOnce(cluster.nodes);
    witness.lodge(0, "n4", furthest().toBuilder().setChecksum(7).build());

    witness.cutOff = Set.of();
    cluster.nodes.forEach(TestNode::start);

    await().until(() -> cluster.awaitSettled().getShards(0).getMayHaveLostData());
  }

  @Test
  void theyCloseThoughOneHasRestartedAndWaitsToCatchUp() {
    TestNode leader = cluster.leader(0);
    TestNode lagging = cluster.without(leader).getFirst();
    TestNode follower = cluster.without(leader).getLast();
    lagging.crash();
    cluster.commit(0, "weigh");
    // Until the third is back, so that they cannot close without it, nor keep a leader for it.
    cluster.cut(leader, follower);
    cluster.cut(follower, leader);
    await().until(() -> !leader.machines.get(0).leads());
    witness.lodge(0, "n4", Positions.of(furthest().getTerm(), furthest().getIndex() + 1000));
    await()
        .during(Duration.ofSeconds(2))
        .until(() -> cluster.findLeader(0, cluster.nodes).isEmpty());
    lagging.start();
    await().until(() -> ownStatus(lagging).getState(), ReplicaStatus.State.CATCHING_UP::equals);

    cluster.heal();

    await().until(() -> cluster.awaitSettled().getShards(0).getMayHaveLostData());
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "weigh"));
  }

  @Test
  void whatGotItsReceiptAfterAnOutageIsKeptThoughTheShardCloses() {
    haveAllHearOfAReceipt();
    commitUnwitnessed("give dose");
    for (TestNode node : cluster.nodes) {
      await().until(() -> hasNotedTheLastReceipt(node));
    }
    witness.cutOff = Set.of();
    cluster.commit(0, "stop dose");
    cluster.crashAtOnce(cluster.nodes);
    witness.lodge(0, "n1", Positions.of(furthest().getTerm(), furthest().getIndex() + 1000));

    cluster.nodes.forEach(TestNode::start);

    assertThat(cluster.leader(0).commands(0)).contains("give dose", "stop dose");
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isTrue();
  }

  @Test
  void nothingIsCutWhileTheLastLeaderIsSilent() throws IOException {
    TestNode leader = cluster.leader(0);
    List<TestNode> others = cluster.without(leader);
    cluster.commit(0, "stop dose");
    cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
    leader.crash();
    awaitPledgesBetween(others);
    cluster.crashAtOnce(others);
    for (TestNode node :
        others) { // As if they had missed its last reports, and then the witnesses.
      Path replica = node.data.resolve("shard-0");
      Disk.write(
          replica.resolve("state"),
          ReplicaStore.readState(replica).toBuilder().setReceiptsEndedAt(1).build());
    }
    witness.lodge(0, "n4", Positions.of(furthest().getTerm(), furthest().getIndex() + 1000));

    others.forEach(TestNode::start);

    assertThat(cluster.leader(0).commands(0)).contains("stop dose");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoResumedFollowersCutWhatTheirDeadLeaderHadYetToReport(boolean itRestarts) {
    haveAllHearOfAReceipt();
    TestNode leader = cluster.leader(0);
    List<TestNode> others = cluster.without(leader);
    witness.cutOff = Set.of(others.getFirst().name(), others.getLast().name());
    witness.answer = new CompletableFuture<>();
    cluster.commit(0, "stop dose");
    cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
    CompletableFuture<String> receipt = new CompletableFuture<>();
    leader.machines.get(0).replica().show(0, () -> receipt.complete("saved"));
    witness.answer.complete(true);
    receipt.join();
    leader.crash();
    witness.lodge(0, "n4", Positions.of(furthest().getTerm() + 1000, furthest().getIndex() + 1000));

    if (itRestarts) {
      leader.start();
    } else {
      awaitPledgesBetween(others);
    }
    witness.cutOff = Set.of();

    await().until(() -> others.getFirst().status().getShards(0).getMayHaveLostData());
    assertThat(cluster.leader(0).commands(0)).contains("stop dose");
  }

  @Test
  void norDoesASurvivorOnTheWordOfOldCopiesThatNoteAnEarlierOutage() throws IOException {
    TestNode leader = cluster.leader(0);
    TestNode survivor = cluster.without(leader).getFirst();
    List<TestNode> lost = cluster.without(survivor);
    cluster.crashAtOnce(lost);
    List<Path> copies = List.of(lost.getFirst().copyDisk(), lost.getLast().copyDisk());
    lost.forEach(TestNode::start);
    await().until(() -> cluster.leader(0).equals(leader));
    cluster.commit(0, "weigh");
    cluster.awaitAgreement(0, cluster.nodes, List.of("weigh"));
    await().during(Duration.ofSeconds(2)).until(() -> survivor.status().getReady());
    witness.answer = new CompletableFuture<>();
    cluster.commit(0, "stop dose");
    cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
    CompletableFuture<String> receipt = new CompletableFuture<>();
    leader.machines.get(0).replica().show(0, () -> receipt.complete("saved"));
    witness.answer.complete(true);
    receipt.join();
    leader.crash();
    cluster.crashAtOnce(lost);
    witness.lodge(0, "n4", Positions.of(furthest().getTerm() + 1000, furthest().getIndex() + 1000));

    for (int at = 0; at < lost.size(); at++) {
      TestNode old = lost.get(at);
      old.restoreDisk(copies.get(at));
      Disk.write(
          old.data.resolve("shard-0/state"),
          old.storedState(0).toBuilder().setReceiptsEndedAt(1).build());
    }
    lost.forEach(TestNode::start);

    await().until(() -> survivor.status().getShards(0).getMayHaveLostData());
    assertThat(cluster.leader(0).commands(0)).contains("stop dose");
  }

  @Test
  void norIfItHasHeardOfNoReceiptSinceTheCopiesWereMade() throws IOException {
    TestNode leader = cluster.leader(0);
    TestNode survivor = cluster.without(leader).getFirst();
    List<TestNode> lost = cluster.without(survivor);
    long receipted = leader.machines.get(0).appliedPosition();
    witness.answer = new CompletableFuture<>();
    cluster.commit(0, "stop dose");
    cluster.awaitAgreement(0, cluster.nodes, List.of("stop dose"));
    cluster.without(survivor, leader).forEach(TestNode::crash); // First, so that nobody is elected.
    leader.crash();
    List<Path> copies = List.of(lost.getFirst().copyDisk(), lost.getLast().copyDisk());
    long termOfCopies = furthest().getTerm();
    witness.cutOff = Set.of(survivor.name()); // So that it gives no receipt itself.
    lost.forEach(TestNode::start);
    await().until(() -> furthest().getTerm() > termOfCopies && appliedOn(survivor) > receipted + 1);
    cluster.isolate(survivor);
    witness.answer.complete(true);
    await().until(() -> cluster.findLeader(0, lost).isPresent()); // It shows the order as saved.
    cluster.crashAtOnce(lost);
    witness.lodge(0, "n4", Positions.of(furthest().getTerm() + 1000, furthest().getIndex() + 1000));

    for (int at = 0; at < lost.size(); at++) {
      TestNode old = lost.get(at);
      old.restoreDisk(copies.get(at));
      Disk.write(
          old.data.resolve("shard-0/state"),
          old.storedState(0).toBuilder().setReceiptsEndedAt(receipted).build());
    }
    witness.cutOff = Set.of();
    cluster.heal();
    lost.forEach(TestNode::start);

    await().until(() -> survivor.status().getShards(0).getMayHaveLostData());
    assertThat(cluster.leader(0).commands(0)).contains("stop dose");
  }

  @Test
  void aResumedLeaderCutsWhatHadNoReceiptThoughAFollowerIsDead() {
    haveAllHearOfAReceipt();
    TestNode leader = commitUnwitnessed("give dose");
    TestNode dead = cluster.without(leader).getFirst();
    dead.crash();
    awaitPledgesBetween(cluster.without(dead));
    witness.lodge(0, "n4", Positions.of(furthest().getTerm(), furthest().getIndex() + 1000));

    witness.cutOff = Set.of();

    assertThat(cluster.leader(0).commands(0)).contains("admit").doesNotContain("give dose");
  }

  /** Two can then restart without the third. */
  private static void awaitPledgesBetween(List<TestNode> two) {
    for (int at = 0; at < 2; at++) {
      Path holder = two.get(at).data.resolve("shard-0");
      String maker = two.get(1 - at).name();
      await().until(() -> ReplicaStore.readState(holder).containsPledges(maker));
    }
  }

  /** A replica that has heard of none has nothing to note, and only an outage shows which have. */
  private void haveAllHearOfAReceipt() {
    for (TestNode node : cluster.nodes) {
      await()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(500))
          .until(
              () -> {
                if (hasNotedTheLastReceipt(node)) {
                  return true;
                }
                witness.cutOff = witness.cutOff.isEmpty() ? ALL : Set.of();
                for (TestNode any : cluster.nodes) {
                  var _ = any.machines.get(0).propose("weigh");
                }
                return false;
              });
    }
    witness.cutOff = Set.of();
    cluster.commit(0, "measure");
    cluster.awaitSettled();
  }

  private static boolean hasNotedTheLastReceipt(TestNode node) throws IOException {
    return ReplicaStore.readState(node.data.resolve("shard-0")).getReceiptsEndedAt() > 0;
  }

  /** Gives the node that led. */
  private TestNode commitUnwitnessed(String command) {
    TestNode leader = cluster.leader(0);
    witness.cutOff = ALL;
    assertThat(leader.machines.get(0).propose(command)).failsWithin(TestCluster.DEADLINE);
    cluster.awaitAgreement(0, cluster.nodes, List.of(command));
    return leader;
  }

  private static long appliedOn(TestNode node) {
    return Math.max(ownStatus(node).getAppliedPosition(), node.machines.get(0).appliedPosition());
  }

  private static ReplicaStatus ownStatus(TestNode node) {
    return node.status().getShards(0).getReplicasList().stream()
        .filter(replica -> replica.getNode().equals(node.name()))
        .findAny()
        .orElse(ReplicaStatus.getDefaultInstance());
  }

  private Position furthest() {
    return witness.lodgedFor(0).values().stream().reduce(Positions.START, Positions::max);
  }
}
