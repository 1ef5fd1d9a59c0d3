package org.chainmail.wire.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.wire.identity.Issuer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HelloStackTest {
  private final TrustAnchor anchor = Issuer.generate().anchor();
  private final byte[] ordinary = helloOf(Tls.client(anchor, ServerRole.WITNESS));
  private final EmbeddedChannel thread = new EmbeddedChannel();
  private final HelloStack stack = new HelloStack(thread.eventLoop(), () -> this.hasRoom);
  private boolean hasRoom = true;
  private List<EmbeddedChannel> crowd = List.of();

  @BeforeEach
  void aCrowdDials() {
    thread.freezeTime();
    crowd = Stream.generate(() -> dial(ordinary)).limit(14).toList();
  }

  @Test
  void theNewestBeginFirstAFewInEachTurnAndNoneThatHasHungUp() {
    assertThat(begun()).containsExactly(0, 1, 2, 3);
    var _ = crowd.get(12).close();

    nextTurn();
    assertThat(begun()).containsExactly(0, 1, 2, 3, 9, 10, 11, 13);

    nextTurn();
    nextTurn();
    assertThat(begun()).hasSize(13).doesNotContain(12);
    assertThat(bytesOf(crowd.get(4).readInbound())).isEqualTo(ordinary);
  }

  @Test
  void whileThereIsNoRoomOnlyUrgentHellosBegin() {
    hasRoom = false;
    nextTurn();
    nextTurn();
    assertThat(begun()).containsExactly(0, 1, 2, 3);
    assertThat(dial(ordinary).inboundMessages()).isEmpty();
    assertThat(dial(helloOf(Tls.urgentClient(anchor, ServerRole.WITNESS))).inboundMessages())
        .isNotEmpty();

    hasRoom = true;
    IntStream.range(0, 20).forEach(_ -> nextTurn());
    assertThat(begun()).hasSize(crowd.size());
  }

  @Test
  void anUrgentHelloWaitsForNoTurnWhereverItIsCutInTwo() {
    byte[] hello = helloOf(Tls.urgentClient(anchor, ServerRole.WITNESS));
    for (int cut = 1; cut < hello.length; cut += 7) {
      EmbeddedChannel socket = dial(Arrays.copyOf(hello, cut));
      socket.writeInbound(Unpooled.wrappedBuffer(Arrays.copyOfRange(hello, cut, hello.length)));

      ByteBuf[] passed = socket.inboundMessages().toArray(ByteBuf[]::new);
      assertThat(bytesOf(Unpooled.wrappedBuffer(passed))).isEqualTo(hello);
    }
    assertThat(dial(ordinary).inboundMessages()).isEmpty();
  }

  private EmbeddedChannel dial(byte[] first) {
    EmbeddedChannel socket = new EmbeddedChannel(stack.newHolder());
    socket.writeInbound(Unpooled.copiedBuffer(first));
    return socket;
  }

  private List<Integer> begun() {
    return IntStream.range(0, crowd.size())
        .filter(it -> !crowd.get(it).inboundMessages().isEmpty())
        .boxed()
        .toList();
  }

  private void nextTurn() {
    thread.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    thread.runPendingTasks();
  }

  private static byte[] helloOf(Tls client) {
    EmbeddedChannel device = new EmbeddedChannel(client.newHandler(ByteBufAllocator.DEFAULT));
    return bytesOf(device.readOutbound());
  }

  private static byte[] bytesOf(ByteBuf buffer) {
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
    return bytes;
  }
}
