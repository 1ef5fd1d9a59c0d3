package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.chainmail.cluster.Server;
import org.chainmail.lab.chaos.faults.ProxyNetwork;
import org.chainmail.lab.checker.Observation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Faults that strike while the losers of a race hold offers. */
class RaceTest {
  /** All in one process, so that a nurse in the other can watch while their link is held. */
  private static final List<String> RACERS =
      IntStream.range(0, 20).mapToObj(i -> "racer" + i + "-0").toList();

  /** Stretches a race, so that a removal falls between its rounds. */
  private static final Duration LINK_DELAY = Duration.ofMillis(150);

  @Test
  void aRemovalAndALeadersDeathInMidRaceLoseAndRepeatNothing(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException, InterruptedException {
    try (Scene scene = new Scene(folder, Rig.LIGHT, RACERS)) {
      Rig rig = scene.rig;
      Server leader = scene.leader();
      Rig.HOSTS.forEach(host -> rig.network().delay(host, Rig.names(rig.nodes()), LINK_DELAY));

      List<CompletableFuture<Observation.Saved>> race = runFirstRound(scene);
      rig.kill(List.of(leader));
      assertThat(race).as("the race was still on").anyMatch(send -> !send.isDone());
      rig.network().mend(hostOfRacers(scene), Rig.names(rig.nodes()));
      race.forEach(scene::saved);

      List<String> staying = RACERS.subList(1, RACERS.size());
      var _ = scene.send(RACERS.getFirst());
      race = new ArrayList<>(staying.stream().map(scene::send).toList());
      scene.remove(RACERS.getFirst());
      race.addAll(staying.stream().map(scene::send).toList());
      race.forEach(scene::saved);
      scene.assertEveryPromiseKept();
      assertThat(rig.ward().recording().ledger().all(Observation.Held.class))
          .anyMatch(entry -> !entry.removed().isEmpty());
    }
  }

  private static String hostOfRacers(Scene scene) {
    return scene.rig.ward().fleet().hostOf(RACERS.getFirst());
  }

  /** Returns once one racer has won. The others get their offers, but their answers are held. */
  private static List<CompletableFuture<Observation.Saved>> runFirstRound(Scene scene) {
    ProxyNetwork network = scene.rig.network();
    String host = hostOfRacers(scene);
    List<String> nodes = Rig.names(scene.rig.nodes());
    long next = scene.shown().getLast().index() + 1;
    nodes.forEach(node -> network.cutOneWay(node, host));
    List<CompletableFuture<Observation.Saved>> sends = RACERS.stream().map(scene::send).toList();
    scene.awaitPending(RACERS.size());
    scene.awaitShown(Scene.NURSE, next);
    nodes.forEach(node -> network.cutOneWay(host, node));
    nodes.forEach(node -> network.mendOneWay(node, host));
    scene.rig.ward().await("a winner", () -> sends.stream().anyMatch(CompletableFuture::isDone));
    return sends;
  }
}
