package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;
import static org.junit.jupiter.api.Assumptions.abort;

import com.google.common.collect.Maps;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.chainmail.consensus.admin.ReplicaStatus.State;
import org.chainmail.consensus.keeping.Terms;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.replica.SilentReplica;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.frames.keeping.Kept;
import org.chainmail.frames.keeping.Word;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts for which the witnesses stand in for a silent replica, which led last. */
class StandInTest {
  /** Longer than a replica waits before it asks the witnesses. */
  private static final Duration A_WHILE = Duration.ofSeconds(3);

  private final TestWitness witness = new TestWitness();
  private final TestKeepers keepers = new TestKeepers();
  private TestCluster cluster;
  private TestNode silent;
  private TestNode lagging;
  private TestNode other;
  private List<TestNode> rest;

  @BeforeEach
  void create(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 16_384);
    cluster.outside = node -> witness.of(node, OutsideRecord.NONE);
    cluster.silentReplica = SilentReplica.WITNESSES;
    witness.members = TestKeepers.NAMES;
    witness.keepers = keepers::of;
    cluster.create(3, 1).commit(0, "admit");
    await()
        .until(
            () ->
                cluster.nodes.stream()
                    .allMatch(it -> it.storedState(0).getPanel().getMembersCount() == 3));
    save("obs");
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "obs"));
    keepers.set("w3", keepers.at("w2"));
    silent = cluster.leader(0);
    rest = cluster.without(silent);
    lagging = rest.getFirst();
    other = rest.getLast();
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void afterAPowerCutTwoServeOnceAllThreeWitnessesAnswerAndTheThirdRejoins() {
    cluster.crashAtOnce(cluster.nodes);
    keepers.down = Set.of("w3");
    rest.forEach(this::start);
    assertThatTheRestWait();

    keepers.down = Set.of();
    save("dose");

    start(silent);
    assertAllHold("admit", "obs", "dose");
    assertThat(silent.count("chainmail.replicas.damaged")).isZero();
    await().until(() -> rest.stream().allMatch(it -> it.storedState(0).getStoodInForCount() == 0));
  }

  @Test
  void aNodeThatRestartsJustAfterAnotherDiedServesAgain() {
    silent.crash();
    other.crash();
    start(other);

    save("dose");

    cluster.awaitAgreement(0, rest, List.of("admit", "obs", "dose"));
  }

  @Test
  void anOldDiskThatLacksAReceiptWaitsForTheSilentReplica() throws IOException {
    Path old = commitOnTwoDisks("dose", _ -> false);
    await().until(() -> keepers.latest().tail().isEmpty());
    silent.crash();
    cluster.heal();
    other.restoreDisk(old);
    keepers.set("w1", Kept.NOTHING);
    rest.forEach(this::start);
    assertThatTheRestWait();

    start(silent);

    assertAllHold("admit", "obs", "dose");
  }

  @Test
  void unlessAllAskForItAnOldDiskLosesNothingThoughEveryWitnessWentBackToo() throws IOException {
    witness.ignoresWords = true;
    Map<String, Kept> before = Maps.toMap(TestKeepers.NAMES, keepers::at);
    Path old = commitOnTwoDisks("dose", _ -> false);
    await().until(() -> keepers.latest().tail().isEmpty());
    silent.crash();
    cluster.heal();
    other.restoreDisk(old);
    before.forEach(keepers::set);
    other.silentReplica = SilentReplica.WAIT;
    rest.forEach(this::start);
    assertThatTheRestWait();

    start(silent);

    assertAllHold("admit", "obs", "dose");
  }

  @Test
  void aReceiptThatOnlyAWordHoldsIsAdoptedThoughOneWitnessHasLostItsDisk() throws IOException {
    witness.ignoresWords = true;
    long term = silent.storedState(0).getTerm();
    other.restoreDisk(commitOnTwoDisks("dose", it -> it.ballot() == term && it.tail().isEmpty()));
    long place = keepers.at("w2").word().tail().getLast().mark().index();
    keepers.set("w1", Kept.NOTHING);
    rest.forEach(this::start);

    cluster.commit(0, "stop", rest);
    // Its node's own word comes late, and names the place that the entry had before.
    witness.lodge(0, silent.name(), Positions.of(term, place).toBuilder().setChecksum(1).build());
    save("review");

    cluster.heal();
    assertAllHold("admit", "obs", "dose", "stop", "review");
    assertThat(silent.commands(0)).containsOnlyOnce("dose");
  }

  @Test
  void twoWitnessesThatKnowNothingStandInForNobody() {
    cluster.crashAtOnce(cluster.nodes);
    keepers.set("w1", Kept.NOTHING);
    keepers.set("w2", Kept.NOTHING);

    rest.forEach(this::start);

    assertThatTheRestWait();
  }

  @Test
  void aReplicaThatRanOnWithAnEntryThatHadNoReceiptIsSetAside() throws IOException {
    overrule();

    cluster.heal();

    assertAllHold("admit", "obs", "stop");
    assertThat(silent.commands(0)).doesNotContain("dose");
  }

  @Test
  void soIsOneThatIsSentASnapshot() throws IOException {
    overrule();
    List<File> early = logFilesOf(rest);
    await()
        .until(
            () -> {
              cluster.commit(0, "x".repeat(8_000), rest);
              return Collections.disjoint(early, logFilesOf(rest));
            });

    cluster.heal();

    assertAllHold("admit", "obs", "stop");
    assertThat(silent.commands(0)).doesNotContain("dose");
    assertThat(silent.count("chainmail.replicas.damaged")).isOne();
  }

  @Test
  void aShardThatClosesMeanwhileDropsThatEntryAndKeepsWhatHadReceipts() throws IOException {
    overrule();
    cluster.crashAtOnce(cluster.nodes);
    cluster.heal();
    for (TestNode node : rest) {
      node.wipe();
    }

    cluster.nodes.forEach(this::start);

    await().until(() -> cluster.awaitSettled().getShards(0).getMayHaveLostData());
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "obs"));
    assertThat(silent.commands(0)).doesNotContain("dose");
  }

  @Test
  void itAlsoKeepsAReceiptThatOnlyAWordHeld() throws IOException {
    witness.ignoresWords = true;
    long term = silent.storedState(0).getTerm();
    other.restoreDisk(commitOnTwoDisks("dose", it -> it.ballot() == term && it.tail().isEmpty()));
    silent.crash();
    witness.ignoresWords = false;
    rest.forEach(this::start);
    cluster.commit(0, "stop", rest);
    cluster.awaitAgreement(0, rest, List.of("admit", "obs", "dose", "stop"));
    await().until(this::isKept);
    cluster.crashAtOnce(rest);
    cluster.heal();
    for (TestNode node : rest) {
      node.wipe();
    }

    cluster.nodes.forEach(this::start);

    await().until(() -> cluster.awaitSettled().getShards(0).getMayHaveLostData());
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit", "obs"));
    assertThat(silent.commands(0))
        .as("once it is kept, assert that, and take its line out of the README's known issues")
        .doesNotContain("dose");
    abort("Known issue: the closed shard has dropped it");
  }

  @Test
  void noReplicaEntersANewBlockOfTermsUntilItHasFencedTheWitnesses() throws IOException {
    cluster.crashAtOnce(cluster.nodes);
    int block = Terms.OF_A_SHARD.block();
    long last = (silent.storedState(0).getTerm() / block + 1) * block - 1;
    for (TestNode node : cluster.nodes) {
      Path folder = node.data.resolve("shard-0");
      Disk.write(
          folder.resolve("state"),
          ReplicaStore.readState(folder).toBuilder().setTerm(last).build());
    }
    keepers.unableToFence = Set.of("n1", "n2", "n3");
    cluster.nodes.forEach(this::start);
    await().until(() -> cluster.nodes.stream().allMatch(it -> it.state(0) == State.FOLLOWER));
    await()
        .during(A_WHILE)
        .until(() -> cluster.nodes.stream().allMatch(it -> it.storedState(0).getTerm() == last));

    keepers.unableToFence = Set.of();

    save("dose");
  }

  /** The others give "stop" the place of a "dose" that the silent replica has applied. */
  private void overrule() throws IOException {
    long term = silent.storedState(0).getTerm();
    other.restoreDisk(commitOnTwoDisks("dose", word -> word.ballot() == term));
    rest.forEach(this::start);
    cluster.commit(0, "stop", rest);
    await().until(this::isKept);
  }

  /** Leaves the rest down and the leader cut off. Gives a copy of the other's disk from before. */
  private Path commitOnTwoDisks(String command, Predicate<Word> lost) throws IOException {
    lagging.crash();
    Path old = await().ignoreExceptions().until(other::copyDisk, _ -> true);
    keepers.lost = lost;
    var _ = silent.machines.get(0).propose(command);
    await().until(() -> silent.commands(0).contains(command));
    cluster.isolate(silent);
    other.crash();
    return old;
  }

  private static List<File> logFilesOf(List<TestNode> nodes) {
    return nodes.stream()
        .flatMap(node -> Stream.of(node.data.resolve("shard-0/log").toFile().listFiles()))
        .filter(file -> Character.isDigit(file.getName().charAt(0)))
        .toList();
  }

  private void save(String command) {
    cluster.commit(0, command);
    await().until(this::isKept);
  }

  /** Whether the keepers know that the best log is committed to its end. */
  private boolean isKept() {
    return cluster.nodes.stream()
        .filter(TestNode::isUp)
        .flatMap(node -> node.status().getShardsList().stream())
        .flatMap(shard -> shard.getReplicasList().stream())
        .anyMatch(
            replica ->
                replica.getState() == State.LEADER
                    && replica.getTerm() == keepers.latest().committed().term()
                    && replica.getLastPosition() == keepers.latest().committed().index());
  }

  private void start(TestNode node) {
    keepers.greet(node.name());
    node.start();
  }

  private void assertThatTheRestWait() {
    await()
        .during(A_WHILE)
        .until(() -> rest.stream().allMatch(it -> it.state(0) == State.UNCONFIRMED));
  }

  private void assertAllHold(String... commands) {
    cluster.awaitAgreement(0, cluster.nodes, List.of(commands));
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
  }
}
