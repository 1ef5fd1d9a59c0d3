package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.Outcome;
import org.chainmail.client.Payload;
import org.chainmail.client.SendOptions;
import org.chainmail.device.DeviceCore;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.SendWatcher;
import org.chainmail.protocol.ConversationId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A send to a shard that the cluster could have, but lacks, must hold up nothing else. */
class MistypedShardTest {
  private static final int NO_SUCH_SHARD = 0xf0;

  private final List<Outcome> outcomes = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theSendIsRefusedLongBeforeItWouldExpire(long seed) {
    SimulatedWard it = new SimulatedWard(seed);
    sendAstray(it);
    it.settle();

    assertThat(outcomes).singleElement().isInstanceOf(Outcome.Refused.class);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aDeviceThatWasStoppedMeanwhileCatchesUpAgain(long seed) {
    SimulatedWard it = new SimulatedWard(seed);
    sendAstray(it);
    it.settle();
    SimulatedWard.switchOff(it.nurse);
    it.nurse.start();

    List<Object> ends = new ArrayList<>();
    it.nurse.run(core -> core.catchUp(Callback.of(ends::add, _ -> {})));
    it.settle();

    assertThat(ends).as("the wait to catch up").hasSize(1);
    assertThat(it.ask(it.nurse, DeviceCore::isCaughtUp)).isTrue();
  }

  private void sendAstray(SimulatedWard it) {
    ConversationId mistyped = new ConversationId(NO_SUCH_SHARD, it.ward.founding());
    SendOptions patient = SendOptions.DEFAULT.withExpiry(Duration.ofHours(1));
    SendWatcher watcher =
        new SendWatcher() {
          @Override
          public void onSettled(Outcome outcome) {
            outcomes.add(outcome);
          }
        };
    it.nurse.run(
        core -> core.conversation(mistyped).send(Payload.ofText("5 mg"), patient, watcher));
  }
}
