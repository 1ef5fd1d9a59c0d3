package org.chainmail.device.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.util.List;
import org.chainmail.client.store.MemoryStore;
import org.chainmail.device.TestHost;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.Done;
import org.chainmail.wire.relay.MoveOn;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Welcome;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A device whose node answers so late that it has begun to dial another. */
class RelayConnectionTest extends IgnoredEvents {
  private static final RelayFrame.Builder WELCOME =
      RelayFrame.newBuilder()
          .setWelcome(Welcome.newBuilder().setLevel(Level.NEWEST.number()).setShards(1));
  private static final RelayFrame.Builder PONG =
      RelayFrame.newBuilder().setRequest(RelayConnection.PING).setDone(Done.getDefaultInstance());
  private static final RelayFrame.Builder BEAT = RelayFrame.newBuilder().setBeat(true);

  private final TestHost host = new TestHost(1);
  private final Steps steps = host.newSteps();
  private final List<HostAndPort> nodes =
      List.of(HostAndPort.fromParts("n1", 7410), HostAndPort.fromParts("n2", 7410));
  private final RelayConnection relay =
      new RelayConnection(
          host, steps, new RelayNodes(new UserId("ada"), nodes, new MemoryStore()), this);
  private long now;
  private TestHost.Dialled slow;
  private TestHost.Dialled other;

  @BeforeEach
  void suspectTheNode() {
    step(relay.connector()::resume);
    slow = host.dialled.getFirst();
    hear(slow, WELCOME);
    for (; host.dialled.size() < 2 && now < 10_000; now += 10) {
      step(() -> {});
    }
    other = host.dialled.get(1);
  }

  @Test
  void itStaysIfTheNodeAnswersAfterAll() {
    hear(slow, PONG);

    assertThat(other.closed).isTrue();
    assertThat(slow.closed).isFalse();
  }

  @Test
  void itLeavesIfTheNodeSaysSoWhateverElseTheNodeSays() {
    hear(slow, RelayFrame.newBuilder().setMoveOn(MoveOn.getDefaultInstance()));
    hear(slow, PONG);
    hear(other, WELCOME);

    assertThat(slow.closed).isTrue();
    assertThat(relay.connector().address()).isEqualTo(other.address.toString());
  }

  @Test
  void aBeatIsNoAnswerToAPing() {
    hear(slow, BEAT);

    assertThat(other.closed).isFalse();
  }

  @Test
  void beatsSpareAnIdleDeviceItsPingsUntilTheyStop() {
    hear(slow, PONG);
    int gapMillis = relay.liveness().beatAfterMillis();
    for (int i = 0; i < 5; i++) {
      now += gapMillis;
      hear(slow, BEAT);
    }
    assertThat(relay.liveness().isPingUnanswered()).isFalse();

    now += 5000;
    step(() -> {});
    assertThat(relay.liveness().isPingUnanswered()).isTrue();
  }

  private void hear(TestHost.Dialled socket, RelayFrame.Builder frame) {
    step(() -> socket.events.onFrame(frame.build().toByteArray()));
  }

  private void step(Runnable event) {
    steps.run(
        now,
        now,
        () -> {
          event.run();
          relay.watch();
        });
  }
}
