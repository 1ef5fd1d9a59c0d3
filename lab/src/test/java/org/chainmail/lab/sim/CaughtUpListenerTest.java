package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.chainmail.client.DeviceListener;
import org.chainmail.client.Message;
import org.chainmail.device.host.Callback;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.devices.SimulatedDevice;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.relay.RelayFrame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listener is told that the device has caught up only after the messages that it was owed. */
class CaughtUpListenerTest extends SimulatedWard implements DeviceListener {
  private static final int MESSAGES = 2400;

  private final List<byte[]> heldBack = new ArrayList<>();
  private final List<Long> toldWhenCaughtUp = new ArrayList<>();
  private long told;
  private long skipped;
  private boolean holding = true;

  CaughtUpListenerTest() {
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
    told++;
  }

  @Override
  public void onGap(ConversationId conversation, long from, long through) {
    skipped += through - Math.max(1, from) + 1;
  }

  @Override
  public void onCaughtUp() {
    toldWhenCaughtUp.add(told + skipped);
  }

  private SimulatedDevice listenOnNewDevice() {
    SimulatedDevice tablet = enrol("doctor");
    tablet.run(
        it -> {
          var _ = it.listen(this);
        });
    return tablet;
  }

  private static boolean isOldPage(RelayFrame frame) {
    long index = frame.getDelivery().getIndex();
    return index > 0 && index < MESSAGES / 2;
  }

  private List<byte[]> holdBackOldPages(byte[] frame) {
    heldBack.add(frame);
    if (holding) {
      return isOldPage(Lie.parse(frame)) ? List.of() : List.of(heldBack.removeLast());
    }
    List<byte[]> all = List.copyOf(heldBack);
    heldBack.clear();
    return all;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theBacklogOfAJoinComesFirst(boolean reconnects) {
    SimulatedDevice tablet = listenOnNewDevice();
    tablet.setLie(ServerRole.RELAY, this::holdBackOldPages);
    assertThat(world.runUntil(() -> !heldBack.isEmpty(), Duration.ofSeconds(30))).isTrue();
    List<Long> shown = new ArrayList<>();
    tablet.run(
        it -> it.conversation(ward).catchUp(Callback.of(now -> shown.add(now.shown()), _ -> {})));
    world.runFor(Duration.ofSeconds(2));
    assertThat(shown).as("a reader does not wait").containsExactly((long) MESSAGES);

    holding = false;
    if (reconnects) {
      heldBack.clear();
      tablet.cutFrom(ServerRole.RELAY);
    }
    world.runFor(Duration.ofSeconds(30));

    assertThat(told).isEqualTo(MESSAGES);
    assertThat(toldWhenCaughtUp).containsOnly((long) MESSAGES);
  }

  @Test
  void soDoesTheGapIfTheRelayDoesNotSupplyIt() {
    listenOnNewDevice()
        .setLie(
            ServerRole.RELAY,
            bytes -> {
              RelayFrame frame = Lie.parse(bytes);
              RelayFrame.Builder emptied = frame.toBuilder();
              emptied.getDeliveryBuilder().clearEntries();
              return List.of(isOldPage(frame) ? emptied.build().toByteArray() : bytes);
            });
    world.runFor(Duration.ofSeconds(30));

    assertThat(skipped).isPositive();
    assertThat(toldWhenCaughtUp).containsExactly((long) MESSAGES);
  }

  @Test
  void aKeyThatNobodyIsThereToGrantIsNotAwaited() {
    switchOff(sister, doctor, nurse);
    listenOnNewDevice();
    world.runFor(Duration.ofSeconds(30));

    assertThat(toldWhenCaughtUp).containsExactly(0L);
  }
}
