package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.replica.OutsideRecord;
import org.chainmail.consensus.storage.ReplicaStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A shard that has a panel of witnesses. */
class PanelTest {
  private static final List<String> PANEL = List.of("w1", "w2", "w3");
  private static final Duration A_WHILE = Duration.ofSeconds(4);

  private final TestWitness witness = new TestWitness();
  private TestCluster cluster;
  private TestNode a;
  private TestNode b;
  private TestNode c;

  @BeforeEach
  void create(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 2_048);
    cluster.outside = node -> witness.of(node, OutsideRecord.NONE);
    witness.members = PANEL;
    cluster.create(3, 1).commit(0, "admit");
    awaitPanel(PANEL);
    a = cluster.leader(0);
    b = cluster.without(a).getFirst();
    c = cluster.without(a).getLast();
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void twoWaitIfOnlyTheThirdHoldsWhatHadAReceipt() throws IOException {
    Path old = copyOfBWithCDown();
    cluster.commit(0, "stop dose");
    cluster.crashAtOnce(List.of(a, b));
    b.restoreDisk(old);

    List.of(b, c).forEach(TestNode::start);

    assertNobodyLeads();
    a.start();
    assertAllHold("admit", "stop dose");
  }

  @Test
  void aChangeOfPanelIsLodgedBeforeTheFormerIsDropped() {
    List<String> next = List.of("w1", "w2", "w4");
    witness.answer = new CompletableFuture<>();
    witness.members = next;
    await()
        .during(Duration.ofSeconds(1))
        .until(() -> stateOf(a).getPanel().getFormerList().equals(PANEL));

    witness.answer.complete(true);

    awaitPanel(next);
  }

  private Path copyOfBWithCDown() throws IOException {
    cluster.awaitAgreement(0, cluster.nodes, List.of("admit"));
    b.crash();
    Path old = b.copyDisk();
    b.start();
    cluster.awaitSettled();
    c.crash();
    return old;
  }

  private void assertNobodyLeads() {
    await().during(A_WHILE).until(() -> cluster.findLeader(0, cluster.nodes).isEmpty());
  }

  private void assertAllHold(String... commands) {
    cluster.awaitAgreement(0, cluster.nodes, List.of(commands));
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
  }

  private void awaitPanel(List<String> members) {
    for (TestNode node : cluster.nodes) {
      await()
          .until(
              () -> stateOf(node).getPanel(),
              it -> it.getMembersList().equals(members) && it.getFormerCount() == 0);
    }
  }

  private static ReplicaState stateOf(TestNode node) throws IOException {
    return ReplicaStore.readState(node.data.resolve("shard-0"));
  }
}
