package org.chainmail.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.chainmail.lab.client.Hospital.eventually;
import static org.chainmail.lab.client.Hospital.found;
import static org.chainmail.lab.client.Hospital.get;
import static org.chainmail.lab.client.Hospital.messages;
import static org.chainmail.lab.client.Hospital.saved;
import static org.chainmail.lab.client.Hospital.summary;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.chainmail.client.Conversation;
import org.chainmail.client.Device;
import org.chainmail.client.Send;
import org.chainmail.client.SendOptions;
import org.chainmail.client.content.Attachment;
import org.chainmail.client.content.Content;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ClusterCommand;
import org.chainmail.consensus.admin.ReplicaStatus;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.lab.chaos.faults.Disks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Damages each kind of file of a node and of the witness in turn, on real processes, and then reads
 * everything back from two replicas. {@code -Ddamage.seed=N} deals the harms out differently.
 */
class DamagedFilesTest {
  private static final long SEED = Long.getLong("damage.seed", 1);
  private static final List<String> NODE_FILES =
      List.of(
          "map|runs",
          "directory/.*",
          "(meta|shard-0)/state",
          "shard-0/log/.*log",
          "meta/log/.*log",
          "shard-0/machine/db/(OPTIONS.*|IDENTITY)",
          "shard-0/snapshots/[0-9]+/(manifest|files/MANIFEST.*)",
          "shard-0/machine/db/entries-.*",
          "shard-0/machine/db/table-.*",
          "shard-0/machine/db/.*sst",
          "shard-0/machine/db/chunks-.*",
          "shard-0/machine/db/wraps-.*",
          "shard-0/machine/db/(MANIFEST.*|CURRENT)",
          "shard-0/machine/db/.*log");
  private static final List<String> WITNESS_FILES =
      List.of(
          "heads/table-.*",
          "heads/.*(sst|log)",
          "heads/(MANIFEST.*|CURRENT)",
          "directory/.*",
          "heads/(OPTIONS.*|IDENTITY)",
          "positions/.*");

  private enum Harm {
    FLIPPED_BIT,
    CUT_TAIL,
    ZEROED_PAGE,
    MISSING
  }

  /** What else copies the shard while the damage may still be unnoticed. */
  private enum Copying {
    NOTHING,
    REFILL,
    DRAIN
  }

  @TempDir Path folder;
  private final Random random = new Random(SEED);
  private final List<String> said = new ArrayList<>();
  private final Map<Attachment, byte[]> scans = new LinkedHashMap<>();
  private LocalCluster cluster;
  private Conversation ward;

  @Test
  @Timeout(1200)
  void damageToAnyOneFileLosesNothing() throws IOException {
    ClusterPlan plan =
        ClusterPlan.ofNodes(4).withShards(1).withNodeSettings("snapshot_every_bytes = 200000");
    try (LocalCluster created = LocalCluster.create(folder.resolve("cluster"), plan)) {
      cluster = created;
      cluster.start();
      try (Device ann = newDevice("phone")) {
        ward = found(ann);
        eventually(() -> write() && !filesOf(replica(true), ".*snapshots/.*/chunks-.*").isEmpty());
        List<String> kinds = shuffled(NODE_FILES);
        List<Harm> harms = shuffled(List.of(Harm.values()));
        List<Copying> copying = shuffled(List.of(Copying.values()));
        for (int round = 0; round < kinds.size(); round++) {
          if (round < WITNESS_FILES.size()) {
            damageWitness(WITNESS_FILES.get(round), harms.get(round % 4));
          }
          damageNode(kinds.get(round), harms.get(round % 4), copying.get(round % 3));
        }
        failWrites(replica(true));
        failSyncs(replica(true));
        failSyncs(replica(false));
        failSyncs(cluster.witnesses().getFirst());
        Server leader = replica(true);
        readBack("tablet");
        leader.stop();
        readBack("laptop");
        assertThat(summary(ann, ward).status().alarms()).isEmpty();
      }
    }
  }

  private void damageNode(String kind, Harm harm, Copying copying) throws IOException {
    Server victim = replica(random.nextBoolean());
    eventually(() -> write() && !filesOf(victim, kind).isEmpty());
    victim.kill();
    inflict(harm, victim, kind);
    cluster.start(List.of(victim));
    write();
    ShardStatus shard = cluster.awaitSettled().getShards(0);
    List<Server> others =
        shard.getReplicasList().stream()
            .map(replica -> cluster.server(replica.getNode()))
            .filter(node -> !node.equals(victim))
            .toList();
    Server other = others.get(random.nextInt(others.size()));
    switch (copying) {
      case NOTHING -> {}
      case REFILL -> {
        other.kill();
        other.wipe();
        cluster.start(List.of(other));
      }
      case DRAIN -> {
        order(ClusterCommand.newBuilder().setDrainNode(other.name()).build(), 3);
        order(ClusterCommand.newBuilder().setAddNode(LocalCluster.specOf(other)).build(), 4);
      }
    }
    assertThat(cluster.awaitSettled().getShards(0).getMayHaveLostData()).isFalse();
  }

