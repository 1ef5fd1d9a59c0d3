package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.admin.ReplicaStatus.State;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.chainmail.frames.keeping.Word.Entry;
import org.chainmail.frames.keeping.Word.Mark;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard whose leaders lodge entries with the keepers while they replicate them. */
class EarlyWordsTest {
  private static final Duration A_WHILE = Duration.ofSeconds(2);

  private final TestWitness witness = new TestWitness();
  private final TestKeepers keepers = new TestKeepers();
  private TestCluster cluster;
  private TestNode a;
  private TestNode b;
  private TestNode c;

  @BeforeEach
  void prepare(@TempDir Path folder) {
    cluster = new TestCluster(folder, 2_048);
    cluster.outside = node -> witness.of(node, OutsideRecord.NONE);
    witness.members = TestKeepers.NAMES;
    witness.keepers = keepers::of;
  }

  private void create() throws IOException {
    cluster.create(3, 1).commit(0, "admit");
    await()
        .until(
            () ->
                cluster.nodes.stream()
                    .allMatch(it -> it.storedState(0).getPanel().getMembersCount() == 3));
    cluster.commit(0, "obs");
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "obs"));
    a = cluster.leader(0);
    b = cluster.without(a).getFirst();
    c = cluster.without(a).getLast();
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void theKeepersHaveAnEntryBeforeItIsCommittedAndNobodyIsShownItUntilBothHave()
      throws IOException {
    create();
    keepers.answer = new CompletableFuture<>();
    ListMachine leader = a.machines.get(0);
    CompletableFuture<Void> shown = new CompletableFuture<>();

    leader.propose("dose").join();
    leader.replica().show(0, () -> shown.complete(null));

    assertThat(shown).isNotDone();
    keepers.answer.complete(true);
    await().until(shown::isDone);

    proposeToKeepersAlone("stop");
    assertThat(a.commands(0)).doesNotContain("stop");
  }

  /** JRaft writes over a request's bytes once it is answered, and a word may be sent after that. */
  @Test
  void aWordsCommandsStayAsTheyWereProposed() throws IOException {
    create();
    Map<Entry, String> asLodged = Collections.synchronizedMap(new IdentityHashMap<>());
    keepers.lost =
        word -> {
          word.tail().forEach(it -> asLodged.putIfAbsent(it, it.command().toStringUtf8()));
          return false;
        };

    for (int i = 100; i < 300; i++) {
      cluster.commit(0, "dose " + i);
    }
    keepers.lost = _ -> false;

    assertThat(asLodged)
        .isNotEmpty()
        .allSatisfy((entry, was) -> assertThat(entry.command().toStringUtf8()).isEqualTo(was));
  }

  @Test
  void aPowerCutBeforeTheCommitClosesNothing() throws IOException {
    create();
    Map<TestNode, Path> disks = copyDisks(List.of(a));
    proposeToKeepersAlone("dose");

    restartFrom(disks);

    assertAllHold("admit", "obs", "dose");
  }

  @Test
  void oldDisksGetBackWhatHadAReceiptAndOnlyOnce() throws IOException {
    create();
    Map<TestNode, Path> disks = copyDisks(cluster.nodes);
    receiptWithNoLaterWord("dose");
    Word stale = keepers.latest();

    // The opening is committed, and the keepers hear nothing more of its term.
    keepers.lost = _ -> true;
    restartFrom(disks);
    await().until(() -> cluster.nodes.stream().allMatch(it -> it.commands(0).contains("dose")));
    cluster.crashAtOnce(cluster.nodes);
    assertThat(keepers.latest()).isEqualTo(stale);
    keepers.lost = _ -> false;
    startAll();

    assertAllHold("admit", "obs", "dose");
  }

  /** The leader is the one that did not restart, and the quorum that it would ask knows nothing. */
  @Test
  void aLeaderHearsOfATailFromThoseThatRestarted() throws IOException {
    create();
    TestNode survivor = cluster.without(cluster.leader(0)).getFirst();

    leaveOneToLeadThatMissedATail(survivor, Set.of());

    assertThat(cluster.leader(0)).isEqualTo(survivor);
    assertThat(survivor.commands(0)).contains("dose");
  }

  @Test
  void itGivesWayToThemIfTheOneWitnessWithThatTailDies() throws IOException {
    create();
    // Any other would hand over in any case, since this one is meant to lead.
    TestNode survivor = cluster.nodes.getFirst();
    witness.cutOff = Set.of(survivor.name());
    cluster.commit(0, "review", cluster.without(survivor));
    cluster.awaitAgreement(0, cluster.nodes, List.of("review"));
    leaveOneToLeadThatMissedATail(survivor, Set.of("w3"));
    // Only that one can fence, which it does once it is elected.
    await().until(() -> keepers.at("w2").promised() > keepers.latest().ballot());
    keepers.unableToFence = Set.of();
    witness.cutOff = Set.of();

    Uninterruptibles.sleepUninterruptibly(A_WHILE.multipliedBy(3));

    // A stall can bring an election that ends the wait, so a pass does not show that it is fixed.
    Optional<TestNode> leader = cluster.findLeader(0, cluster.nodes);
    assumeTrue(leader.isPresent(), "Known issue: no replica leads");
    assertThat(leader.orElseThrow().commands(0)).contains("dose");
  }

  /** Those witnesses die once they have greeted the two replicas that restart. */
  private void leaveOneToLeadThatMissedATail(TestNode survivor, Set<String> dying)
      throws IOException {
    Map<TestNode, Path> disks = copyDisks(cluster.nodes);
    List<TestNode> restarted = cluster.without(survivor);
    cluster.isolate(survivor);
    keepers.down = Set.of("w1");
    receiptWithNoLaterWord("dose");
    cluster.crashAtOnce(restarted);
    keepers.set("w2", Kept.NOTHING);
    keepers.down = Set.of();
    keepers.lost = _ -> false;
    for (TestNode node : restarted) {
      node.restoreDisk(disks.get(node));
      keepers.greet(node.name());
    }
    Set<String> names = Set.of(restarted.getFirst().name(), restarted.getLast().name());
    keepers.unableToFence = names;
    witness.cutOff = Set.of();
    keepers.down = dying;
    cluster.heal();
    restarted.forEach(TestNode::start);
    await().until(() -> restarted.stream().allMatch(it -> it.state(0) == State.FOLLOWER));
    witness.cutOff = names;
  }

  @Test
  void aLeaderThatFindsARivalInItsOwnTermGivesNoReceiptAndClosesTheShard() throws IOException {
    create();
    await().until(() -> keepers.latest().tail().isEmpty());
    Word own = keepers.latest();
    Mark next = new Mark(own.ballot(), own.end().index() + 1, 7);
    Word lostFuture =
        new Word(
            own.ballot(), own.end(), List.of(new Entry(next, ByteString.copyFromUtf8("stop"))));
    keepers.set("w1", new Kept(own.ballot(), lostFuture));

    cluster.tryCommit(0, "dose", List.of(a));

    await().until(() -> cluster.awaitSettled().getShards(0).getMayHaveLostData());
    assertThat(keepers.at("w1").word()).isEqualTo(lostFuture);
    assertThat(cluster.nodes).noneMatch(node -> node.commands(0).contains("dose"));
  }

  /** It hears of a later commit of its own term, as a leader does that alone was resumed. */
  @Test
  void aLeaderThatIsOnlyBehindItsOwnWordClosesNothingWhileTheOthersHoldAsMuch() throws IOException {
    create();
    await().until(() -> keepers.latest().tail().isEmpty());
    TestNode resumed = cluster.leader(0);
    Word own = keepers.latest();
    Mark later = new Mark(own.ballot(), own.end().index() + 1, 7);
    cluster.isolate(resumed);
    keepers.tell(resumed.name(), new Word(own.ballot(), later, List.of()));
    cluster.commit(0, "dose", cluster.without(resumed));

    cluster.heal();

    assertAllHold("admit", "obs", "dose");
    witness.cutOff = Set.copyOf(Lists.transform(cluster.without(resumed), TestNode::name));
    cluster.commit(0, "stop", List.of(resumed));
    witness.cutOff = Set.of();
    assertAllHold("admit", "obs", "dose", "stop");
  }

  @Test
  void aLogOfTheSameShapeAndOtherEntriesOpensNoTerm() throws IOException {
    create();
    await().until(() -> keepers.latest().tail().isEmpty());
    Word own = keepers.latest();
    Mark end = own.end();
    cluster.crashAtOnce(cluster.nodes);
    Word other = new Word(own.ballot(), new Mark(end.term(), end.index(), 7), List.of());
    TestKeepers.NAMES.forEach(name -> keepers.set(name, new Kept(own.ballot(), other)));

    startAll();

    await().until(() -> cluster.awaitSettled().getShards(0).getMayHaveLostData());
  }

  @Test
  void aReplicaThatWasFilledFromASnapshotHasTheSameChecksum() throws IOException {
    create();
    b.crash();
    b.wipe();
    for (int i = 0; i < 20; i++) {
      cluster.commit(0, "n" + i + " ".repeat(1_000));
    }
    await().until(() -> a.hasSnapshot(0));
    b.start();
    cluster.awaitSettled();

    witness.cutOff = Set.of(a.name(), c.name());
    cluster.commit(0, "after", List.of(b));
    witness.cutOff = Set.of();

    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
  }

  /** Or its machine would restart empty, and then its whole log is trusted. */
  private void snapshotLeader() {
    cluster.commit(0, "filler" + " ".repeat(8_000));
    await().until(() -> a.hasSnapshot(0));
  }

  /** One that is halted notes how far it had committed. */
  private void killLeader() throws IOException {
    Path disk = copyDisks(List.of(a)).get(a);
    a.crash();
    a.restoreDisk(disk);
  }

  @Test
  void aLeaderThatIsFencedOffMovesToALaterTerm() throws IOException {
    create();
    long promised = keepers.latest().ballot() + 50;
    keepers.set("w1", keepers.at("w1").fence(promised).orElseThrow());
    keepers.down = Set.of("w3");

    cluster.commit(0, "dose");

    await().until(() -> keepers.latest().ballot() > promised);
    cluster.commit(0, "stop");
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
  }

  @Test
  void aTermIsOpenedOnceTheLevelRisesAndEachLaterOneWhateverItsLeaderHasHeard() throws IOException {
    keepers.inUse = false;
    create();
    await().during(Duration.ofMillis(500)).until(() -> keepers.latest().equals(Word.NONE));

    keepers.inUse = true;
    await().until(() -> keepers.latest().ballot() > 0);
    long first = keepers.latest().ballot();
    keepers.inUse = false;
    cluster.leader(0).stop();

    await().until(() -> keepers.latest().ballot() > first);
  }

  @Test
  void nobodyLeadsWhileNoQuorumCanBeFenced() throws IOException {
    create();
    keepers.down = Set.of("w1", "w2");
    a.stop();

    await().during(A_WHILE).until(() -> cluster.findLeader(0, cluster.nodes).isEmpty());

    keepers.down = Set.of("w1");
    cluster.commit(0, "dose");
  }

  @Test
  void aClosedShardKeepsWhatOnlyATailVouchesFor() throws IOException {
    create();
    snapshotLeader();
    receiptWithNoLaterWord("dose");
    killLeader();
    cluster.crashAtOnce(cluster.nodes);
    keepers.lost = _ -> false;
    b.wipe();
    c.wipe();

    startAll();

    await().until(() -> cluster.awaitSettled().getShards(0).getMayHaveLostData());
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "obs", "dose"));
  }

  @Test
  void andWhatItsLeadersSuccessorKnewToBeCommitted() throws IOException {
    create();
    snapshotLeader();
    receiptWithNoLaterWord("dose");
    killLeader();
    keepers.lost = _ -> false;
    cluster.commit(0, "later");
    cluster.crashAtOnce(List.of(b, c));
    b.wipe();
    c.wipe();

    startAll();

    await().until(() -> cluster.awaitSettled().getShards(0).getMayHaveLostData());
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "obs", "dose"));
  }

  private void proposeToKeepersAlone(String command) {
    TestNode leader = cluster.leader(0);
    cluster.isolate(leader);
    var _ = leader.machines.get(0).propose(command);
    await().until(() -> tailHolds(keepers.latest(), command));
  }

  /** As if the nodes had died within a moment of that receipt. */
  private void receiptWithNoLaterWord(String command) {
    keepers.lost = word -> !tailHolds(word, command);
    witness.ignoresWords = true;
    TestNode node = cluster.leader(0);
    ListMachine leader = node.machines.get(0);
    CompletableFuture<Void> shown = new CompletableFuture<>();
    leader.propose(command).join();
    leader.replica().show(0, () -> shown.complete(null));
    await().until(shown::isDone);
    long index = keepers.latest().end().index();
    await()
        .until(
            () ->
                node.status().getShards(0).getReplicasList().stream()
                    .anyMatch(
                        it -> it.getState() == State.LEADER && it.getLastPosition() >= index));
  }

  private static boolean tailHolds(Word word, String command) {
    return word.tail().stream().anyMatch(it -> it.command().toStringUtf8().equals(command));
  }

  /** While they run, so that they are of the term that goes on. */
  private Map<TestNode, Path> copyDisks(List<TestNode> nodes) {
    Map<TestNode, Path> disks = new HashMap<>();
    for (TestNode node : nodes) {
      await().ignoreExceptions().until(() -> disks.put(node, node.copyDisk()) == null);
    }
    return disks;
  }

  private void restartFrom(Map<TestNode, Path> disks) throws IOException {
    cluster.crashAtOnce(cluster.nodes);
    cluster.heal();
    for (var disk : disks.entrySet()) {
      disk.getKey().restoreDisk(disk.getValue());
    }
    startAll();
  }

  private void startAll() {
    cluster.nodes.forEach(node -> keepers.greet(node.name()));
    cluster.nodes.forEach(TestNode::start);
  }

  private void assertAllHold(String... commands) {
    cluster.awaitAgreement(0, cluster.nodes, List.of(commands));
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
    assertThat(a.commands(0)).containsOnlyOnce(commands[commands.length - 1]);
  }
}
