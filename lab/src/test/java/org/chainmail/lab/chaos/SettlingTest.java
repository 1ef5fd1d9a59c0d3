package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.chainmail.lab.chaos.Scene.DOCTOR;
import static org.chainmail.lab.chaos.Scene.NURSE;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A run must not end while anything can still land, or it would judge a moving system. */
class SettlingTest {
  @Test
  void aRunWaitsForAFoundingFromBeforeACrashAndForTheMessageThatFollowsIt(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException, InterruptedException {
    try (Scene scene = new Scene(folder, Rig.LIGHT)) {
      Ward ward = scene.rig.ward();
      String host = ward.fleet().hostOf(DOCTOR);
      List<String> nodes = Rig.names(scene.rig.nodes());
      scene.rig.network().cut(host, nodes);
      CompletableFuture<Observation.Saved> first =
          ward.found(DOCTOR, "late", List.of(ward.user(NURSE)))
              .thenCompose(id -> ward.send(DOCTOR, id, 0));
      ward.await(
          "the founding to be queued",
          () -> ward.recording().ledger().all(Observation.Changing.class).count() == 2);
      ward.fleet().crash(host);
      ward.fleet().restart(host);

      // All else is quiet long before the doctor has been asked three times.
      AtomicInteger busyAnswers = new AtomicInteger();
      ward.recording()
          .listen(
              event -> {
                if (event instanceof Observation.Undecided answer
                    && !answer.ids().isEmpty()
                    && busyAnswers.incrementAndGet() == 3) {
                  scene.rig.network().mend(host, nodes);
                }
              });
      ward.settle();

      assertThat(first).isDone();
      Judgement judgement = scene.rig.end();
      assertThat(judgement.broken()).as(judgement.report()).isEmpty();
    }
  }
}
