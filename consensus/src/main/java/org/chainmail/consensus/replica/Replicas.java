package org.chainmail.consensus.replica;

import com.alipay.sofa.jraft.error.RaftException;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.machine.ShardMachine;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.PeerReply;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.peer.Placement;
import org.chainmail.consensus.peer.ReplicaReport;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.NodeReports;
import org.chainmail.consensus.replica.Readmission.Legacy;
import org.chainmail.consensus.storage.CommittedLog;
import org.chainmail.consensus.storage.DamageException;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.consensus.storage.SegmentLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps this node's replicas in step with the cluster map, and starts damaged ones afresh. */
public final class Replicas {
  public static final long TICK_MILLIS = 1_000 / LocalReplica.TICKS_A_SECOND;

  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RESTART_DELAY = Duration.ofMillis(500);
  private static final Logger log = LoggerFactory.getLogger(Replicas.class);

  static {
    JRaftSettings.apply();
  }

  private final NodeServices services;
  private final Path data;
  private final ShardMachine.Factory machines;
  private final Consumer<Throwable> onFatal;
  private final Map<Integer, GroupFolder> folders = new ConcurrentHashMap<>();
  private volatile boolean closed;

  public Replicas(
      NodeServices services,
      Path data,
      ShardMachine.Factory machines,
      Consumer<Throwable> onFatal) {
    this.services = services;
    this.data = data;
    this.machines = machines;
    this.onFatal = onFatal;
  }

  /** Opens and removes replicas in the background. */
  public void followMap() {
    for (int group : services.map().get().getGroupsMap().keySet()) {
      GroupFolder folder = folders.computeIfAbsent(group, GroupFolder::new);
      folder.later(folder::followMap);
    }
  }

  /** An operator has given her word that no running server has gone back in time. */
  public void onVouched() {
    open().values().forEach(LocalReplica::onVouched);
  }

  public void tick() {
    open().values().forEach(LocalReplica::tick);
    folders.values().stream()
        .filter(GroupFolder::hasNeedlessQuarantine)
        .forEach(folder -> folder.later(folder::deleteQuarantine));
  }

  public CompletableFuture<PeerReply> onRequest(String node, PeerRequest request) {
    GroupFolder folder = folders.get(request.getGroup());
    LocalReplica replica = folder == null ? null : folder.replica;
    if (replica == null) {
      throw new RefusedException(
          Groups.name(request.getGroup()) + " is not open on " + services.self());
    }
    return replica.onRequest(node, request);
  }

  public Map<Integer, ReplicaReport> report() {
    return Map.copyOf(Maps.transformValues(open(), LocalReplica::report));
  }

  /** How long the oldest sync of a log that is in progress has taken, or 0. */
  public long syncingNanos(long nowNanos) {
    return open().values().stream().mapToLong(it -> it.syncingNanos(nowNanos)).max().orElse(0);
  }

  public Optional<ShardMachine> machine(int group) {
    return Optional.ofNullable(open().get(group)).map(LocalReplica::machine);
  }

  public Optional<ReplicaStore> store(int group) {
    return Optional.ofNullable(open().get(group)).map(replica -> replica.context().store());
  }

  /** Empty unless the replica serves. */
  public Optional<CommittedLog> committed(int group) {
    LocalReplica replica = open().get(group);
    if (replica == null) {
      return Optional.empty();
    }
    ReplicaStatus status = replica.report().getStatus();
    return switch (status.getState()) {
      case LEADER, FOLLOWER ->
          CommittedLog.of(replica.context().store(), status.getAppliedPosition());
      default -> Optional.empty();
    };
  }

  /** About what {@link #backUp} would write. */
  public long backupBytes() {
    return open().values().stream().mapToLong(it -> it.context().store().backupBytes()).sum();
  }

  /**
   * Blocks while it copies each replica of which this node is a voter, and refuses unless each
   * holds all that was committed before the call. The map stands in for the meta group's.
   */
  public void backUp(Path destination) throws IOException {
    for (var group : services.map().get().getGroupsMap().entrySet()) {
      if (group.getValue().getVotersList().contains(services.self())) {
        LocalReplica replica = open().get(group.getKey());
        String name = Groups.name(group.getKey());
        if (group.getKey() == Groups.META && (replica == null || !replica.isWhole())) {
          continue;
        }
        if (replica == null) {
          throw new RefusedException(name + " is not open on " + services.self() + " yet");
        }
        replica.backUp(destination.resolve(name));
      }
    }
  }

