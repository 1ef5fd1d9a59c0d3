package org.chainmail.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.consensus.TestCluster.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.consensus.peer.Panel;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.replica.OutsideRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore takes the cluster's map back too. */
class RestoredMapTest {
  private final Map<TestNode, Path> backups = new HashMap<>();
  private TestCluster cluster;
  private List<TestNode> stores;
  private TestNode gateway;

  @BeforeEach
  void backUp(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder, 0).create(3, 1);
    stores = List.copyOf(cluster.nodes);
    gateway = cluster.newNode();
    gateway.start();
    putGatewayIn("first");
    cluster.commit(0, "admit", stores);
    for (TestNode store : stores) {
      Path backup = folder.resolve("backup-" + store.name());
      var reply = store.command(ClusterCommand.newBuilder().setBackupTo(backup.toString()));
      assertThat(reply.getError()).isEmpty();
      backups.put(store, backup);
    }
  }

  @AfterEach
  void close() throws IOException {
    cluster.close();
  }

  @Test
  void aNodeThatComesBackLateTakesNoNewShardOffTheMap() throws IOException {
    for (int change = 0; change < 10; change++) {
      putGatewayIn("zone" + change);
    }
    restore();
    grow(ClusterCommand.newBuilder());
    cluster.commit(1, "stop dose", stores);

    gateway.start();

    assertThat(cluster.awaitSettled().getShardsCount()).isEqualTo(2);
    assertThat(gateway.status().getShardsCount()).isEqualTo(2);
  }

  @Test
  void aShardThatTheOperatorKnowsOfIsClosedWhenItIsMadeAgain() throws IOException {
    restore();

    assertThat(grow(ClusterCommand.newBuilder().setEarlierShards(2)).getMayHaveLostData()).isTrue();
  }

  @Test
  void soIsOneThatANoticeNames() throws IOException {
    stores.forEach(store -> store.outside = new ResumedInShardOne());
    restore();

    assertThat(grow(ClusterCommand.newBuilder()).getMayHaveLostData()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNodeThatMissedASecondRestoreRejoinsThePlacementGroup(boolean keptRunning)
      throws IOException {
    restore();
    gateway.start();
    putGatewayIn("second");
    // Terms that the next history will not reach by counting.
    for (int election = 0; election < 4; election++) {
      restartPlacementLeader();
      cluster.awaitSettled();
    }
    TestNode late = stores.getLast();
    cluster.isolate(late);
    cluster.crashAtOnce(keptRunning ? cluster.without(late) : cluster.nodes);
    for (TestNode store : cluster.without(late, gateway)) {
      store.restoreDisk(backups.get(store));
      store.start();
    }
    awaitPlacementWithoutN3();
    // An election's entry, which only Raft applies, takes the index of the change of zone.
    restartPlacementLeader();
    awaitPlacementWithoutN3();

    cluster.heal();
    gateway.start();
    if (!keptRunning) {
      late.start();
    }
    for (TestNode resting : List.of(stores.getFirst(), late)) {
      cluster.awaitSettled();
      resting.stop();
      await().untilAsserted(() -> cluster.run(gatewayIn("without-" + resting)));
      resting.start();
    }
  }

  private void restartPlacementLeader() {
    String name =
        await().until(() -> cluster.anyUp().status().getMetaLeader(), it -> !it.isEmpty());
    TestNode leader = stores.stream().filter(it -> it.name().equals(name)).findAny().orElseThrow();
    leader.stop();
    leader.start();
  }

  private void awaitPlacementWithoutN3() {
    var abandon = ClusterCommand.newBuilder().setAbandonNode("n3");
    await()
        .until(
            () -> {
              stores.subList(0, 2).forEach(store -> store.command(abandon));
              return stores.subList(0, 2).stream()
                  .noneMatch(store -> store.status().getMetaLeader().isEmpty());
            });
  }

  private void putGatewayIn(String zone) {
    cluster.run(gatewayIn(zone));
    cluster.awaitSettled();
  }

  private ClusterCommand.Builder gatewayIn(String zone) {
    return ClusterCommand.newBuilder()
        .setAddNode(gateway.spec.toBuilder().setZone(zone).setJob(NodeSpec.Job.GATEWAY));
  }

  private void restore() throws IOException {
    cluster.crashAtOnce(cluster.nodes);
    for (TestNode store : stores) {
      store.restoreDisk(backups.get(store));
    }
    stores.forEach(TestNode::start);
    await().until(() -> stores.getFirst().status().getReady());
  }

  private ShardStatus grow(ClusterCommand.Builder command) {
    cluster.run(command.setGrowToShards(2));
    return await()
        .until(stores.getFirst()::status, now -> now.getShardsCount() == 2 && now.getReady())
        .getShards(1);
  }

  private static final class ResumedInShardOne implements OutsideRecord {
    @Override
    public CompletableFuture<Boolean> lodge(
        ByteString cluster, Map<Integer, Position> words, Panel panel) {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public Optional<Map<String, Position>> lodged(ByteString cluster, int shard, Panel panel) {
      return Optional.of(Map.of());
    }

    @Override
    public OptionalInt successorOf(int shard) {
      return shard == 0 ? OptionalInt.of(1) : OptionalInt.empty();
    }
  }
}
