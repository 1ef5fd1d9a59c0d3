package org.chainmail.cli;

import com.google.common.net.HostAndPort;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.install.ClusterFile;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ClusterStatus;
import org.chainmail.frames.Addresses;
import org.chainmail.wire.directory.LevelSupport;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command to the relay nodes: those in a cluster's folder, or those that a file lists. */
abstract class OperatorAction extends Action {
  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(30);
  private static final Duration STATUS_LIMIT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  @Mixin DirOption dir;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:CHAINMAIL_CLUSTER}",
      description = "In place of --dir: a cluster.toml. Default: $CHAINMAIL_CLUSTER.")
  @Nullable Path file;

  /** The cluster that a command is aimed at. */
  sealed interface Target {
    record Folder(LocalCluster cluster) implements Target {}

    record Listed(ClusterFile config) implements Target {}
  }

  /** A way to reach the target's nodes. */
  record Session(Target target, ClusterAdmin admin) {
    ClusterStatus send(ClusterCommand.Builder command) {
      return admin.send(nodes(), command.build(), ANSWER_LIMIT);
    }

    ClusterStatus status() {
      return admin.status(nodes(), STATUS_LIMIT);
    }

    List<HostAndPort> authority(ClusterStatus status) {
      return target instanceof Target.Folder(var cluster)
          ? cluster.authorityAddresses()
          : status.getAuthorityList().stream().map(Addresses::parse).toList();
    }

    Optional<LevelSupport> levels(ClusterStatus status) {
      return admin.levels(authority(status), STATUS_LIMIT);
    }

    ClusterReport report(ClusterStatus status) {
      return new ClusterReport(
          status,
          target instanceof Target.Folder(var cluster) ? cluster.servers() : List.of(),
          levels(status));
    }

    private List<HostAndPort> nodes() {
      return switch (target) {
        case Target.Folder(var cluster) -> cluster.reachableNodes();
        case Target.Listed(var config) -> config.addresses(Server.Kind.NODE);
      };
    }
  }

  abstract int run(Session session) throws Exception;

  @Override
  public final Integer call() throws Exception {
    Target target =
        file == null || spec.commandLine().getParseResult().hasMatchedOption("--dir")
            ? new Target.Folder(dir.open())
            : new Target.Listed(ClusterFile.load(file));
    Identity operator =
        switch (target) {
          case Target.Folder(var cluster) -> cluster.operator();
          case Target.Listed(var config) -> Identity.load(config.identity());
        };
    try (ClusterAdmin admin = new ClusterAdmin(operator)) {
      try {
        return run(new Session(target, admin));
      } catch (ClusterException e) {
        if (admin.wasLastOrderAccepted()) {
          throw new CommandFailure(
              Exit.PENDING,
              "The order was accepted, and the cluster carries on with it by itself. "
                  + e.getMessage());
        }
        throw e;
      }
    }
  }

  final void show(Session session, ClusterStatus status) {
    ClusterReport report = session.report(status);
    print(report, report.json());
  }

  /** Waits for the cluster to reach a state, and shows where it got to. */
  final int showWhen(Session session, Duration limit, Predicate<ClusterStatus> done)
      throws InterruptedException {
    ClusterStatus status = statusWhen(session, limit, done);
    show(session, status);
    if (done.test(status)) {
      return Exit.DONE;
    }
    tell("Not there yet. The cluster carries on by itself: watch 'chainmail cluster status'.");
    return Exit.PENDING;
  }

  /** The first that passes the test, or the last within the limit. */
  static ClusterStatus statusWhen(Session session, Duration limit, Predicate<ClusterStatus> done)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      boolean isLast = System.nanoTime() - startNanos >= limit.toNanos();
      try {
        ClusterStatus status = session.status();
        if (isLast || done.test(status)) {
          return status;
        }
      } catch (ClusterException e) {
        // The cluster carries on with its orders once its nodes are back.
        if (isLast) {
          throw e;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
