package org.chainmail.lab.client;

import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import org.chainmail.authority.Authority;
import org.chainmail.cluster.ClusterPlan;
import org.chainmail.cluster.LocalCluster;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.faults.HungDisk;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Strikes whichever of three real hosts leads, in the middle of enrolments, revocations and syncs.
 * The work must go on without it. The seed draws the orders, and the order of the faults.
 */
class AuthorityHostsTest {
  private static final long SEED = Long.getLong("seed", 1);

  private enum Fault {
    KILL,
    PAUSE,
    HANG_THE_DISK,
    STOP,
    LOSE_THE_DISK
  }

  private final Random dice = new Random(SEED);
  @TempDir private Path root;
  private LocalCluster cluster;
  private Personnel personnel;
  private Optional<HungDisk> hung = Optional.empty();

  @AfterEach
  void stop() {
    hung.ifPresent(HungDisk::close);
    cluster.kill();
    cluster.close();
    if (personnel != null) {
      personnel.close();
    }
  }

  @Test
  void ordersGoOnWithoutTheLeaderAndNothingConfirmedIsLost() throws Exception {
    cluster =
        LocalCluster.create(root.resolve("cluster"), ClusterPlan.ofNodes(1).withAuthorities(3));
    cluster.start();
    personnel = new Personnel(cluster, new Random(dice.nextLong()));
    List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
    Collections.shuffle(faults, dice);

    for (Fault fault : faults) {
      personnel.beginWork();
      awaitMoreOrders();
      Server leader =
          await()
              .atMost(Duration.ofMinutes(4))
              .until(cluster::leadingAuthority, Optional::isPresent)
              .orElseThrow();
      strike(fault, leader);
      awaitMoreOrders();
      if (fault == Fault.PAUSE) {
        leader.resume();
      }
      hung.ifPresent(HungDisk::close);
      cluster.start(cluster.authorities());
      awaitMoreOrders();
      personnel.endWork();
      until(this::allAgree);
      personnel.checkWhoIsServed();
    }
    personnel.checkInvitations();
  }

  private void strike(Fault fault, Server host) throws IOException {
    switch (fault) {
      case KILL -> host.kill();
      case PAUSE -> host.pause();
      case HANG_THE_DISK -> hung = HungDisk.of(host.pid().orElseThrow());
      case STOP -> host.stop();
      case LOSE_THE_DISK -> {
        Path file = host.dataDir().resolve(Authority.KEY_FILE);
        byte[] key = Files.readAllBytes(file);
        host.kill();
        host.wipe();
        Files.write(file, key);
      }
    }
  }

  private void awaitMoreOrders() {
    int enough = personnel.confirmed() + 10 + dice.nextInt(10);
    until(() -> personnel.confirmed() >= enough);
  }

  private boolean allAgree() throws IOException {
    Path ofANode = cluster.nodes().getFirst().dataDir().resolve("directory/directory");
    for (Server host : cluster.authorities()) {
      if (Files.mismatch(ofANode, host.dataDir().resolve("directory")) >= 0) {
        return false;
      }
    }
    return cluster.servers().stream().allMatch(it -> it.whyNotReady().isEmpty());
  }

  private static void until(Callable<Boolean> condition) {
    await().pollInSameThread().atMost(Duration.ofMinutes(4)).until(condition);
  }
}
