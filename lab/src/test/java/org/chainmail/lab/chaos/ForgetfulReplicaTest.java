package org.chainmail.lab.chaos;

import static com.google.common.io.Files.fileTraverser;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.faults.Disks;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.checker.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A and B save a message while C lags. B forgets it, and A stops. Plain Raft would now let B and C
 * put another message at that index.
 */
class ForgetfulReplicaTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void bAndCSaveNothingUntilAReturns() throws IOException, InterruptedException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      assertWaitsForA(scene, forget(scene, (b, image) -> Disks.copy(image, b.dataDir())));
      assertWaitsForA(scene, forget(scene, (b, _) -> b.wipe()));
      assertWaitsForA(scene, halfRefill(scene));
      scene.assertEveryPromiseKept();
    }
  }

  /** The damage may miss all that matters, so B and C may go on. They must lose nothing. */
  @Test
  void aDamagedFileLosesNothingEvenIfItsNodeMustLead() throws IOException, InterruptedException {
    Random random = new Random(9);
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      for (Amnesia damage :
          List.<Amnesia>of(
              (b, _) -> Disks.flipBit(b.dataDir(), random),
              (b, _) -> Disks.truncate(b.dataDir(), random))) {
        CompletableFuture<Observation.Saved> next = forget(scene, damage);
        scene.staysPending(next);
        scene.rig.heal();
        scene.saved(next);
      }
      scene.assertEveryPromiseKept();
    }
  }

  @Test
  void withoutTheReturningReplicaRuleTheCheckerFindsTheLoss() throws IOException {
    try (Scene scene = new Scene(folder, Sabotage.RETURNING_REPLICA_RULE_OFF.launch(folder))) {

      scene.saved(forget(scene, (b, image) -> Disks.copy(image, b.dataDir())));
      Judgement judgement = scene.rig.end();
      assertThat(judgement.broken())
          .as(judgement.report())
          .contains(Promise.SAVED_STAYS, Promise.ONE_HISTORY);
    }
  }

  private interface Amnesia {
    void inflict(Server b, Path olderImage) throws IOException;
  }

  /** Ends with A down, and gives a send made after that. */
  private static CompletableFuture<Observation.Saved> forget(Scene scene, Amnesia amnesia)
      throws IOException {
    scene.rig.awaitSettled();
    Server a = scene.rig.nodes().get(0);
    Server b = scene.rig.nodes().get(1);
    Server c = scene.rig.nodes().get(2);
    Path image = scene.image(b);
    scene.rig.kill(List.of(c));
    scene.saveInSecret(1, 0);
    scene.rig.kill(List.of(a, b));
    amnesia.inflict(b, image);
    scene.rig.start(c);
    scene.start(b);
    scene.start(c);
    return scene.nurseSends();
  }

  private static CompletableFuture<Observation.Saved> halfRefill(Scene scene) throws IOException {
    Rig rig = scene.rig;
    rig.awaitSettled();
    Server a = rig.nodes().get(0);
    Server b = rig.nodes().get(1);
    Server c = rig.nodes().get(2);
    rig.kill(List.of(c));
    scene.saveInSecret(30, 100_000);
    rig.kill(List.of(b));
    b.wipe();
    // C answers B's probes but cannot catch up, and A refills B at well under 1 MB a second.
    rig.network().cut(a.name(), List.of(c.name()));
    rig.network().delay(a.name(), List.of(b.name()), Duration.ofMillis(70));
    rig.start(c);
    scene.start(b);
    rig.ward().await("B to be partly refilled", () -> bytesIn(b.dataDir()) > 500_000);
    rig.kill(List.of(a));
    return scene.nurseSends();
  }

  private static long bytesIn(Path folder) {
    return Streams.stream(fileTraverser().breadthFirst(folder.toFile()))
        .mapToLong(File::length)
        .sum();
  }

  private static void assertWaitsForA(Scene scene, CompletableFuture<Observation.Saved> next)
      throws IOException {
    assertThat(scene.staysPending(next)).as("B and C saved nothing").isTrue();
    assertThat(scene.rig.operator().leaderOf(0)).isEmpty();
    scene.rig.heal();
    scene.saved(next);
  }
}
