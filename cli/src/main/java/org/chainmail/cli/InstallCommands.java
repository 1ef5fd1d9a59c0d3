package org.chainmail.cli;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.chainmail.authority.Authority;
import org.chainmail.cluster.ClusterAdmin;
import org.chainmail.cluster.install.Admitting;
import org.chainmail.cluster.install.ClusterFile;
import org.chainmail.cluster.install.GeneratedFiles;
import org.chainmail.cluster.install.Host;
import org.chainmail.cluster.install.JoinToken;
import org.chainmail.cluster.install.Risks;
import org.chainmail.cluster.install.Rollout;
import org.chainmail.cluster.install.Tokens;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Role;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.KeyCover;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The operator's commands that make a cluster from its file. */
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class InstallCommands {
  private InstallCommands() {}

  abstract static class FromFile extends Action {
    @Option(
        names = "--config",
        paramLabel = "FILE",
        defaultValue = "${env:CHAINMAIL_CLUSTER:-cluster.toml}",
        description = "The cluster's file. Default: $CHAINMAIL_CLUSTER, or cluster.toml.")
    Path file;

    final void generate(ClusterFile cluster) throws IOException {
      List<Path> changed = GeneratedFiles.write(cluster);
      if (!changed.isEmpty()) {
        tell(
            (cluster.image().isPresent()
                    ? "These have changed. Run 'helm upgrade', as docs/kubernetes.md says:\n  "
                    : "These have changed. Copy each to its host, and restart what reads it, one at a time:\n  ")
                + changed.stream().map(Path::toString).collect(joining("\n  ")));
      }
    }

    final List<String> nameRisks(ClusterFile cluster) {
      List<String> risks = Risks.of(cluster);
      risks.forEach(risk -> tell("Unsafe: " + risk));
      return risks;
    }
  }

  @Command(
      name = "generate",
      description =
          "Check the cluster's file, and write the settings of each host, nginx and Prometheus.")
  static final class Generate extends FromFile {
    @Override
    public Integer call() throws IOException {
      ClusterFile cluster = ClusterFile.load(file);
      generate(cluster);
      List<String> risks = nameRisks(cluster);
      Path folder = file.resolveSibling(GeneratedFiles.FOLDER);
      print(
          "The settings of %d servers are in %s.".formatted(cluster.hosts().size(), folder),
          new JsonObject().put("folder", folder).put("risks", risks));
      return Exit.DONE;
    }
  }

  @Command(
      name = "apply",
      description = {
        "Install or grow the cluster that a file describes. It is safe to repeat.",
        "It prints a token for each new host, and lets it in when 'chainmail join' runs there."
      })
  static final class Apply extends FromFile implements Rollout.Listener {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Option(
        names = "--new",
        description = "First make the keys of a new cluster, and its operator.")
    boolean isNew;

    @Option(
        names = "--accept-risks",
        description = "With --new: go on though the layout is unsafe.")
    boolean acceptsRisks;

    @Option(
        names = "--safe",
        paramLabel = "FOLDER",
        description =
            "Where the authority's key is, or goes with the root key. Default: safe, beside the file.")
    @Nullable Path safe;

    @Option(
        names = "--rejoin",
        paramLabel = "NAME",
        split = ",",
        description = "Give this server a new token, for a new host or new keys.")
    List<String> rejoining = List.of();

    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description =
            "How long to go on before exiting with 4. With 0 it dials nobody. Default: a day.")
    Duration limit = Tokens.LIFETIME;

    private boolean hasExplainedTokens;

    @Override
    public Integer call() throws IOException, InterruptedException {
      ClusterFile cluster = ClusterFile.load(file);
      List<Host> again = rejoining.stream().map(cluster::named).toList();
      generate(cluster);
      List<String> risks = nameRisks(cluster);
      Path keys = safe == null ? file.resolveSibling("safe") : safe;
      if (!Identity.existsIn(cluster.identity())) {
        requireFitToCreate(cluster, risks);
        create(cluster, keys);
      }
      Identity operator = Identity.load(cluster.identity());
      Tokens tokens = new Tokens(cluster.identity(), operator, InstantSource.system());
      Path key = keys.resolve(Authority.KEY_FILE);
      try (ClusterAdmin admin = new ClusterAdmin(operator)) {
        Rollout rollout = new Rollout(new Admitting(cluster, operator, tokens, key), admin, this);
        rollout.begin(again);
        if (!finishes(rollout)) {
          tell("Not done yet. Run 'chainmail cluster apply' to go on.");
          return Exit.PENDING;
        }
      }
      print("The cluster is running.", new JsonObject().put("running", true));
      if (Files.exists(key)) {
        tell(
            "Move the keys in %s to your safes, and leave no copy on any computer."
                .formatted(keys));
      }
      return Exit.DONE;
    }

    private boolean finishes(Rollout rollout) throws IOException, InterruptedException {
      long startNanos = System.nanoTime();
      List<String> told = List.of();
      while (System.nanoTime() - startNanos < limit.toNanos()) {
        List<String> awaited = rollout.step();
        if (awaited.isEmpty()) {
          return true;
        }
        if (!awaited.equals(told)) {
          told = awaited;
          tell("Waiting for " + String.join(", and for ", awaited) + ".");
        }
        Thread.sleep(POLL_INTERVAL);
      }
      return false;
    }

    private void requireFitToCreate(ClusterFile cluster, List<String> risks) {
      if (!isNew) {
        throw new CommandFailure(
            "There is no operator's identity in %s. For a new cluster, give --new."
                .formatted(cluster.identity()));
      }
      for (Host host : cluster.hosts()) {
        if (host.host().endsWith(".example.org")) {
          throw new CommandFailure(
              "%s still has the example's host for %s. Give your own."
                  .formatted(file, host.name()));
        }
      }
      if (!risks.isEmpty() && !acceptsRisks) {
        throw new CommandFailure(
            "No cluster was created. Change the file, or for a trial give --accept-risks.");
      }
    }

    /** The operator's identity comes last, so an attempt that was cut short is taken up again. */
    private void create(ClusterFile cluster, Path keys) throws IOException {
      Path founding = Admitting.foundingFolder(cluster);
      Path key = keys.resolve(Authority.KEY_FILE);
      if (!Files.exists(keys)) {
        PrivateFiles.createFolder(keys);
      }
      PrivateFiles.createFolder(cluster.identity());
      try (Authority authority =
          Files.exists(founding.resolve(DirectoryLog.FILE_NAME))
              ? Authority.open(founding, key, KeyCover.NONE)
              : Authority.create(founding, key, KeyCover.NONE)) {
        authority.nameRoot(RootCommand.keyIn(keys.resolve("root-key")));
        authority.newIdentity(Role.OPERATOR, "operator").save(cluster.identity());
        tell("The new authority's fingerprint is " + authority.anchor().fingerprint() + ".");
      }
    }

    @Override
    public void onToken(Host host, JoinToken token) {
      if (!hasExplainedTokens) {
        hasExplainedTokens = true;
        tell("Leave this running. On each of these hosts, as root, run: chainmail join TOKEN");
      }
      print(
          "%s  %s  %s".formatted(host.name(), host.host(), token.toText()),
          new JsonObject()
              .put("name", host.name())
              .put("host", host.host())
              .put("token", token.toText())
              .put("expires", token.expiry()));
    }

    @Override
    public void onNews(String sentence) {
      tell(sentence);
    }
  }
}
