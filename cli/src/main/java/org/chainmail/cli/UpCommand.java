package org.chainmail.cli;

import com.google.common.base.Joiner;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.frames.Addresses;
import org.chainmail.protocol.Level;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Start or resume a whole cluster on this machine, with three demo users.")
final class UpCommand extends Action {
  private static final int FREE_PORTS = 0;
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);

  @Mixin DirOption dir;
  @Mixin PlanOptions shape;

  @Option(names = "--detach", description = "Return once it is ready, and leave it running.")
  boolean detach;

  @Option(names = "--no-demo", description = "Enrol no demo users, and serve no chat pages.")
  boolean noDemo;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "In a folder from 'cluster create', start only this host's servers.")
  @Nullable String host;

  @Override
  public Integer call() throws IOException {
    if (host == null && !LocalCluster.existsIn(dir.path)) {
      LocalCluster.create(dir.path, shape.plan(FREE_PORTS, List.of()));
    }
    LocalCluster cluster = dir.open();
    if (shape.contradicts(cluster)) {
      tell(
          "%s already holds a cluster, with %d nodes and ports from %d. Resuming it as it is."
              .formatted(dir.path, cluster.nodes().size(), cluster.authorityServer().port()));
    }
    List<Server> own = ownServers(cluster);
    if (!detach) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> DownCommand.stop(cluster)));
    }
    start(cluster, own);
    if (!detach) {
      tell("Ctrl-C stops the cluster. Its data stays.");
      while (own.stream().anyMatch(Server::isUp)) {
        Uninterruptibles.sleepUninterruptibly(WATCH_INTERVAL);
      }
    }
    return Exit.DONE;
  }

  private List<Server> ownServers(LocalCluster cluster) {
    String wanted = Addresses.parseHost(Objects.requireNonNullElse(host, ClusterPlan.LOOPBACK));
    List<Server> own = cluster.servers().stream().filter(s -> s.host().equals(wanted)).toList();
    if (own.isEmpty()) {
      throw misuse(
          "say which of the cluster's hosts this is, with --host: "
              + cluster.servers().stream().map(Server::host).distinct().toList());
    }
    return own;
  }

  private void start(LocalCluster cluster, List<Server> own) throws IOException {
    List<Server> down = own.stream().filter(server -> !server.isUp()).toList();
    if (!down.isEmpty()) {
      tell("Starting " + Joiner.on(", ").join(down) + "...");
    }
    if (cluster.risesWith(own)) {
      tell(
          "The cluster rises to feature %s. Devices from before 0.6.0 must be updated."
              .formatted(Level.FLOOR));
    }
    try {
      cluster.start(own);
      if (host == null) {
        cluster.init();
        ClusterStatus status = cluster.awaitReady();
        own.stream()
            .filter(server -> isMember(server, status))
            .forEach(server -> requireServing(cluster, server));
        new ClusterHealth(status).filesProblems().forEach(it -> tell(it));
        new BackupHealth(status).failures().forEach(it -> tell(it));
      }
    } catch (ClusterException e) {
      down.forEach(Server::kill);
      throw e;
    }
    JsonObject ready = new JsonObject().put("dir", cluster.dir()).put("servers", own);
    if (host != null) {
      print(
          "Started. Once every host has, run 'chainmail cluster init' on any one of them.", ready);
    } else {
      welcome(cluster, ready);
    }
  }

  /** A node that was drained stays in the folder. */
  private static boolean isMember(Server server, ClusterStatus status) {
    return server.kind() != Server.Kind.NODE || ClusterCommands.has(status, server.name());
  }

  private static void requireServing(LocalCluster cluster, Server server) {
    Optional<String> problem = cluster.awaitServing(server);
    if (problem.isPresent()) {
      throw new ClusterException(
          "%s serves nobody: %s. See %s.".formatted(server, problem.get(), server.log()));
    }
  }

  private static JsonObject asJson(Map<String, String> links) {
    JsonObject json = new JsonObject();
    links.forEach(json::put);
    return json;
  }

  private void welcome(LocalCluster cluster, JsonObject ready) throws IOException {
    String run = Folders.launcher();
    StringBuilder text = new StringBuilder("Chainmail is up in " + cluster.dir() + ".\n");
    if (!noDemo) {
      DemoUsers demo = new DemoUsers(cluster);
      List<String> users = demo.onStaff();
      text.append("\nChat in a browser, as any of the demo users:\n");
      Map<String, String> served = new LinkedHashMap<>(demo.start(users));
      ready.put("app_links", asJson(served));
      served.putAll(demo.browserLinks(users));
      List<String> locked = users.stream().filter(demo::isLocked).toList();
      for (String user : users) {
        String unserved =
            "%s no link. For one, run: %s app --home %s"
                .formatted(
                    locked.contains(user) ? "has a passphrase, and so" : "has",
                    run,
                    Folders.quoted(demo.home(user)));
        text.append("  %-5s %s\n".formatted(user, served.getOrDefault(user, unserved)));
      }
      ready.put("links", asJson(served)).put("locked", locked);
      text.append(
          """

          Or from a terminal:
            %1$s new "Ward 7" --with ben,cleo --home %2$s
            %1$s send "Ward 7" "stop dose" --home %2$s
            %1$s read "Ward 7" --home %3$s
          """
              .formatted(run, Folders.quoted(demo.home("ada")), Folders.quoted(demo.home("ben"))));
    }
    text.append(
        """

        Add a user, see the nodes, or stop:
          %1$s enroll NAME --home FOLDER%2$s
          %1$s cluster status%2$s
          %1$s down%2$s\
        """
            .formatted(run, Folders.dirOption(dir.path)));
    print(text, ready);
  }
}
