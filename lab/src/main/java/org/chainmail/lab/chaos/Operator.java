package org.chainmail.lab.chaos;

import com.google.protobuf.TextFormat;
import java.util.Optional;
import java.util.function.Supplier;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.Waiting;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;

/** Asks and commands a cluster that may be in no state to answer. It bypasses the proxies. */
record Operator(LocalCluster cluster) {
  /** Empty if no node answers. */
  Optional<ClusterStatus> status() {
    return attempt(cluster::status).filter(ClusterStatus::getCreated);
  }

  /** A node that is cut off has a view of its own, so it can matter who is asked. */
  Optional<ClusterStatus> statusOf(Server node) {
    return attempt(() -> cluster.statusOf(node));
  }

  /** Empty if no node knows of one. Any number names a shard, by its remainder. */
  Optional<Server> leaderOf(int shard) {
    return status()
        .map(status -> status.getShards(shard % status.getShardsCount()).getLeader())
        .filter(name -> !name.isEmpty())
        .map(cluster::server);
  }

  /** The status on one line, to explain a failure. */
  String describe() {
    return status().map(TextFormat::shortDebugString).orElse("No node answers.");
  }

  /** Repeats it until a node carries it out. */
  void command(ClusterCommand command) {
    if (!Waiting.until(Ward.PATIENCE, () -> attempt(() -> cluster.command(command)).isPresent())) {
      cluster.command(command); // Fails with the reason.
    }
  }

  private static Optional<ClusterStatus> attempt(Supplier<ClusterStatus> request) {
    try {
      return Optional.of(request.get());
    } catch (ClusterException nobodyAnswers) {
      return Optional.empty();
    }
  }
}
