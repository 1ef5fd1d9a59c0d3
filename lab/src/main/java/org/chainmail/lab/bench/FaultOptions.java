package org.chainmail.lab.bench;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.lab.bench.control.Assignment;
import org.chainmail.lab.bench.control.BenchException;
import org.chainmail.lab.bench.control.Victim;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** One outage of a node on this machine, at a set time of the run. */
final class FaultOptions {
  @Option(
      names = "--kill-at",
      paramLabel = "S",
      description = "Kills a node at this second of the run.")
  @Nullable Double killAt;

  @Option(
      names = "--freeze-at",
      paramLabel = "S",
      description = "Freezes a node instead, with its sockets open.")
  @Nullable Double freezeAt;

  @Option(names = "--return-at", paramLabel = "S", description = "Restarts or thaws it.")
  @Nullable Double returnAt;

  @Option(
      names = "--victim",
      paramLabel = "NODE",
      split = ",",
      description = "Which node. Default: the last. Alone, it names those that you fail yourself.")
  List<String> victims = new ArrayList<>();

  private List<Server> victimsIn(LocalCluster cluster) {
    boolean failsOne = killAt != null || freezeAt != null;
    if (victims.size() > (failsOne ? 1 : Integer.SIZE)) {
      throw new BenchException("--victim takes one node with --kill-at or --freeze-at, else 32");
    }
    return victims.isEmpty() && failsOne
        ? List.of(cluster.nodes().getLast())
        : victims.stream().map(cluster::server).toList();
  }

  /** Names the users and the shards that each victim serves. */
  void markHit(LocalCluster cluster, int[] preferredNodes, Assignment.Builder assignment) {
    for (Server node : victimsIn(cluster)) {
      Victim.Builder victim = assignment.addVictimsBuilder().setName(node.name());
      int gateway = cluster.gateways().indexOf(node);
      IntStream.range(0, preferredNodes.length)
          .filter(user -> preferredNodes[user] == gateway)
          .forEach(victim::addUsers);
      cluster.awaitSettled().getShardsList().stream()
          .filter(shard -> shard.getLeader().equals(node.name()))
          .forEach(shard -> victim.addShards(shard.getId()));
    }
  }

  /** Checks the options, and gives what to start with the run's clock. */
  Consumer<LongSupplier> plan(
      LocalCluster cluster, ScheduledExecutorService timer, Console console) {
    Double failAt = killAt != null ? killAt : freezeAt;
    if (killAt != null && freezeAt != null) {
      throw new BenchException("give --kill-at or --freeze-at, not both");
    }
    if (returnAt != null && (failAt == null || returnAt <= failAt)) {
      throw new BenchException("--return-at must come after --kill-at or --freeze-at");
    }
    if (failAt == null) {
      return _ -> {};
    }
    Server node = victimsIn(cluster).getFirst();
    if (!node.isUp()) {
      throw new BenchException(
          node + " is not running on this machine, so fail it from its own host");
    }
    return clock -> {
      BiConsumer<Double, Runnable> at =
          (second, action) -> {
            var _ =
                timer.schedule(
                    action, (long) (second * 1e6) - clock.getAsLong(), TimeUnit.MICROSECONDS);
          };
      at.accept(failAt, killAt != null ? node::kill : node::pause);
      at.accept(failAt, () -> console.say(node + " is down"));
      if (returnAt != null) {
        at.accept(returnAt, killAt != null ? node::start : node::resume);
        at.accept(returnAt, () -> console.say(node + " returns"));
      }
    };
  }
}
