package org.chainmail.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.lang.annotation.Target;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.consensus.admin.NodeSpec;
import org.chainmail.consensus.admin.NodeStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "cluster",
    description = "Install, watch, grow, repair and back up a cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      InstallCommands.Apply.class,
      InstallCommands.Generate.class,
      ClusterCommands.Show.class,
      TrafficCommands.Slowest.class,
      TrafficCommands.Busiest.class,
      ProcessCommands.Start.class,
      ProcessCommands.Stop.class,
      ProcessCommands.Restart.class,
      LevelCommand.class,
      ProcessCommands.Create.class,
      ClusterCommands.Initialize.class,
      ClusterCommands.Add.class,
      ClusterCommands.Drain.class,
      ClusterCommands.Abandon.class,
      VouchCommand.class,
      ClusterCommands.Grow.class,
      ClusterCommands.Backup.class,
      VerifyBackupCommand.class,
      RestoreCommand.class,
      ResumeCommand.class
    })
final class ClusterCommands {
  private ClusterCommands() {}

  @Command(name = "status", description = "Show the nodes, and each shard's leader and replicas.")
  static final class Show extends OperatorAction {
    @Option(
        names = "--settled",
        paramLabel = "SECONDS",
        description =
            "First wait this long for every replica and witness to serve. Exit with 4 if one does not.")
    @Nullable Duration limit;

    @Override
    int run(Session session) throws InterruptedException {
      if (limit != null) {
        return showWhen(
            session, limit, status -> status.getSettled() && session.report(status).isSettled());
      }
      try {
        ClusterStatus status = session.status();
        show(session, status);
        if (new BackupHealth(status).isFlawed()) {
          return Exit.PENDING;
        }
      } catch (ClusterException e) {
        if (!(session.target() instanceof Target.Folder)) {
          throw e;
        }
        // The folder still says which processes there are, and that is what a repair needs.
        show(session, ClusterStatus.getDefaultInstance());
        tell(String.valueOf(e.getMessage()));
      }
      return Exit.DONE;
    }
  }

