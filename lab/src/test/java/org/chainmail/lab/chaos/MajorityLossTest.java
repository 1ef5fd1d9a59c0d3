package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.chainmail.lab.chaos.Scene.DOCTOR;
import static org.chainmail.lab.chaos.Scene.NURSES;

import com.google.common.io.Resources;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.cluster.ClusterException;
import org.chainmail.cluster.Server;
import org.chainmail.consensus.admin.ShardStatus;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Losses that no replication survives. The shard must stop rather than use an index again. */
class MajorityLossTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void aShardThatLostAMajorityOfDisksTakesNoAppends() throws IOException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      Rig rig = scene.rig;
      Server laggard = rig.nodes().getLast();
      rig.kill(List.of(laggard));
      scene.saveInSecret(1, 0);
      rig.kill(rig.others(laggard));
      rig.others(laggard).forEach(Server::wipe);
      rig.others(laggard).forEach(rig::start);
      rig.start(laggard);
      assertStopsAndReusesNothing(scene);
    }
  }

  @Test
  void aShardRolledBackAsAWholeLearnsThatFromTheWitness() throws IOException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      Rig rig = scene.rig;
      Map<Server, Path> images = imagesOf(scene);
      saveUntilLodged(scene);
      scene.saveInSecret(1, 0);
      // An honest restart of all, which must close nothing.
      rig.kill(rig.nodes());
      rig.nodes().forEach(rig::start);
      rig.awaitSettled();
      assertThat(rig.cluster().awaitReady().getShardsList())
          .noneMatch(ShardStatus::getMayHaveLostData);

      rollBack(rig, images);

      assertThat(rig.cluster().awaitReady().getShardsList())
          .allMatch(ShardStatus::getAwaitsResumption);
      assertStopsAndReusesNothing(scene);
    }
  }

  @Test
  void withAWitnessThatLostItsDiskTooItStartsAndStopsWhenShownAReceiptThatItLacks()
      throws IOException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      Rig rig = scene.rig;
      Map<Server, Path> images = imagesOf(scene);
      scene.awaitShown(NURSES, scene.saved(scene.send(DOCTOR)));
      rig.kill(rig.cluster().witnesses());

      rollBack(rig, images);
      await()
          .atMost(Ward.PATIENCE)
          .ignoreException(ClusterException.class)
          .until(() -> rig.cluster().status().getWaitsFor().contains("witness"));
      assertThat(rig.cluster().status().getReady()).isFalse();
      rig.cluster().witnesses().forEach(Server::wipe);
      rig.cluster().witnesses().forEach(rig::start);

      assertThat(rig.cluster().awaitReady().getShardsList())
          .noneMatch(ShardStatus::getMayHaveLostData);
      rig.heal();
      assertStopsAndReusesNothing(scene);
    }
  }

  /** The first lodgement to arrive may be older than the call. */
  private static void saveUntilLodged(Scene scene) throws IOException {
    double wanted = lodgements(scene) + 3;
    await()
        .atMost(Ward.PATIENCE)
        .until(
            () -> {
              scene.saveMany(DOCTOR, 1, 0);
              return lodgements(scene) >= wanted;
            });
  }

  private static double lodgements(Scene scene) throws IOException {
    Server witness = scene.rig.cluster().witnesses().getFirst();
    URI metrics =
        URI.create("http://%s:%d/metrics".formatted(witness.host(), witness.metricsPort()));
    return Resources.readLines(metrics.toURL(), StandardCharsets.UTF_8).stream()
        .filter(line -> line.startsWith("chainmail_witness_lodgements_total"))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .sum();
  }

  private static Map<Server, Path> imagesOf(Scene scene) throws IOException {
    Map<Server, Path> images = new HashMap<>();
    for (Server node : scene.rig.nodes()) {
      images.put(node, scene.image(node));
    }
    return images;
  }

  private static void rollBack(Rig rig, Map<Server, Path> images) throws IOException {
    rig.kill(rig.nodes());
    for (Server node : rig.nodes()) {
      Disks.copy(images.get(node), node.dataDir());
    }
    rig.nodes().forEach(rig::start);
  }

  private static void assertStopsAndReusesNothing(Scene scene) throws IOException {
    scene.rig.cluster().awaitReady();
    assertThat(scene.staysPending(scene.nurseSends())).isTrue();
    Judgement judgement = scene.rig.end();
    assertThat(judgement.broken())
        .as(judgement.report())
        .containsExactly(Promise.SAVED_STAYS, Promise.SETTLES);
  }
}
