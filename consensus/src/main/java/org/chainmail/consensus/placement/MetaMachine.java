package org.chainmail.consensus.placement;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.machine.Replica;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.storage.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of the meta group: the newest cluster map. A command is a whole map, and of two with
 * one version the first wins. Its leader is the only node that makes new maps.
 */
public final class MetaMachine implements ShardMachine {
  private static final String MAP_FILE = "map";
  private static final Logger log = LoggerFactory.getLogger(MetaMachine.class);

  /** Where committed maps go, and where those that other nodes passed on come from. */
  public interface Publisher {
    ClusterMap newest();

    void publish(ClusterMap map) throws IOException;
  }

  private final Replica replica;
  private final Publisher publisher;
  private final NodeReports reports;
  private final Map<String, Long> downSinceNanos = new ConcurrentHashMap<>();
  private volatile ClusterMap committed = ClusterMap.getDefaultInstance();
  private volatile long leaderTerm;
  private volatile long appliedPosition;
  private CompletableFuture<Void> lastEdit = CompletableFuture.completedFuture(null);

  public MetaMachine(Replica replica, Publisher publisher, NodeReports reports) {
    this.replica = replica;
    this.publisher = publisher;
    this.reports = reports;
  }

  public boolean leads() {
    return leaderTerm != 0;
  }

  /** Commits a change to the map, after those asked for earlier. */
  public synchronized CompletableFuture<Void> edit(UnaryOperator<ClusterMap> change) {
    lastEdit = lastEdit.exceptionally(_ -> null).thenCompose(_ -> propose(change));
    return lastEdit;
  }

  /** If this replica leads and is not busy, takes the next step in repair and balancing. */
  public synchronized void plan(long nowNanos) {
    if (leads() && lastEdit.isDone()) {
      downSinceNanos.keySet().removeIf(reports::isUp);
      var _ =
          edit(map ->
                  MapTenants.withProposals(
                      Planner.next(map, reports, node -> downFor(node, nowNanos)), reports))
              .exceptionally(
                  failure -> {
                    log.info(
                        "Could not change the cluster map: {}", RefusedException.reason(failure));
                    return null;
                  });
    }
  }

  private Duration downFor(String node, long nowNanos) {
    return reports.isUp(node)
        ? Duration.ZERO
        : Duration.ofNanos(nowNanos - downSinceNanos.computeIfAbsent(node, _ -> nowNanos));
  }

  private CompletableFuture<Void> propose(UnaryOperator<ClusterMap> change) {
    // The first map comes from Init, and the map outlives a meta group that lost its disks.
    ClusterMap base = publisher.newest();
    ClusterMap changed = change.apply(base);
    if (changed.equals(base)) {
      return CompletableFuture.completedFuture(null);
    }
    ClusterMap next = changed.toBuilder().setVersion(versionAfter(base, changed)).build();
    return replica
        .propose(leaderTerm, next.toByteArray())
        .thenRun(
            () -> {
              if (!committed.equals(next)) {
                throw new RefusedException("the cluster changed meanwhile; try again");
              }
            });
  }

  /**
   * A restored cluster counts on from its backup, and a node that was away may hold a higher number
   * from the history that was lost. A map that adds shards must outrank it, so it leaps to the
   * time.
   */
  private static long versionAfter(ClusterMap base, ClusterMap changed) {
    boolean grows = Groups.shardCount(changed) > Groups.shardCount(base);
    return Math.max(base.getVersion() + 1, grows ? System.currentTimeMillis() : 0);
  }

  @Override
  public long appliedPosition() {
    return appliedPosition;
  }

  @Override
  public void apply(long position, ByteBuffer command) throws IOException {
    accept(ClusterMap.parseFrom(command));
    appliedPosition = position;
  }

  @Override
  public void saveSnapshot(Path newFolder) throws IOException {
    Files.createDirectory(newFolder);
    Disk.write(newFolder.resolve(MAP_FILE), committed);
  }

  @Override
  public void loadSnapshot(Path folder) throws IOException {
    accept(Disk.read(folder.resolve(MAP_FILE), ClusterMap.parser()));
  }

  private void accept(ClusterMap map) throws IOException {
    if (map.getVersion() > committed.getVersion()) {
      committed = map;
      publisher.publish(map);
    }
  }

  @Override
  public void onLeaderStart(long term) {
    downSinceNanos.clear();
    leaderTerm = term;
  }

  @Override
  public void onLeaderStop() {
    leaderTerm = 0;
  }

  @Override
  public void close() {
    leaderTerm = 0;
  }
}
