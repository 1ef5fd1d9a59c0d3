package org.chainmail.wire.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Limits;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a peer can make a server do short of sending a whole message. */
class MeteredDecoderTest {
  private static final int MORE = 0x00;
  private static final int FIRST = 0x02;
  private static final int LAST = 0x80;
  private static final int WHOLE = 0x82;
  private static final int PING = 0x89;

  private final UnfinishedMessages unfinished = new UnfinishedMessages();
  private final Peer peer = new Peer();

  @Test
  void oneByteFragmentsAreRefusedEarly() {
    peer.send(frame(FIRST, 1));
    peer.send(repeated(frame(MORE, 1), 2000));
    assertThat(peer.closed).hasMessageContaining("tiny pieces");
  }

  @Test
  void aFloodOfPingsIsRefused() {
    peer.send(repeated(frame(PING, 0), 2000));
    assertThat(peer.closed).hasMessageContaining("tiny pieces");
  }

  @Test
  void oneBytePacketsAreRefused() {
    peer.sendInPackets(frame(WHOLE, 2000), 1);
    assertThat(peer.closed).hasMessageContaining("tiny pieces");
  }

  @Test
  void browsersFragmentsSmallPacketsTinyMessagesAndSlowPingsAreWelcome() {
    peer.send(frame(FIRST, 4096));
    peer.sendInPackets(repeated(frame(MORE, 4096), 2046), 536);
    peer.send(frame(LAST, 4096));
    assertThat(peer.messages).containsExactly(Limits.FRAME_BYTES);
    for (int i = 0; i < 5000; i++) {
      peer.send(frame(WHOLE, 1));
    }
    for (int i = 0; i < 5000; i++) {
      peer.send(frame(PING, 0));
      peer.idle(1);
    }
    assertThat(peer.messages).hasSize(5001);
    assertThat(peer.closed).isNull();
  }

  @Test
  void aMessageThatStopsShortIsGivenUp() {
    for (ByteBuf part : List.of(frame(FIRST, 100), frame(WHOLE, 200).slice(0, 100))) {
      Peer stalled = new Peer();
      stalled.send(part);
      stalled.idle(MeteredDecoder.PATIENCE_SECONDS - 1);
      assertThat(stalled.closed).isNull();
      stalled.idle(2);
      assertThat(stalled.closed).hasMessage("a message was still unfinished after 30 s");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5000, 20_000})
  void aSlowLinkThatKeepsMovingHasTime(int bytesPerSecond) {
    ByteBuf message = frame(WHOLE, 4 << 20);
    while (message.isReadable()) {
      peer.send(message.readRetainedSlice(Math.min(bytesPerSecond, message.readableBytes())));
      peer.idle(1);
    }
    peer.idle(3600);
    assertThat(peer.messages).containsExactly(4 << 20);
    assertThat(peer.closed).isNull();
  }

  @Test
  void whenUnfinishedMessagesFillTheirMemoryTheOldestGoes() {
    int bytes = Limits.FRAME_BYTES / 2;
    List<Peer> peers =
        Stream.generate(Peer::new).limit(UnfinishedMessages.MOST_BYTES / bytes + 1).toList();
    peers.forEach(each -> each.send(frame(FIRST, bytes)));
    peers.forEach(each -> each.idle(0));
    assertThat(peers).filteredOn(each -> each.closed != null).containsExactly(peers.getFirst());
    peers.forEach(each -> each.socket.finishAndReleaseAll());
  }

  /** With a mask of zeros. */
  private static ByteBuf frame(int kind, int size) {
    ByteBuf out = Unpooled.buffer().writeByte(kind);
    if (size < 126) {
      out.writeByte(0x80 | size);
    } else if (size <= Character.MAX_VALUE) {
      out.writeByte(0x80 | 126).writeShort(size);
    } else {
      out.writeByte(0x80 | 127).writeLong(size);
    }
    return out.writeZero(4 + size);
  }

  private static ByteBuf repeated(ByteBuf frame, int times) {
    ByteBuf out = Unpooled.buffer();
    for (int i = 0; i < times; i++) {
      out.writeBytes(frame.duplicate());
    }
    return out;
  }

  private final class Peer implements FrameHandler {
    final EmbeddedChannel socket = new EmbeddedChannel();
    final List<Integer> messages = new ArrayList<>();
    @Nullable Disconnect closed;

    Peer() {
      socket.freezeTime();
      Connection connection = new Connection(socket);
      socket
          .pipeline()
          .addLast(
              new WebSocket13FrameDecoder(Connection.decoderConfig(true, 0)),
              new WebSocketFrameAggregator(Limits.FRAME_BYTES),
              connection.open(this));
      connection.handOver(this);
      MeteredDecoder.install(connection, Limits.FRAME_BYTES, unfinished);
    }

    void send(ByteBuf bytes) {
      socket.writeInbound(bytes);
    }

    void sendInPackets(ByteBuf bytes, int packetBytes) {
      while (bytes.isReadable() && socket.isOpen()) {
        send(bytes.readRetainedSlice(Math.min(packetBytes, bytes.readableBytes())));
      }
    }

    void idle(long seconds) {
      socket.advanceTimeBy(seconds, SECONDS);
      socket.runPendingTasks();
    }

    @Override
    public void onFrame(ByteBuf frame) {
      messages.add(frame.readableBytes());
    }

    @Override
    public void onClose(Disconnect why) {
      closed = why;
    }
  }
}
