package org.chainmail.cli;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Recovery;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.connectors.text.TextTable;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ShardStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} commands that work on a cluster's folder and its processes. */
final class ProcessCommands {
  private static final String SERVER = "A node such as n1, a witness such as w1, or 'authority'.";

  private ProcessCommands() {}

  abstract static class OnServer extends Action {
    @Mixin DirOption dir;

    final void show(Server server, Optional<String> problem) {
      String state =
          problem
              .map(reason -> " runs, but serves nobody yet: " + reason + ".")
              .orElse(server.isUp() ? " is up." : " is down.");
      print(
          server + state,
          new JsonObject()
              .put("id", server.name())
              .put("pid", server.pid().stream().boxed().findAny().orElse(null))
              .put("up", server.isUp())
              .put("problem", problem.orElse(null)));
    }
  }

  @Command(name = "start", description = "Start one server of a cluster's folder.")
  static final class Start extends OnServer {
    @Parameters(paramLabel = "NODE", description = SERVER)
    String name;

    @Override
    public Integer call() throws IOException {
      LocalCluster cluster = dir.open();
      Server server = cluster.server(name);
      cluster.start(List.of(server));
      // Nodes that are started one by one cannot serve until a majority have been.
      // This is asked before the wait, which is short if one is down, though it starts meanwhile.
      boolean awaitsOtherNodes =
          server.kind() == Server.Kind.NODE && !cluster.nodes().stream().allMatch(Server::isUp);
      Optional<String> problem = cluster.awaitServing(server);
      show(server, problem);
      return problem.isEmpty() || awaitsOtherNodes ? Exit.DONE : Exit.PENDING;
    }
  }

  @Command(name = "stop", description = "Stop one server. A node first hands over what it leads.")
  static final class Stop extends OnServer {
    @Parameters(paramLabel = "NODE", description = SERVER)
    String name;

    @Override
    public Integer call() throws IOException {
      Server server = dir.open().server(name);
      server.stop();
      show(server, Optional.empty());
      return Exit.DONE;
    }
  }

  @Command(
      name = "restart",
      description = "Restart the running servers one at a time, on this release.")
  static final class Restart extends OnServer {
    /** Nodes dial a lost witness once a second, and must have it back before the next one stops. */
    private static final Duration REDIAL = Duration.ofSeconds(2);

    /** A new node compiles its code, and devices regain their spares, before it takes a crowd. */
    private static final Duration WARM_UP = Duration.ofSeconds(20);

    @Option(
        names = "--three-authorities",
        description = "Also grow the authority from one host to three.")
    boolean grow;

    @Override
    public Integer call() throws IOException {
      LocalCluster cluster = dir.open();
      cluster.requireLevelFloor();
      for (NodeStatus member : cluster.status().getNodesList()) {
        if (!cluster.server(member.getSpec().getName()).isUp()) {
          throw new CommandFailure(
              "%s is down, so restarting another node would interrupt their shards. Start or drain it first."
                  .formatted(member.getSpec().getName()));
        }
      }
      List<Server> nodes = leadersLast(cluster.nodes(), cluster.awaitSettled());
      if (grow && cluster.authorities().size() == 1) {
        cluster.growAuthority();
        cluster.start(cluster.authorities());
      }
      List<Server> hostsDown = cluster.authorities().stream().filter(it -> !it.isUp()).toList();
      if (hostsDown.size() == 1 && cluster.authorities().size() > 1) {
        throw new CommandFailure(
            "%s is down, so restarting another host would interrupt the authority. Start it first."
                .formatted(hostsDown.getFirst()));
      }
      Recovery recovery = new Recovery(nodes);
      Duration steady = Duration.ZERO;
      // The authority comes last because it serves the page, which browsers then take up.
      for (Server server : Iterables.concat(cluster.witnesses(), nodes, cluster.authorities())) {
        if (!server.isUp()) {
          continue;
        }
        Optional<String> behind = recovery.await(steady);
        if (behind.isPresent()) {
          tell(
              "After %d minutes, %s. So %s and the rest were left running. Repeat this at a quieter time."
                  .formatted(Recovery.LIMIT.toMinutes(), behind.get(), server));
          return Exit.PENDING;
        }
        cluster.awaitSettled();
        server.stop();
        cluster.start(List.of(server));
        cluster.awaitSettled();
        Optional<String> problem = cluster.awaitServing(server);
        show(server, problem);
        if (problem.isPresent()) {
          tell("The rest were left running. Repeat this once " + server + " serves.");
          return Exit.PENDING;
        }
        if (server.kind() == Server.Kind.WITNESS && cluster.witnesses().size() > 1) {
          steady = REDIAL;
        } else if (nodes.contains(server)
            && !server.equals(nodes.getLast())
            && recovery.hadACrowd()) {
          steady = WARM_UP;
        } else {
          steady = Duration.ZERO;
        }
      }
      return Exit.DONE;
    }

    /** Or a shard would be handed to the node that stops next. */
    private static List<Server> leadersLast(List<Server> nodes, ClusterStatus status) {
      List<String> leaders = status.getShardsList().stream().map(ShardStatus::getLeader).toList();
      return nodes.stream()
          .filter(Server::isUp)
          .sorted(Comparator.comparing(it -> leaders.contains(it.name())))
          .toList();
    }
  }

  @Command(
      name = "create",
      description = {
        "Lay out a test cluster's folder, and start nothing.",
        "Copy it to each host, run 'up --host HOST' there, then 'cluster init' once. Every copy"
            + " holds every key, so real clusters follow docs/install.md instead."
      })
  static final class Create extends Action {
    private static final int FIRST_PORT = 7400;

    @Mixin DirOption dir;
    @Mixin PlanOptions shape;

    @Option(
        names = "--hosts",
        split = ",",
        paramLabel = "HOST",
        description = "Servers are dealt to these in turn. Default: 127.0.0.1.")
    List<String> hosts = List.of(ClusterPlan.LOOPBACK);

    @Option(names = "--set", paramLabel = "LINE", description = "A line for every node.toml.")
    List<String> settings = List.of();

    @Override
    public Integer call() throws IOException {
      ClusterPlan plan = shape.plan(FIRST_PORT, settings).withHosts(hosts);
      LocalCluster cluster = LocalCluster.create(dir.path, plan);
      TextTable table = new TextTable("SERVER", "ADDRESS", "CONFIGURATION");
      cluster.servers().forEach(server -> table.add(server, server.address(), server.config()));
      print(table, new JsonObject().put("dir", cluster.dir()).put("servers", cluster.servers()));
      return Exit.DONE;
    }
  }
}
