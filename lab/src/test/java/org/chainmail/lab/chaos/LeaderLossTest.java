package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.chaos.Scene.DOCTOR;
import static org.chainmail.lab.chaos.Scene.NURSE;
import static org.chainmail.lab.chaos.Scene.NURSES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.cluster.Server;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.chainmail.lab.checker.Promise;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Leaders that are cut off, or die, at the worst moment. */
class LeaderLossTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  @Test
  void anIsolatedLeaderGivesNoReceiptAndDeliversNothing() throws IOException, InterruptedException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      Server leader = herdDevicesToLeader(scene);
      int shownBefore = scene.shown().size();
      scene.rig.isolate(leader);
      CompletableFuture<Observation.Saved> stranded = scene.send(DOCTOR);
      assertThat(scene.staysPending(stranded)).isTrue();
      assertThat(scene.shown()).hasSize(shownBefore);

      // The others take its index and compact their logs, and only then does it return.
      scene.rig.network().mend("host1", Rig.names(scene.rig.others(leader)));
      scene.fillLogPastSnapshots(NURSE);
      scene.assertEveryPromiseKept();
      assertThat(stranded).isDone();
    }
  }

  @Test
  void withReceiptsBeforeCommitTheCheckerFindsAMinorityThatSaves() throws IOException {
    try (Scene scene = new Scene(folder, Sabotage.RECEIPT_BEFORE_COMMIT.launch(folder))) {
      Server leader = herdDevicesToLeader(scene);
      // Frozen until the send is on its way, or it might notice the cut and step down first.
      scene.rig.freeze(leader);
      scene.rig.isolate(leader);
      CompletableFuture<Observation.Saved> send = scene.send(DOCTOR);
      scene.awaitPending(1);
      scene.rig.thaw(leader);
      scene.saved(send);
      scene.rig.kill(List.of(leader));
      scene.rig.healNetwork();
      Judgement judgement = scene.rig.end();
      assertThat(judgement.broken()).as(judgement.report()).contains(Promise.NO_MINORITY);
    }
  }

  @Test
  void aRetryAfterLeaderChangeSnapshotAndRestartGetsItsFirstIndexAndHash()
      throws IOException, InterruptedException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      Rig rig = scene.rig;
      long next = scene.saved(scene.send(DOCTOR)).index() + 1;
      Server leader = scene.leader();
      rig.nodes().forEach(node -> rig.network().cutOneWay(node.name(), "host0"));
      CompletableFuture<Observation.Saved> unanswered = scene.send(DOCTOR);
      Observation.Shown first = scene.awaitShown(NURSE, next);
      rig.ward().fleet().crash("host0");
      assertThat(unanswered).isNotDone();

      rig.kill(List.of(leader));
      scene.fillLogPastSnapshots(NURSE);
      rig.kill(rig.nodes());
      rig.heal();

      Observation.Saved retried = scene.saved(unanswered);
      assertThat(retried.index()).isEqualTo(first.index());
      assertThat(retried.hash()).isEqualTo(first.hash());
      scene.assertEveryPromiseKept();
    }
  }

  @Test
  void withoutDeduplicationTheCheckerFindsARetryThatLandsTwice() throws IOException {
    try (Scene scene = new Scene(folder, Sabotage.DEDUPLICATION_OFF.launch(folder))) {
      long next = scene.saved(scene.send(DOCTOR)).index() + 1;
      scene.rig.nodes().forEach(node -> scene.rig.network().cutOneWay(node.name(), "host0"));
      var _ = scene.send(DOCTOR);
      scene.awaitShown(NURSE, next);
      scene.awaitOffline(DOCTOR);
      // Catching up would end the retry.
      Path gate = Files.createFile(ReadGate.fileIn(folder));
      scene.rig.network().mend("host0", Rig.names(scene.rig.nodes()));
      scene.awaitShown(NURSE, next + 1);
      Files.delete(gate);
      Judgement judgement = scene.rig.end();
      assertThat(judgement.broken()).as(judgement.report()).contains(Promise.EXACTLY_ONCE);
    }
  }

  @Test
  void aMessageCommittedJustBeforeItsLeaderDiesReachesIdleMembers()
      throws IOException, InterruptedException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      Rig rig = scene.rig;
      Server leader = scene.leader();
      Server follower = rig.others(leader).getFirst();
      rig.network().cutOneWay(leader.name(), follower.name());
      rig.network().cutOneWay(leader.name(), "host1");
      Observation.Saved last = scene.saved(scene.send(DOCTOR));
      // The cuts stay, so what the leader had written to the nurses dies with it.
      rig.kill(List.of(leader));
      scene.awaitShown(NURSES, last);
      scene.assertEveryPromiseKept();
    }
  }

  /** Leaves the devices able to reach no other node. */
  private static Server herdDevicesToLeader(Scene scene) {
    Server leader = scene.leader();
    Rig.HOSTS.forEach(host -> scene.rig.network().cut(host, Rig.names(scene.rig.others(leader))));
    Observation.Saved last = scene.saved(scene.send(DOCTOR));
    scene.awaitShown(NURSES, last);
    scene.awaitShown(DOCTOR, last.index());
    return leader;
  }
}
