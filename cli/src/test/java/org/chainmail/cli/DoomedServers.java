package org.chainmail.cli;

import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.directory.AuthorityClient;

/** A cluster that loses servers, and an operator who follows docs/operations.md. */
final class DoomedServers {
  private static final Path DIRECTORY = Path.of("directory", "directory");

  private final Ward ward;
  private final Path folder;
  private final RandomGenerator dice;
  private final LocalCluster cluster;
  private final Map<Server, Path> backups = new HashMap<>();
  private final List<Server> lost = new ArrayList<>();
  private final List<Server> down = new ArrayList<>();
  private int folders;
  private boolean hasBeenRestored;

  DoomedServers(Ward ward, LocalCluster cluster, Path folder, RandomGenerator dice) {
    this.ward = ward;
    this.folder = folder;
    this.dice = dice;
    this.cluster = cluster;
  }

  void backUpAuthority() throws IOException {
    backups.put(cluster.authorityServer(), Files.copy(authoritysDirectory(), newPath()));
  }

  /** So each node's newest backup has its own age, and may be from before the last restore. */
  void backUpSome() {
    List<Typed> commands = new ArrayList<>();
    for (Server node : cluster.nodes()) {
      if (dice.nextInt(3) == 0) {
        Path backup = newPath();
        commands.add(operator("cluster", "backup", node.name(), backup.toString()));
        backups.put(node, backup);
      }
    }
    commands.forEach(Typed::succeeds);
  }

  /** Two or three nodes lose their disks. Any other server may too, or only lose its power. */
  void loseSome() throws IOException {
    lost.addAll(shuffled(cluster.nodes()).subList(0, dice.nextInt(2, 4)));
    boolean witnessIsLost = dice.nextInt(3) == 0;
    if (witnessIsLost) {
      lost.addAll(cluster.witnesses());
    }
    // With every copy of the directory gone, a node's newer key would have to be certified again.
    if (dice.nextInt(3) == 0 && !(witnessIsLost && hasBeenRestored)) {
      lost.add(cluster.authorityServer());
    }
    cluster.servers().stream()
        .filter(server -> lost.contains(server) || dice.nextInt(3) == 0)
        .forEach(down::add);
    System.out.printf("Down: %s. Lost: %s. Backups: %s%n", down, lost, backups);
    down.forEach(Server::kill);
    for (Server server : lost) {
      if (server.kind() != Server.Kind.AUTHORITY) {
        delete(server.dataDir());
        if (backups.containsKey(server)) {
          copy(backups.get(server), server.dataDir());
        }
      }
    }
    if (lost.contains(cluster.authorityServer())) {
      restoreAuthority();
    }
  }

  private void restoreAuthority() throws IOException {
    Path largest =
        Stream.concat(
                Stream.of(backups.get(cluster.authorityServer())),
                cluster.servers().stream().map(server -> server.dataDir().resolve(DIRECTORY)))
            .filter(Files::exists)
            .max(Comparator.comparingLong(file -> file.toFile().length()))
            .orElseThrow();
    Files.copy(largest, authoritysDirectory(), StandardCopyOption.REPLACE_EXISTING);
  }

  void restoreAndResume() throws IOException {
    for (Server server : shuffled(down)) {
      if (server.kind() == Server.Kind.NODE && lost.contains(server) && dice.nextBoolean()) {
        replaceKeyIfPossible(server);
      }
      operator("cluster", "start", server.name()); // It waits for servers that come later.
      await().atMost(Typed.PATIENCE).until(server::isUp);
      server.awaitListening(Typed.PATIENCE);
    }
    cluster.awaitSettled();
    System.out.print(operator("cluster", "resume", "--wait=120").succeeds().err());
    cluster.awaitSettled();
    lost.clear();
    down.clear();
    hasBeenRestored = true;
  }

  /** The authority confirms a change only once a server has copied it. */
  private void replaceKeyIfPossible(Server node) throws IOException {
    if (!cluster.authorityServer().isUp() || !cluster.witnesses().getFirst().isUp()) {
      return;
    }
    for (Server needed : List.of(cluster.authorityServer(), cluster.witnesses().getFirst())) {
      await().atMost(Typed.PATIENCE).until(() -> needed.whyNotReady().isEmpty());
    }
    List<Hash> old;
    try (AuthorityClient authority = cluster.connectToAuthority()) {
      old = authority.certificateIds(new UserId(node.name()));
    }
    Path key = newPath();
    repeat("authority", "certify", "relay", node.name(), "--out", key.toString());
    old.forEach(id -> repeat("authority", "revoke", node.name(), "--certificate", id.toString()));
    delete(node.identityDir());
    Files.move(key, node.identityDir());
  }

  /** For just after the authority's restart, when no server follows it yet. */
  private void repeat(String... words) {
    await().atMost(Typed.PATIENCE).untilAsserted(() -> operator(words).succeeds());
  }

  private Typed operator(String... words) {
    System.out.println("chainmail " + String.join(" ", words));
    return ward.onCluster(words);
  }

  private Path authoritysDirectory() {
    return cluster.authorityFolder().resolve(DIRECTORY.getFileName());
  }

  private Path newPath() {
    return folder.resolve("kept-" + folders++);
  }

  private List<Server> shuffled(List<Server> servers) {
    List<Server> order = new ArrayList<>(servers);
    Collections.shuffle(order, dice);
    return order;
  }

  private static void delete(Path tree) throws IOException {
    MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
