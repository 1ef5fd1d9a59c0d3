package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.NewConversation;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.client.Status;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.lab.known.KnownIssue;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose map is from before the cluster grew cannot say what a new shard lacks. */
class UnheardOfShardTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  @KnownIssue(failsAt = "what the ward waits for")
  void aDeviceThereSeesNoRollbackAndCatchesUpOnceTheNodeHasHeard(long seed) {
    SimulatedWard it = new SimulatedWard(seed);
    int added = it.site.relay().shardCount();
    SimulatedNode late = it.site.relay().nodes().getLast();
    it.site.relay().addShard();
    it.settle();
    ConversationId ward = foundIn(added, it);

    late.knowOfAtMost(added);
    it.nurse.reroute(_ -> Network.addressOf(late.name()));
    it.sister.reroute(_ -> it.site.relay().addresses().getFirst());
    it.settle();
    it.nurse.run(
        core ->
            core.conversation(ward)
                .history()
                .check(Duration.ofSeconds(5), Callback.of(_ -> {}, _ -> {})));
    it.nurse.run(
        core ->
            core.conversation(ward)
                .send(Payload.ofText("5 mg"), SendOptions.DEFAULT, SendWatcher.NONE));
    it.settle();

    Status status = it.ask(it.nurse, core -> core.conversation(ward).history().summary().status());
    assertThat(status.waitingFor())
        .as("what the ward waits for")
        .doesNotContain(Status.Wait.SUCCESSOR);

    late.knowOfAtMost(added + 1);
    it.settle();
    it.settle();
    assertThat(it.messagesOn(it.sister, ward)).hasSize(1);
  }

  private static ConversationId foundIn(int shard, SimulatedWard it) {
    Optional<ConversationId> found = Optional.empty();
    for (int i = 0; i < 100 && found.isEmpty(); i++) {
      NewConversation plan = NewConversation.ofAdmins("Bay " + i, List.of(it.nurse.user()));
      it.sister.run(core -> core.found(plan, core.newSendId(), SendWatcher.NONE));
      it.settle();
      found = it.nurse.recorder().heardOf().stream().filter(id -> id.shard() == shard).findAny();
    }
    return found.orElseThrow();
  }
}
