package org.chainmail.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.client.Trouble;
import org.chainmail.device.DeviceCore;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.lab.liar.Lie;
import org.chainmail.lab.sim.servers.SimulatedNode;
import org.chainmail.lab.sim.world.Machine;
import org.chainmail.lab.sim.world.Network;
import org.chainmail.lab.sim.world.SimulatedThread;
import org.chainmail.protocol.Level;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Ping;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.witness.Post;
import org.junit.jupiter.api.Test;

/** The nurse's phone runs a release that has only the lowest level that is served. */
class FeatureLevelsTest extends SimulatedWard {
  FeatureLevelsTest() {
    super(1, Level.FLOOR);
    switchOff(nurse);
  }

  @Test
  void nothingOfTheNewLevelReachesHerThoughNoNodeHearsTheAuthority() {
    List<OldPhone> phones = onEveryGateway();
    phones.forEach(OldPhone::ping);
    send(doctor, "before");
    var _ = cutTheRelayFromTheAuthority();
    site.authority().raiseLevel(Level.NEWEST);
    world.runUntil(() -> doctor.knownRevocations().size() > 1, Duration.ofMinutes(2));

    send(doctor, "after");

    assertThat(messagesOn(sister)).hasSize(2);
    assertThat(phones).hasSizeGreaterThan(1).allSatisfy(phone -> phone.assertShutOutAfter(1));
  }

  @Test
  void norDoesAnyBeforeSheHasSaidWhatSheSupports() {
    site.authority().raiseLevel(Level.NEWEST);
    List<OldPhone> phones = onEveryGateway();
    send(doctor, "after");

    phones.forEach(OldPhone::ping);

    assertThat(phones).allSatisfy(phone -> phone.assertShutOutAfter(0));
  }

  @Test
  void theWitnessTellsHerOfNoHeadThatSheCannotFetch() {
    site.authority().raiseLevel(Level.NEWEST);
    OldPhone phone = new OldPhone(site.witnesses().getFirst().name());

    phone.send(Post.newBuilder().setSupportedLevel(Level.FLOOR.number()).build());

    assertThat(phone.frames).isEmpty();
    assertThat(phone.closed.reason()).isEqualTo(Disconnect.Reason.OUTDATED);
  }

  @Test
  void onlyTheAuthorityCanRaiseTheLevel() {
    OldPhone phone = onEveryGateway().getFirst();
    phone.ping();
    OldPhone forger = onEveryGateway().getFirst();
    byte[] forged = Level.NEWEST.signedBy(nurse.signer().key()).encode();

    forger.send(DeviceFrame.newBuilder().setSignedLevel(Protos.bytes(forged)).build());

    assertThat(forger.closed.reason()).isEqualTo(Disconnect.Reason.MALFORMED);
    assertThat(phone.closed).isNull();
  }

  @Test
  void aNodeThatIsStoppedOnPurposeServesHerWhileSheLooksForAnother() {
    SimulatedNode node = gateways().getFirst();
    OldPhone phone = new OldPhone(node.name());
    phone.ping();

    node.restartInOrder();
    world.runFor(Duration.ofMillis(200));
    send(doctor, "meanwhile");

    assertThat(phone.frames)
        .map(frame -> Lie.parse(frame).getKindCase())
        .containsSubsequence(RelayFrame.KindCase.MOVE_ON, RelayFrame.KindCase.DELIVERY);
    assertThat(phone.closed.reason()).isEqualTo(Disconnect.Reason.UNAVAILABLE);
  }

  @Test
  void aDeviceThatWasAwayLearnsFromTheGatewayAloneThatItIsTooOld() {
    nurse.install(Level.FLOOR);
    site.authority().raiseLevel(Level.NEWEST);
    settle();
    site.witnesses().forEach(witness -> witness.machine().kill());
    nurse.start();
    settle();

    assertThat(ask(nurse, DeviceCore::trouble).orElseThrow()).isEqualTo(Trouble.OUTDATED);
  }

  private List<SimulatedNode> gateways() {
    return site.relay().nodes().stream().filter(SimulatedNode::takesDevices).toList();
  }

  private List<OldPhone> onEveryGateway() {
    return gateways().stream().map(node -> new OldPhone(node.name())).toList();
  }

  private final class OldPhone implements FrameHandler {
    final List<byte[]> frames = new ArrayList<>();
    Disconnect closed;
    private final SimulatedThread thread =
        new Machine(world, "old" + world.nanoTime(), Machine.Uplink.DATA_CENTRE)
            .start()
            .newThread();
    private final CompletableFuture<Connection> connection;

    OldPhone(String server) {
      connection =
          site.network().dial(thread, Network.addressOf(server), nurse.certificate(), _ -> this);
      settle();
    }

    void ping() {
      send(
          DeviceFrame.newBuilder()
              .setRequest(1)
              .setPing(Ping.newBuilder().setSupportedLevel(Level.FLOOR.number()))
              .build());
    }

    void send(MessageLite frame) {
      thread.execute(() -> connection.resultNow().send(frame));
      settle();
    }

    void assertShutOutAfter(int deliveries) {
      assertThat(frames).filteredOn(frame -> Lie.parse(frame).hasDelivery()).hasSize(deliveries);
      assertThat(closed.reason()).isEqualTo(Disconnect.Reason.OUTDATED);
    }

    @Override
    public void onFrame(ByteBuf frame) {
      frames.add(ByteBufUtil.getBytes(frame));
    }

    @Override
    public void onClose(Disconnect why) {
      closed = why;
    }
  }
}