  private void damageWitness(String kind, Harm harm) throws IOException {
    Server witness = cluster.witnesses().getFirst();
    eventually(() -> write() && !filesOf(witness, kind).isEmpty());
    witness.kill();
    inflict(harm, witness, kind);
    // Damage that it meets only as it runs ends it once, and its service manager restarts it.
    eventually(
        () -> {
          witness.start();
          return witness.whyNotReady().isEmpty();
        });
  }

  private void failWrites(Server node) {
    if (Disks.fill(node.pid().orElseThrow())) {
      eventually(() -> write() && !node.isUp());
      cluster.start(List.of(node));
    }
  }

  /** Left out on a system that has no {@code strace}, or does not let it attach. */
  private void failSyncs(Server server) {
    Process tracer;
    try {
      tracer =
          new ProcessBuilder(
                  "strace",
                  "--follow-forks",
                  "--trace=fsync,fdatasync",
                  "--inject=fsync,fdatasync:error=EIO",
                  "--attach=" + server.pid().orElseThrow())
              .redirectError(ProcessBuilder.Redirect.DISCARD)
              .start();
    } catch (IOException notInstalled) {
      System.out.printf("No sync of %s was made to fail: %s%n", server, notInstalled);
      return;
    }
    // No receipt comes while the witness is down.
    boolean isWitness = server.kind() == Server.Kind.WITNESS;
    List<Send> sends = new ArrayList<>();
    try {
      eventually(
          () ->
              (isWitness ? sendOnceSaved(sends) : write())
                  && (!server.isUp() || !tracer.isAlive()));
    } finally {
      tracer.destroy();
    }
    System.out.printf("Syncs of %s failed: %s%n", server, !server.isUp());
    server.kill();
    cluster.start(List.of(server));
    sends.forEach(Hospital::saved);
  }

  private boolean sendOnceSaved(List<Send> earlier) {
    if (earlier.isEmpty() || earlier.getLast().settled().isDone()) {
      said.add("dose " + said.size());
      earlier.add(Content.of(said.getLast()).sendTo(ward, SendOptions.DEFAULT));
    }
    return true;
  }

  /** Repeats it, as an operator would while the meta group changes its leader. */
  private void order(ClusterCommand command, int nodesAfterwards) {
    await()
        .atMost(Hospital.PATIENCE)
        .ignoreException(ClusterException.class)
        .until(() -> cluster.command(command).getCreated());
    eventually(() -> cluster.status().getNodesCount() == nodesAfterwards);
  }

  private void readBack(String home) throws IOException {
    try (Device reader = newDevice(home)) {
      await()
          .atMost(Hospital.PATIENCE)
          .untilAsserted(() -> assertThat(captions(reader)).isEqualTo(said));
      Conversation own = reader.conversation(ward.id());
      scans.forEach((scan, bytes) -> assertThat(get(scan.download(own))).isEqualTo(bytes));
    }
  }

  private List<String> captions(Device reader) {
    return messages(reader, ward).stream()
        .map(it -> Content.in(it).map(Content::text).orElse(it.legibility().name()))
        .toList();
  }

  private boolean write() {
    byte[] bytes = new byte[60_000];
    new Random(said.size()).nextBytes(bytes);
    Attachment scan = get(Attachment.upload(ward, "scan", "application/dicom", bytes));
    said.add("dose " + said.size());
    saved(Content.of(said.getLast()).with(scan).sendTo(ward, SendOptions.DEFAULT));
    scans.put(scan, bytes);
    return true;
  }

  private Server replica(boolean leading) {
    ShardStatus shard = cluster.awaitSettled().getShards(0);
    return cluster.server(
        shard.getReplicasList().stream()
            .map(ReplicaStatus::getNode)
            .filter(node -> node.equals(shard.getLeader()) == leading)
            .findFirst()
            .orElseThrow());
  }

  private void inflict(Harm harm, Server server, String kind) throws IOException {
    List<Path> files = filesOf(server, kind);
    double place = random.nextDouble();
    if (files.isEmpty()) {
      return; // The server replaced it just as it was killed.
    }
    Path path = files.get((int) (place * files.size()));
    long at = (long) (place * files.size() % 1 * Files.size(path));
    System.out.printf("Seed %d: %s at byte %d of %s%n", SEED, harm, at, folder.relativize(path));
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(at);
      switch (harm) {
        case FLIPPED_BIT -> {
          int flipped = file.read() ^ 1;
          file.seek(at);
          file.write(flipped);
        }
        case CUT_TAIL -> file.setLength(at);
        case ZEROED_PAGE -> file.write(new byte[(int) Math.min(4096, file.length() - at)]);
        case MISSING -> Files.delete(path);
      }
    }
  }

  private static List<Path> filesOf(Server server, String kind) throws IOException {
    try (Stream<Path> paths = Files.walk(server.dataDir())) {
      return paths
          .filter(path -> server.dataDir().relativize(path).toString().matches(kind))
          .filter(path -> path.toFile().isFile() && path.toFile().length() > 0)
          .sorted()
          .toList();
    } catch (UncheckedIOException _) {
      return List.of(); // A running server deleted a file during the walk.
    }
  }

  private Device newDevice(String home) throws IOException {
    cluster.enroll("ann", folder.resolve(home));
    return Device.open(folder.resolve(home));
  }

  private <T> List<T> shuffled(List<T> items) {
    List<T> copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }
}
