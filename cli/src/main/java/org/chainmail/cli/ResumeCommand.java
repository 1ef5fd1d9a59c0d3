package org.chainmail.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.placement.MapEdits;
import org.chainmail.protocol.RestoreNotice;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "resume",
    description = {
      "After a restore: add shards, and have the authority tell devices to carry on in them.",
      "Run it only if you know of a restore. Otherwise a closed shard may be hiding a fork."
    })
final class ResumeCommand extends ClusterCommands.Change {
  @Option(
      names = "--at",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:CHAINMAIL_AUTHORITY}",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description =
          "With --config: the authority's hosts. Default: $CHAINMAIL_AUTHORITY, or else the nodes are asked.")
  @Nullable List<HostAndPort> addresses;

  @Override
  int run(Session session) throws IOException, InterruptedException {
    ClusterStatus status = awaitLeaders(session);
    if (!status.getReady()) {
      throw new CommandFailure(
          "Some shard has no leader yet, so it is not known which are closed. Watch 'chainmail cluster status'.");
    }
    try (AuthorityClient authority = connect(session, status)) {
      if (waiting(status, authority).isEmpty()) {
        tell("No closed shard waits for this.");
        repeatNotices(status, authority);
        return Exit.DONE;
      }
      long stores =
          status.getNodesList().stream().filter(node -> Groups.stores(node.getSpec())).count();
      int wanted = Math.max(MapEdits.usualShards((int) stores), waiting(status, authority).size());
      int earlier =
          notices(authority).stream().mapToInt(it -> it.successorShard() + 1).max().orElse(0);
      // A shard that the backup never knew is closed as soon as it is made again.
      while (shards(status, false).size() < wanted) {
        int total = status.getShardsCount() + wanted - shards(status, false).size();
        session.send(ClusterCommand.newBuilder().setGrowToShards(total).setEarlierShards(earlier));
        Predicate<ClusterStatus> grown = now -> now.getReady() && now.getShardsCount() >= total;
        status = statusWhen(session, limit, grown);
        if (!grown.test(status)) {
          tell("The new shards are not ready and nothing has been announced, so run this again.");
          return Exit.PENDING;
        }
      }
      announce(authority, waiting(status, authority), shards(status, false).reversed());
      return showWhen(
          session,
          limit,
          now -> now.getShardsList().stream().noneMatch(ShardStatus::getAwaitsResumption));
    }
  }

  /** Says meanwhile whose word the shards wait for, since only the operator can bring that. */
  private ClusterStatus awaitLeaders(Session session) throws InterruptedException {
    Set<String> told = new HashSet<>(Set.of(""));
    return statusWhen(
        session,
        limit,
        now -> {
          String remedy = now.getReady() ? "" : new ClusterReport(now, List.of()).remedy().strip();
          if (told.add(remedy)) {
            tell(remedy);
          }
          return now.getReady();
        });
  }

  /**
   * A closed shard may have been restored again by itself, and devices act only on a new notice.
   */
  private void repeatNotices(ClusterStatus status, AuthorityClient authority) throws IOException {
    Map<Integer, Integer> successors = new TreeMap<>();
    notices(authority).forEach(notice -> successors.put(notice.shard(), notice.successorShard()));
    successors.keySet().retainAll(shards(status, true));
    if (!successors.isEmpty()) {
      authority.announceRestore(successors);
      tell("Devices will hand back again whatever the closed shards lack.");
    }
  }

  /** By the authority's own word, since a node may not have heard it yet. */
  private static List<Integer> waiting(ClusterStatus status, AuthorityClient authority)
      throws IOException {
    List<Integer> open = shards(status, false);
    List<Integer> waiting = new ArrayList<>(shards(status, true));
    for (RestoreNotice notice : notices(authority)) {
      waiting.removeIf(shard -> shard == notice.shard() && open.contains(notice.successorShard()));
    }
    return waiting;
  }

  static List<RestoreNotice> notices(AuthorityClient authority) throws IOException {
    return authority.decrees().getRestoreNoticesList().stream()
        .map(encoded -> RestoreNotice.decode(encoded.toByteArray()))
        .toList();
  }

  private void announce(AuthorityClient authority, List<Integer> closed, List<Integer> open)
      throws IOException {
    Map<Integer, Integer> successors = new TreeMap<>();
    closed.forEach(shard -> successors.put(shard, open.get(successors.size() % open.size())));
    authority.announceRestore(successors);
    successors.forEach(
        (shard, next) ->
            tell("The conversations of shard %d go on in shard %d.".formatted(shard, next)));
  }

  private static List<Integer> shards(ClusterStatus status, boolean closed) {
    return status.getShardsList().stream()
        .filter(shard -> shard.getMayHaveLostData() == closed)
        .map(ShardStatus::getId)
        .toList();
  }

  private AuthorityClient connect(Session session, ClusterStatus status) throws IOException {
    return switch (session.target()) {
      case Target.Folder(var cluster) -> cluster.connectToAuthority();
      case Target.Listed(var config) ->
          AuthorityClient.connect(
              Identity.load(config.identity()),
              addresses == null ? session.authority(status) : addresses);
    };
  }
}
