package org.chainmail.consensus;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterReply;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.GetStatus;
import org.chainmail.consensus.link.RefusedException;
import org.chainmail.consensus.peer.ClusterMap;
import org.chainmail.consensus.peer.NodeReport;
import org.chainmail.consensus.peer.PeerRequest;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.MapEdits;
import org.chainmail.consensus.placement.MetaMachine;
import org.chainmail.consensus.replica.NodeServices;
import org.chainmail.consensus.replica.Replicas;
import org.chainmail.wire.monitor.DiskWatch;

/** Carries out an operator's commands, on threads that may block. */
final class OperatorCommands {
  private static final Duration MEET_NODES_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration META_TIMEOUT = Duration.ofSeconds(8);
  private static final Duration POLL = Duration.ofMillis(20);

  private final NodeServices services;
  private final MapFile maps;
  private final Replicas replicas;
  private final Backups backups;
  private final DiskWatch disk;
  private final Consumer<ClusterMap> dialNodesOf;

  OperatorCommands(
      NodeServices services,
      MapFile maps,
      Replicas replicas,
      Backups backups,
      DiskWatch disk,
      Consumer<ClusterMap> dialNodesOf) {
    this.services = services;
    this.maps = maps;
    this.replicas = replicas;
    this.backups = backups;
    this.disk = disk;
    this.dialNodesOf = dialNodesOf;
  }

  /**
   * Gives the status or an error, and never fails.
   *
   * @param forwarded whether another node has already passed it on, as it may only once
   */
  CompletableFuture<ClusterReply> run(ClusterCommand command, boolean forwarded) {
    return CompletableFuture.supplyAsync(() -> carryOut(command, forwarded), services.workers())
        .exceptionally(
            failure ->
                ClusterReply.newBuilder().setError(RefusedException.reason(failure)).build());
  }

  private ClusterReply carryOut(ClusterCommand command, boolean forwarded) {
    Optional<String> hung = disk.whyHung();
    if (hung.isPresent()) {
      throw new RefusedException(hung.get()); // So that the next node is asked.
    }
    return switch (command.getCommandCase()) {
      case STATUS -> forwarded ? status() : wholeStatus();
      case INIT -> init(MapEdits.found(command.getInit()));
      case BACKUP_TO -> backUp(command.getBackupTo());
      case ABANDON_NODE -> abandon(command, forwarded);
      case VOUCH -> vouch(command, forwarded);
      case ADD_NODE ->
          edit(command, forwarded, map -> MapEdits.withNode(map, command.getAddNode()));
      case DRAIN_NODE ->
          edit(command, forwarded, map -> MapEdits.draining(map, command.getDrainNode()));
      case GROW_TO_SHARDS -> edit(command, forwarded, map -> grown(map, command));
      case COMMAND_NOT_SET -> throw new RefusedException("this node does not know that command");
    };
  }

  /** A shard that existed before a restore starts as one that has lost its disks, and so closes. */
  private ClusterMap grown(ClusterMap map, ClusterCommand command) {
    int total = command.getGrowToShards();
    ClusterMap grown =
        MapEdits.withShards(map, total, MapEdits.usableNodes(map, services.reports()));
    int earlier =
        IntStream.range(0, total)
            .map(shard -> services.outside().successorOf(shard).orElse(-1) + 1)
            .reduce(command.getEarlierShards(), Math::max);
    return grown.toBuilder().setOpenShards(Math.clamp(earlier, map.getOpenShards(), total)).build();
  }

  private ClusterReply status() {
    return ClusterReply.newBuilder()
        .setStatus(
            StatusView.of(
                services.self(), maps.newest(), services.reports(), services::awaitsResumption))
        .build();
  }

  /**
   * A gateway hears from no other gateway, so it asks a node that does, if it has a link to one.
   */
  private ClusterReply wholeStatus() {
    Set<String> hubs = Groups.hubs(maps.newest());
    Optional<String> hub =
        services
            .reports()
            .leaderName(Groups.META)
            .or(() -> hubs.stream().filter(services.reports()::isUp).sorted().findFirst());
    if (hubs.contains(services.self()) || hub.isEmpty()) {
      return status();
    }
    return ask(
        hub.get(), ClusterCommand.newBuilder().setStatus(GetStatus.getDefaultInstance()).build());
  }

  private ClusterReply ask(String node, ClusterCommand command) {
    return inTime(services.links().call(node, PeerRequest.newBuilder().setCommand(command).build()))
        .getCommand();
  }