  /** A change that the cluster carries out by itself once it has taken the order. */
  abstract static class Change extends OperatorAction {
    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "How long to watch it before exiting with 4. Default: 600.")
    Duration limit = Duration.ofMinutes(10);
  }

  @Command(name = "init", description = "Create the shards, once, when every node is running.")
  static final class Initialize extends Change {
    @Override
    int run(Session session) throws IOException, InterruptedException {
      switch (session.target()) {
        case Target.Folder(var cluster) -> cluster.init();
        case Target.Listed(var config) ->
            session.send(ClusterCommand.newBuilder().setInit(config.init()));
      }
      return showWhen(session, limit, ClusterStatus::getReady);
    }
  }

  @Command(name = "add", description = "Add a node, which then takes its share of the replicas.")
  static final class Add extends Change {
    @Parameters(
        arity = "0..1",
        paramLabel = "NODE",
        description = "A running node that is listed. With --dir, omit it to make a new one.")
    @Nullable String name;

    @Option(names = "--zone", description = "The new node's zone. Default: one of its own.")
    String zone = "";

    @Override
    int run(Session session) throws IOException, InterruptedException {
      NodeSpec node =
          switch (session.target()) {
            case Target.Folder(var cluster) -> startLocal(cluster);
            case Target.Listed(var config) -> {
              if (name == null || !zone.isEmpty()) {
                throw misuse("with --config, name the NODE, and set its zone in the file");
              }
              yield config.node(name).spec();
            }
          };
      session.send(ClusterCommand.newBuilder().setAddNode(node));
      int exit = showWhen(session, limit, status -> status.getPlaced() && isUp(status, node));
      for (NodeStatus other : session.status().getNodesList()) {
        if (!other.getUp() && !other.getSpec().equals(node)) {
          tell(
              "%1$s is down. If it is gone for good, 'chainmail cluster drain %1$s' replaces it now."
                  .formatted(other.getSpec().getName()));
        }
      }
      return exit;
    }

    private static boolean isUp(ClusterStatus status, NodeSpec node) {
      return status.getNodesList().stream()
          .anyMatch(member -> member.getUp() && member.getSpec().equals(node));
    }

    private NodeSpec startLocal(LocalCluster cluster) throws IOException {
      Server node = name == null ? cluster.addNode(zone) : cluster.server(name);
      if (!zone.isEmpty() && !zone.equals(LocalCluster.specOf(node).getZone())) {
        throw misuse(
            "%s keeps the zone that it was made with. Omit NODE to make a new one".formatted(name));
      }
      cluster.start(List.of(node));
      return LocalCluster.specOf(node);
    }
  }

  @Command(
      name = "drain",
      description = "Move a node's replicas away and remove it, dead or alive.")
  static final class Drain extends Change {
    @Parameters(paramLabel = "NODE", description = "Its name.")
    String name;

    @Override
    int run(Session session) throws InterruptedException {
      if (!has(session.status(), name)) {
        throw new CommandFailure(
            "The cluster has no node '%s'. 'chainmail cluster status' lists them.".formatted(name));
      }
      session.send(ClusterCommand.newBuilder().setDrainNode(name));
      int exit = showWhen(session, limit, status -> !has(status, name));
      if (exit == Exit.DONE && session.target() instanceof Target.Folder(var cluster)) {
        cluster.server(name).stop();
      }
      return exit;
    }
  }

  @Command(
      name = "abandon",
      description = {
        "Let shards that wait for a dead node go on without it, when 'cluster status' says so.",
        "It counts as one lost disk. A shard that has lost another is closed for good."
      })
  static final class Abandon extends Change {
    @Parameters(paramLabel = "NODE", description = "Its name.")
    String name;

    @Override
    int run(Session session) throws InterruptedException {
      session.send(ClusterCommand.newBuilder().setAbandonNode(name));
      int exit = showWhen(session, limit, status -> status.getReady() || awaitsAnother(status));
      tell(
          "Next, replace it: add a node if none is spare, and 'chainmail cluster drain %s'."
              .formatted(name));
      return exit;
    }

    /** A shard of five may be waiting for two nodes, and then goes on only without both. */
    private boolean awaitsAnother(ClusterStatus status) {
      return status.getAwaitedList().stream().anyMatch(node -> !node.equals(name));
    }
  }

  @Command(name = "grow", description = "Add shards. New conversations spread over all of them.")
  static final class Grow extends Change {
    @Option(names = "--shards", required = true, paramLabel = "N", description = "The new total.")
    int shards;

    @Override
    int run(Session session) throws InterruptedException {
      if (shards < 1) {
        throw misuse("--shards is a number from 1 up");
      }
      session.send(ClusterCommand.newBuilder().setGrowToShards(shards));
      return showWhen(
          session, limit, status -> status.getReady() && status.getShardsCount() >= shards);
    }
  }

  @Command(
      name = "backup",
      description = "Have a node copy its data once, where no continuous backup is set.")
  static final class Backup extends OperatorAction {
    private static final Duration COPY_LIMIT = Duration.ofHours(6);

    @Parameters(index = "0", paramLabel = "NODE", description = "Its name.")
    String name;

    @Parameters(index = "1", paramLabel = "FOLDER", description = "A new folder on its host.")
    Path folder;

    @Override
    int run(Session session) {
      HostAndPort node =
          switch (session.target()) {
            case Target.Folder(var cluster) -> cluster.server(name).address();
            case Target.Listed(var config) -> ClusterAdmin.addressOf(config.node(name).spec());
          };
      String path = folder.toAbsolutePath().toString();
      ClusterCommand backup = ClusterCommand.newBuilder().setBackupTo(path).build();
      ClusterStatus status = session.admin().send(List.of(node), backup, COPY_LIMIT);
      List<Integer> shards =
          status.getShardsList().stream()
              .filter(shard -> ClusterHealth.replicaNodes(shard).contains(name))
              .map(ShardStatus::getId)
              .toList();
      if (shards.isEmpty()) {
        throw new CommandFailure(
            "%s stores no shard, so %s holds no message. Back up the nodes that 'cluster status' lists as replicas."
                .formatted(name, path));
      }
      print(
          "%s wrote its backup to %s. Of the %d shards, it holds %s."
              .formatted(name, path, status.getShardsCount(), shards),
          new JsonObject().put("node", name).put("backup", path).put("shards", shards));
      return Exit.DONE;
    }
  }

  static boolean has(ClusterStatus status, String node) {
    return status.getNodesList().stream()
        .anyMatch(member -> member.getSpec().getName().equals(node));
  }
}
