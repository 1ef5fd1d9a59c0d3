package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.chaos.Scene.DOCTOR;
import static org.chainmail.lab.chaos.Scene.NURSES;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.cluster.Server;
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
  void aShardRolledBackAsAWholeStopsWhenShownAReceiptThatItLacks() throws IOException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      Rig rig = scene.rig;
      Map<Server, Path> images = new HashMap<>();
      for (Server node : rig.nodes()) {
        images.put(node, scene.image(node));
      }
      scene.awaitShown(NURSES, scene.saved(scene.send(DOCTOR)));
      rig.kill(rig.nodes());
      for (Server node : rig.nodes()) {
        Disks.copy(images.get(node), node.dataDir());
      }
      rig.heal();
      assertStopsAndReusesNothing(scene);
    }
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
