package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.chainmail.cluster.Server;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.consensus.NodeRestore;
import org.chainmail.consensus.backup.BadObject;
import org.chainmail.consensus.backup.ShardRestore;
import org.chainmail.consensus.backup.StoredBackup;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.relay.NodeConfig;
import org.chainmail.wire.directory.DirectoryLog;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = {
      "Rebuild this host's stopped servers from the continuous backup.",
      "Whatever a server still has is left alone, so it is safe to run again.",
      "Fails if that is not the history asked for, as after an earlier try.",
      "Exits with 4 if a shard has a gap, a second history, or nothing."
    })
final class RestoreCommand extends BackupAction {
  @Option(
      names = "--authority",
      paramLabel = "FOLDER",
      description = "In place of --dir: the authority's data folder. Needs --from.")
  @Nullable Path authority;

  private final Set<ShardRestore> judged = ConcurrentHashMap.newKeySet();
  private volatile boolean foundAnotherHistory;

  @Override
  void prepare() throws IOException {
    if (nodeFile != null) {
      NodeRestore.reserve(NodeConfig.load(nodeFile).data());
    } else if (authority == null) {
      List<Server> stopped =
          dir.open().servers().stream()
              .filter(it -> it.isLocal() && it.kind() != Server.Kind.WITNESS && !it.isUp())
              .toList();
      if (stopped.isEmpty()) {
        throw new CommandFailure(
            "Nothing was restored, because every node and authority here is running. Stop those that are to be restored, and move their data away.");
      }
      for (Server server : stopped) {
        if (server.kind() != Server.Kind.AUTHORITY) {
          NodeRestore.reserve(NodeConfig.load(server.config()).data());
        }
      }
    }
  }

  @Override
  int run(StoredBackup backup) throws IOException {
    Optional<byte[]> directory = directoryOf(backup);
    if (before != null) {
      backup.requireReachBack();
    }
    if (authority != null) {
      restoreAuthority(authority, directory);
    }
    if (nodeFile != null) {
      restoreNode(backup, nodeFile, directory);
    }
    if (authority == null && nodeFile == null) {
      restoreFolder(backup, directory);
    }
    if (foundAnotherHistory) {
      throw new CommandFailure(
          "Not every shard is as you asked: see above. All that was missing has been restored.");
    }
    if (exitFor(judged) != Exit.DONE) {
      tell(
          "The backup is not one whole history, so saved messages may be missing. 'chainmail cluster verify-backup' says where.");
    }
    if (authority != null || nodeFile != null) {
      tell("Once every server is restored and started, run 'chainmail cluster resume'.");
    } else {
      tell(
          "Next: %1$s up --detach%2$s && %1$s cluster resume%2$s"
              .formatted(Folders.launcher(), Folders.dirOption(dir.path)));
    }
    return directory.isEmpty() ? Exit.PENDING : exitFor(judged);
  }

  private Optional<byte[]> directoryOf(StoredBackup backup) throws IOException {
    try {
      return Optional.of(backup.directory());
    } catch (BadObject e) {
      tell(
          "Nodes must get the directory from the authority, since the backup's cannot be read: "
              + e.getMessage());
      return Optional.empty();
    }
  }

  private void restoreFolder(StoredBackup backup, Optional<byte[]> directory) throws IOException {
    List<Future<?>> nodes = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Server server : dir.open().servers()) {
        if (!server.isLocal() || server.kind() == Server.Kind.WITNESS) {
          continue;
        }
        if (server.isUp()) {
          tell("%s is running, and is left alone.".formatted(server));
        } else if (server.kind() == Server.Kind.AUTHORITY) {
          restoreAuthority(server.dataDir(), directory);
        } else {
          nodes.add(
              threads.submit(
                  () -> {
                    restoreNode(backup, server.config(), directory);
                    return server;
                  }));
        }
      }
    }
    for (Future<?> node : nodes) {
      if (node.state() == Future.State.FAILED) {
        throw new CompletionException(node.exceptionNow());
      }
    }
  }

  private void restoreAuthority(Path folder, Optional<byte[]> directory) throws IOException {
    Path file = folder.resolve(DirectoryLog.FILE_NAME);
    if (!Files.exists(file)) {
      PrivateFiles.createFolder(folder);
      PrivateFiles.write(
          file,
          directory.orElseThrow(
              () ->
                  new CommandFailure(
                      "The authority cannot be restored. Copy the largest 'directory/directory' that any node or witness still has to %s, and run this again."
                          .formatted(file))));
      print("Restored the authority's directory.", new JsonObject().put("directory", file));
    } else if (Files.size(file) < directory.map(it -> it.length).orElse(0)) {
      throw new CommandFailure(
          "%s is older than the backup's. Move it away, and run this again.".formatted(file));
    }
  }

  private void leaveAlone(ShardRestore wanted, String node, Path data) throws IOException {
    if (wanted.agreesWithReplicaIn(data)) {
      tell(
          "%s still has shard %d, which is left alone. If it began from an empty disk, move %s away and run this again."
              .formatted(node, wanted.shard(), data));
    } else {
      foundAnotherHistory = true;
      tell(
          "%s already has shard %d, which is NOT SEEN TO HOLD the history that you asked for. If an earlier restore wrote it, or it began from an empty disk, move %s away and run this again. If it outlived the loss, keep it: it may be newer than the backup."
              .formatted(node, wanted.shard(), data));
    }
  }

  private void restoreNode(StoredBackup backup, Path settings, Optional<byte[]> directory)
      throws IOException {
    NodeConfig config = NodeConfig.load(settings);
    Identity identity = Identity.load(config.identity());
    String name = identity.name();
    boolean isOurs =
        directory.isPresent()
            ? DirectoryLog.isOf(identity.anchor(), directory.get())
            : backup.isOf(identity.anchor().id().toString());
    if (!isOurs) {
      throw new CommandFailure("That backup is of another hospital than %s's.".formatted(name));
    }
    if (Groups.node(backup.map(), name).isEmpty()) {
      NodeRestore.release(config.data());
      tell("The backup knows no node %1$s. Start it, and 'cluster add %1$s'.".formatted(name));
      return;
    }
    try (NodeRestore restore = new NodeRestore(backup, name, config.data())) {
      for (int shard : restore.shardsPresent()) {
        judged.add(backup.shard(shard));
        leaveAlone(backup.shard(shard), name, config.data());
      }
      List<ShardRestore> shards = restore.shardsLacking();
      judged.addAll(shards);
      // So that an authority which is started on an older directory is stopped.
      if (directory.isPresent()) {
        PrivateFiles.createFolder(config.directoryFolder());
        PrivateFiles.writeUnlessPresent(config.directoryFile(), directory.get());
      }
      restore.write(shards, progress(name, shards));
      shards.forEach(it -> describe(it, name + " has", new JsonObject().put("node", name)));
    }
  }
}