  /** Meets every node first. One that already has a map hands it over, and nothing is created. */
  private synchronized ClusterReply init(ClusterMap first) {
    List<String> nodes = Groups.nodeNames(first);
    if (maps.newest().getVersion() == 0) {
      if (!nodes.contains(services.self())) {
        throw new RefusedException(
            "this is node " + services.self() + ", which is not among those named");
      }
      dialNodesOf.accept(first);
      await(
          MEET_NODES_TIMEOUT,
          () -> maps.newest().getVersion() > 0 || nodes.stream().allMatch(this::isUpAndEmpty));
    }
    if (maps.newest().getVersion() == 0) {
      List<String> absent = nodes.stream().filter(node -> !isUpAndEmpty(node)).toList();
      if (!absent.isEmpty()) {
        throw new RefusedException(
            "cannot reach "
                + String.join(", ", absent)
                + "; start every node, check its address, and try again");
      }
      try {
        maps.publish(first);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (!maps.isSameCluster(first.getFounding())) {
      throw new RefusedException(
          "this cluster already exists, and was created with other settings");
    }
    return status();
  }

  private boolean isUpAndEmpty(String node) {
    return services.reports().isUp(node) && services.reports().of(node).getMapVersion() == 0;
  }

  private ClusterReply edit(
      ClusterCommand command, boolean forwarded, UnaryOperator<ClusterMap> change) {
    requireCreated();
    await(META_TIMEOUT, () -> services.reports().leader(Groups.META).isPresent());
    Optional<MetaMachine> meta =
        replicas.machine(Groups.META).map(MetaMachine.class::cast).filter(MetaMachine::leads);
    if (meta.isPresent()) {
      var _ = change.apply(maps.newest()); // One that is refused here has surely changed nothing.
      return orUnconfirmed(
          () -> {
            inTime(meta.get().edit(change));
            return status();
          });
    }
    String leader =
        services
            .reports()
            .leaderName(Groups.META)
            .filter(_ -> !forwarded)
            .orElseThrow(
                () ->
                    new RefusedException(
                        "the meta group has no leader, so nothing was changed. Its nodes are "
                            + String.join(
                                ", ",
                                Groups.placement(maps.newest(), Groups.META).getVotersList())));
    return orUnconfirmed(() -> ask(leader, command));
  }

  /** What a leader has appended can commit after it has stepped down. */
  private static ClusterReply orUnconfirmed(Supplier<ClusterReply> attempt) {
    try {
      return attempt.get();
    } catch (RefusedException | CompletionException e) {
      return ClusterReply.newBuilder()
          .setError(RefusedException.reason(e))
          .setUnconfirmed(true)
          .build();
    }
  }

  private ClusterReply abandon(ClusterCommand command, boolean forwarded) {
    String node = command.getAbandonNode();
    if (!forwarded) {
      requireAwaited(node);
      passToAll(command);
    }
    services.reports().abandon(node);
    return status();
  }

  private ClusterReply vouch(ClusterCommand command, boolean forwarded) {
    if (!forwarded) {
      requireCreated();
      ClusterStatus status = wholeStatus().getStatus();
      if (status.getReady() && status.getAwaitedCount() == 0) {
        throw new RefusedException("nothing is waiting for a server to come back");
      }
      passToAll(command);
    }
    replicas.onVouched();
    services.outside().onVouched();
    return status();
  }

  /** Not through the meta group, which may be waiting for this too. */
  private void passToAll(ClusterCommand command) {
    PeerRequest request = PeerRequest.newBuilder().setCommand(command).build();
    var _ = services.links().callAll(services.links().linked(), request);
  }

  private void requireAwaited(String node) {
    if (!status().getStatus().getAwaitedList().contains(node)) {
      throw new RefusedException("no shard is waiting for node " + node + " to come back");
    }
    for (String other : services.links().linked()) {
      NodeReport report = services.reports().of(other);
      if (Groups.peersOf(other, maps.newest()).contains(node)
          && report.getMapVersion() > 0
          && !report.getUnreachableList().contains(node)) {
        throw new RefusedException(
            "node %s is running: %s has a link to it".formatted(node, other));
      }
    }
  }

  private ClusterReply backUp(String destination) {
    requireCreated();
    backups.write(destination);
    return status();
  }

  private void requireCreated() {
    if (maps.newest().getVersion() == 0) {
      throw new RefusedException("node " + services.self() + " is in no cluster yet");
    }
  }

  private static <T> T inTime(CompletableFuture<T> result) {
    await(META_TIMEOUT, result::isDone);
    if (!result.isDone()) {
      throw new RefusedException(
          "the meta group did not answer in time. The change may still be made, and it is safe to"
              + " repeat");
    }
    return result.join();
  }

  private static void await(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean() && System.nanoTime() - deadlineNanos < 0) {
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
