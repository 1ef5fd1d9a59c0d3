package org.chainmail.lab.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.chainmail.lab.checker.Judgement;
import org.chainmail.lab.checker.Observation;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Six nodes in three zones. Only placement keeps a shard from having two replicas in one. */
class ZoneLossTest {
  private static final int SHARDS = 4;
  private static final List<String> DEVICES = List.of(Scene.DOCTOR, Scene.NURSE);

  @Test
  void everyShardSavesMessagesWhileAWholeZoneIsDeadOrCutOff(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
      throws IOException, InterruptedException {
    try (Rig rig = new Rig(folder, new Shape(6, 0, SHARDS, 3, 0), Rig.LIGHT, Set.of())) {
      Collection<String> conversations = foundOneInEachShard(rig.ward());
      assertThat(rig.zone("z1")).hasSize(2);

      rig.awaitSettled();
      rig.zone("z1").forEach(rig::unplug);
      awaitSavesIn(conversations, rig.ward());

      rig.heal();
      rig.awaitSettled();
      rig.kill(rig.zone("z2"));
      awaitSavesIn(conversations, rig.ward());

      Judgement judgement = rig.finish();
      assertThat(judgement.broken()).as(judgement.report()).isEmpty();
    }
  }

  /** A founder picks at random from the shards that its node advised when it connected. */
  private static Collection<String> foundOneInEachShard(Ward ward) throws IOException {
    for (String device : DEVICES) {
      ward.fleet().enrol(device, ward.user(device));
      ward.fleet().open(device);
    }
    Map<Integer, String> byShard = new HashMap<>();
    for (int tries = 0; byShard.size() < SHARDS; tries++) {
      assertThat(tries).as("foundings, which reached only %s", byShard.keySet()).isLessThan(200);
      CompletableFuture<String> id =
          ward.found(Scene.DOCTOR, "ward" + tries, DEVICES.stream().map(ward::user).toList());
      ward.await("a ward to be founded", id::isDone);
      byShard.putIfAbsent(ConversationId.parse(id.join()).shard(), id.join());
      // Nodes that start slowly seem far apart at first, and then advise only their zone's shards.
      if (tries % 20 == 19) {
        ward.fleet().close(Scene.DOCTOR);
        ward.fleet().open(Scene.DOCTOR);
      }
    }
    return byShard.values();
  }

  private static void awaitSavesIn(Collection<String> conversations, Ward ward) {
    List<CompletableFuture<Observation.Saved>> sends =
        conversations.stream().map(id -> ward.send(Scene.DOCTOR, id, 0)).toList();
    ward.await("a save in every shard", () -> sends.stream().allMatch(CompletableFuture::isDone));
  }
}
