package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.device.DeviceCore;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a join owes to listeners outlasts the process. */
class ReopenedListenerTest extends SimulatedWard implements DeviceListener {
  private static final int MESSAGES = 2400;

  private final List<Long> told = new ArrayList<>();
  private boolean holding = true;

  ReopenedListenerTest() {
    super(1);
    for (int i = 0; i < MESSAGES; i++) {
      beginSending(sister, "obs");
      if (i % 200 == 0) {
        world.runFor(Duration.ofSeconds(1));
      }
    }
    settle();
  }

  @Override
  public void onMessage(Message message) {
    told.add(message.index());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBacklogIsToldThoughTheKeyCameInALaterRun(boolean listenedBefore) {
    switchOff(sister, doctor, nurse);
    SimulatedDevice tablet = enrol("doctor");
    if (listenedBefore) {
      tablet.run(this::listenTo);
    }
    settle();
    reopen(tablet);
    switchOff(tablet);
    sister.start();
    settle();

    reopen(tablet);

    assertToldOfEachOnce(tablet);
  }

  @Test
  void orThoughItWasStillBeingFetched() {
    SimulatedDevice tablet = enrol("doctor");
    tablet.run(this::listenTo);
    tablet.setLie(
        ServerRole.RELAY,
        frame -> {
          long index = Lie.parse(frame).getDelivery().getIndex();
          return holding && index > 0 && index < MESSAGES / 2 ? List.of() : List.of(frame);
        });
    settle();
    assertThat(tablet.view(ward).orElseThrow().shown()).isEqualTo(MESSAGES);
    assertThat(told).isEmpty();
    holding = false;

    reopen(tablet);

    assertToldOfEachOnce(tablet);
  }

  private void assertToldOfEachOnce(SimulatedDevice tablet) {
    assertThat(told.size()).isEqualTo(MESSAGES);
    reopen(tablet);
    assertThat(told).isEqualTo(LongStream.rangeClosed(1, MESSAGES).boxed().toList());
  }

  private void reopen(SimulatedDevice tablet) {
    switchOff(tablet);
    tablet.start();
    tablet.run(this::listenTo);
    world.runFor(Duration.ofSeconds(30));
  }

  private void listenTo(DeviceCore core) {
    var _ = core.listen(this);
  }
}