  /** Waits, briefly, until other nodes lead the groups that this one led. */
  public void handOver() {
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    Map<Integer, CompletableFuture<Boolean>> begun =
        new HashMap<>(Maps.transformValues(open(), LocalReplica::handOver));
    while (!begun.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
      begun
          .entrySet()
          .removeIf(
              handover -> !handover.getValue().getNow(true) || isHandedOver(handover.getKey()));
    }
  }

  /** Also true if the others have stopped too, and nobody is left to take over. */
  private boolean isHandedOver(int group) {
    NodeReports reports = services.reports();
    return reports.leaderName(group).filter(leader -> !leader.equals(services.self())).isPresent()
        || Groups.hosts(Groups.placement(services.map().get(), group)).stream()
            .noneMatch(node -> !node.equals(services.self()) && reports.isUp(node));
  }

  /** Blocks until every replica has closed. */
  public void close() {
    closed = true;
    folders.values().stream()
        .map(
            folder ->
                CompletableFuture.runAsync(
                    () -> folder.attempt(folder::closeReplica), folder.lifecycle))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private Map<Integer, LocalReplica> open() {
    Map<Integer, LocalReplica> open = new HashMap<>();
    folders.forEach(
        (group, folder) -> {
          LocalReplica replica = folder.replica;
          if (replica != null) {
            open.put(group, replica);
          }
        });
    return open;
  }

  /** One group's folder on this node, and the replica that has it open. */
  private final class GroupFolder {
    private final int group;
    private final Path path;

    /** A damaged replica's files are kept for as long as they may be the only copy of something. */
    private final Path quarantine;

    private final Executor lifecycle = MoreExecutors.newSequentialExecutor(services.workers());
    private volatile @Nullable LocalReplica replica;
    private volatile boolean quarantined;
    private Optional<Legacy> legacy = Optional.empty();

    GroupFolder(int group) {
      this.group = group;
      this.path = data.resolve(Groups.name(group));
      this.quarantine = ReplicaStore.quarantineOf(path);
      quarantined = Files.exists(quarantine);
    }

    boolean hasNeedlessQuarantine() {
      LocalReplica open = replica;
      return quarantined && (open == null ? isWholeElsewhere() : open.isWhole());
    }

    private boolean isWholeElsewhere() {
      Placement placement = Groups.placement(services.map().get(), group);
      NodeReports reports = services.reports();
      return !Groups.hosts(placement).contains(services.self())
          && !reports.mayHaveLostData(group)
          && reports.leader(group).isPresent()
          && placement.getVotersList().stream().allMatch(node -> reports.serves(node, group));
    }

    /** No erasure reaches those files. */
    void deleteQuarantine() throws IOException {
      if (hasNeedlessQuarantine()) {
        Disk.delete(quarantine);
        quarantined = false;
      }
    }

    void later(ReplicaContext.Task task) {
      lifecycle.execute(
          () -> {
            if (!closed) {
              attempt(task);
            }
          });
    }

    void attempt(ReplicaContext.Task task) {
      try {
        task.run();
      } catch (IOException | RuntimeException | Error e) {
        onFatal.accept(e);
      }
    }

    void followMap() throws IOException {
      ClusterMap map = services.map().get();
      Placement placement = Groups.placement(map, group);
      try {
        if (!Groups.hosts(placement).contains(services.self())) {
          legacy = Optional.empty();
          remove(placement);
        } else if (replica == null) {
          openReplica(map, placement);
        }
      } catch (DamageException e) {
        setAside(e);
        later(this::followMap);
      }
    }

    private void openReplica(ClusterMap map, Placement placement) throws IOException {
      // The meta group has nothing to lose, because every node holds the map.
      boolean existed = group != Groups.META && group < map.getOpenShards();
      ReplicaState ifNew =
          ReplicaState.newBuilder()
              .setRefilling(existed)
              .setPlacementVersion(placement.getVersion())
              .build();
      ReplicaContext context =
          new ReplicaContext(
              services,
              group,
              new ReplicaStore(path, ifNew, segmentBytes(placement), services.workers()));
      LocalReplica opened;
      try {
        opened = new LocalReplica(context, machines);
      } catch (IOException e) {
        context.store().close();
        throw e;
      }
      legacy.ifPresent(opened::inherit);
      legacy = Optional.empty();
      replica = opened;
      var _ = context.failure().thenAccept(cause -> onFailure(opened, cause));
      opened.tick();
      services.onRoleChange().run();
    }

    /**
     * Growing a file makes a sync slow. Each replica of a shard has a size of its own, so that they
     * grow theirs at different entries, and the others can commit meanwhile.
     */
    private int segmentBytes(Placement placement) {
      int most =
          Math.clamp(services.snapshotEveryBytes().getAsLong() / 4, 1, SegmentLog.SEGMENT_BYTES);
      return most - most / 37 * Math.max(0, placement.getVotersList().indexOf(services.self()));
    }

    private void onFailure(LocalReplica failed, Throwable cause) {
      services.onRoleChange().run();
      if (!(cause instanceof DamageException
          || cause instanceof RaftException
          || cause instanceof NoRoomException
          || cause instanceof OtherLineage
          || cause instanceof Overruled
          || cause instanceof HistoryChanged)) {
        onFatal.accept(cause);
        return;
      }
      later(
          () -> {
            if (failed.equals(replica)) {
              closeReplica();
              legacy =
                  cause instanceof HistoryChanged || cause instanceof OtherLineage
                      ? Optional.empty()
                      : failed.legacy();
              if (cause instanceof DamageException
                  || cause instanceof Overruled
                  || (cause instanceof HistoryChanged changed && changed.diverged())) {
                setAside(cause);
              } else if (cause instanceof OtherLineage) {
                keepApart(cause);
              } else if (cause instanceof NoRoomException) {
                makeRoom(failed.context(), cause);
              } else {
                log.warn("{} is restarting: {}", failed.context(), cause.toString());
                Uninterruptibles.sleepUninterruptibly(RESTART_DELAY);
              }
              later(this::followMap);
            }
          });
    }

    /** Not in the quarantine, which is deleted once the replica is whole. */
    private void keepApart(Throwable cause) throws IOException {
      Path kept = path.resolveSibling(Groups.name(group) + ".other-" + System.currentTimeMillis());
      log.error(
          "{} starts again as empty, and its files stay in {} until you delete them: {}",
          Groups.name(group),
          kept,
          cause.getMessage());
      Disk.rename(path, kept);
    }

    private void makeRoom(ReplicaContext stopped, Throwable cause) throws IOException {
      log.warn("{} deletes its old files, which the others hold: {}", stopped, cause.getMessage());
      Disk.delete(path);
      if (!stopped.isClosed()) {
        Disk.delete(quarantine);
        quarantined = false;
      }
    }

    private void setAside(Throwable cause) throws IOException {
      Disk.checkWritable(data);
      log.error(
          "{} starts again as empty, and its files move to {}: {}",
          Groups.name(group),
          quarantine,
          cause.getMessage());
      services.meters().counter("chainmail.replicas.damaged").increment();
      moveToQuarantine();
    }

    private void moveToQuarantine() throws IOException {
      if (Files.exists(quarantine)) {
        // The earlier files may hold more than these, which were never whole.
        int count = Disk.list(quarantine).size();
        Disk.rename(path, quarantine.resolve("again-" + count));
      } else {
        Disk.rename(path, quarantine);
      }
      quarantined = true;
    }

    private void remove(Placement placement) throws IOException {
      // A node that lost its map may first be given an old one, from before this replica came.
      if (Files.exists(path)
          && placement.getVersion() > ReplicaStore.readState(path).getPlacementVersion()) {
        LocalReplica leaving = replica;
        if (group == Groups.META || (leaving != null && leaving.followsThePresentLeader())) {
          closeReplica();
          Disk.delete(path);
          log.info("{} has moved to other nodes", Groups.name(group));
        } else {
          keepUntilWholeElsewhere(leaving);
        }
      }
    }

    /** The shard may have been restored while this node was away. */
    private void keepUntilWholeElsewhere(@Nullable LocalReplica leaving) throws IOException {
      if (leaving != null) {
        leaving.prepareToBeSetAside();
      }
      closeReplica();
      moveToQuarantine();
      log.warn(
          "{} has moved to other nodes. Its files stay in {} until it is seen to be whole there. If"
              + " it has been restored, copy that folder to one of its nodes, which gives it what"
              + " it lacks",
          Groups.name(group),
          quarantine);
    }

    void closeReplica() throws IOException {
      LocalReplica closing = replica;
      replica = null;
      if (closing != null) {
        services.onRoleChange().run();
        closing.close();
      }
    }
  }
}
