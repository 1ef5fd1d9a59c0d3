package org.chainmail.wire.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Holds sockets at their first bytes, and begins only a few handshakes in each turn of an event
 * loop, so that those end soon. The newest go first, since the oldest have often dialled elsewhere,
 * and one that hangs up has cost no cryptography. For that loop.
 */
final class HelloStack {
  /** A hello that offers this protocol does not wait. Anyone can, and gains only its place. */
  static final String URGENT = "chainmail-urgent";

  static final int PER_TURN = 4;

  /** More than any hello. Nothing else is sent before the server has answered. */
  private static final int MOST_HELD_BYTES = 4096;

  private static final long RETRY_MICROS = 10_000;

  private final EventLoop loop;
  private final BooleanSupplier hasRoom;
  private final ByteBuf urgent = Unpooled.wrappedBuffer(URGENT.getBytes(StandardCharsets.US_ASCII));
  private final SequencedSet<ChannelHandlerContext> waiting = new LinkedHashSet<>();
  private int begunThisTurn;
  private boolean turnIsDue;

  /** Only urgent handshakes begin while there is no room, so that those who are in are served. */
  HelloStack(EventLoop loop, BooleanSupplier hasRoom) {
    this.loop = loop;
    this.hasRoom = hasRoom;
  }

  /** Goes next to the socket. It passes on what it holds when it leaves the pipeline. */
  ChannelHandler newHolder() {
    return new ByteToMessageDecoder() {
      @Override
      protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        if (!context.channel().isActive()) {
          in.skipBytes(in.readableBytes());
        } else if (in.readableBytes() > MOST_HELD_BYTES || ByteBufUtil.indexOf(urgent, in) >= 0) {
          context.pipeline().remove(this);
        } else {
          waiting.add(context);
          beginSome();
        }
      }

      @Override
      protected void handlerRemoved0(ChannelHandlerContext context) {
        waiting.remove(context);
      }
    };
  }

  private void beginSome() {
    while (begunThisTurn < PER_TURN && !waiting.isEmpty() && hasRoom.getAsBoolean()) {
      ChannelHandlerContext newest = waiting.removeLast();
      if (newest.channel().isActive()) {
        begunThisTurn++;
        newest.pipeline().remove(newest.handler());
      }
    }
    if (!turnIsDue && (begunThisTurn > 0 || !waiting.isEmpty())) {
      turnIsDue = true;
      // Scheduled, so that the loop first serves its sockets.
      var _ =
          loop.schedule(
              this::nextTurn, begunThisTurn > 0 ? 100 : RETRY_MICROS, TimeUnit.MICROSECONDS);
    }
  }

  private void nextTurn() {
    turnIsDue = false;
    begunThisTurn = 0;
    beginSome();
  }
}
