package org.chainmail.wire.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.channel.Disconnect;
import org.jspecify.annotations.Nullable;

/**
 * A server's decoder. Rate limits count whole messages, so this bounds all that comes before one:
 * the work of putting pieces together, and the time and memory that it takes.
 */
final class MeteredDecoder extends WebSocket13FrameDecoder {
  /** An unfinished message has this long, and more for each byte of it that has come. */
  static final long PATIENCE_SECONDS = 30;

  /** Below 50 kbit/s, since a run with its wraps cannot be cut into smaller frames. */
  private static final long SLOWEST_BYTES_PER_SECOND = 4 << 10;

  /** The work of one socket read or one WebSocket frame, in bytes. */
  private static final int PIECE_WEIGHT = 256;

  private static final int MESSAGE_CREDIT = 4 * PIECE_WEIGHT;
  private static final long MOST_WASTE = 1024 * PIECE_WEIGHT;

  /** Waste that took this long to build up, as a proxy's pings would, is forgiven. */
  private static final long FORGIVEN_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final String SOCKET_METER = "socket meter";

  private final Connection connection;
  private final UnfinishedMessages unfinished;

  /** Work that the peer has caused, less what its plain text and its whole messages account for. */
  private long waste;

  private long forgivenAtNanos;
  private long fragmentBytes;
  private boolean fragmented;
  private boolean withinFrame;
  private long begunAtNanos;
  private @Nullable Future<?> deadline;

  private MeteredDecoder(Connection connection, int frameBytes, UnfinishedMessages unfinished) {
    super(Connection.decoderConfig(true, frameBytes));
    this.connection = connection;
    this.unfinished = unfinished;
    forgivenAtNanos = nowNanos();
  }

  /** Takes the place of the connection's decoder. */
  static void install(Connection connection, int frameBytes, UnfinishedMessages unfinished) {
    MeteredDecoder decoder = new MeteredDecoder(connection, frameBytes, unfinished);
    ChannelPipeline pipeline = connection.channel().pipeline();
    if (pipeline.get(SOCKET_METER) != null) {
      pipeline.remove(SOCKET_METER);
    }
    pipeline.addFirst(SOCKET_METER, decoder.socketMeter());
    pipeline.replace(WebSocket13FrameDecoder.class, null, decoder);
  }

  /** Goes next to the socket, where tiny packets and tiny TLS records can be seen. */
  private ChannelHandler socketMeter() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object read) {
        ByteBuf bytes = (ByteBuf) read;
        if (!connection.isOpen()) {
          bytes.release(); // A peer that was refused costs nothing more while its socket lingers.
          return;
        }
        waste += bytes.readableBytes() + PIECE_WEIGHT;
        context.fireChannelRead(bytes);
        judgeWaste();
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) throws Exception {
    waste -= 2L * ((ByteBuf) read).readableBytes();
    super.channelRead(context, read);
    if (connection.isOpen() && (fragmented || heldBytes() > 0)) {
      onUnfinished();
    } else {
      endWait();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int before = out.size();
    super.decode(context, in, out);
    withinFrame = out.size() == before;
    if (!withinFrame) {
      onFrame((WebSocketFrame) out.getLast());
    }
  }

  boolean isBetweenMessages() {
    return !withinFrame && !fragmented;
  }

  /** Counts a whole message of so much plain text, which did not come through here. */
  void onBypassed(int bytes) {
    waste += PIECE_WEIGHT - MESSAGE_CREDIT - 2L * bytes;
  }

  private void onFrame(WebSocketFrame frame) {
    waste += PIECE_WEIGHT;
    if (frame instanceof BinaryWebSocketFrame || frame instanceof ContinuationWebSocketFrame) {
      fragmented = !frame.isFinalFragment();
      fragmentBytes = fragmented ? fragmentBytes + frame.content().readableBytes() : 0;
      if (!fragmented) {
        waste -= MESSAGE_CREDIT;
        endWait();
      }
    }
  }

  private void judgeWaste() {
    waste = Math.max(waste, 0);
    if (waste <= MOST_WASTE) {
      return;
    }
    if (nowNanos() - forgivenAtNanos < FORGIVEN_NANOS) {
      connection.closeNow(
          new Disconnect(Disconnect.Reason.MALFORMED, "the peer sends too many tiny pieces"));
    }
    forgivenAtNanos = nowNanos();
    waste = 0;
  }

  private long heldBytes() {
    return fragmentBytes + actualReadableBytes();
  }

  private void onUnfinished() {
    if (deadline == null) {
      begunAtNanos = nowNanos();
      checkDeadline();
    }
    unfinished.hold(connection, heldBytes());
  }

  private void checkDeadline() {
    long allowedSeconds = PATIENCE_SECONDS + heldBytes() / SLOWEST_BYTES_PER_SECOND;
    long leftNanos = begunAtNanos + TimeUnit.SECONDS.toNanos(allowedSeconds) - nowNanos();
    if (leftNanos > 0) {
      deadline =
          connection
              .channel()
              .eventLoop()
              .schedule(this::checkDeadline, leftNanos, TimeUnit.NANOSECONDS);
    } else {
      connection.closeNow(
          new Disconnect(
              Disconnect.Reason.TIMED_OUT,
              "a message was still unfinished after " + allowedSeconds + " s"));
    }
  }

  private void endWait() {
    if (deadline != null) {
      deadline.cancel(false);
      deadline = null;
      unfinished.release(connection);
    }
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    endWait();
  }

  private long nowNanos() {
    return connection.channel().eventLoop().ticker().nanoTime();
  }
}
