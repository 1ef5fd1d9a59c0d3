package org.chainmail.wire.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts one small frame and hands it to the kernel, past the pipeline. Nearly every delivery is
 * alone on a connection that has been idle, where each queue and handler on the way costs cache
 * misses and gathers nothing. Confined to the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in exceptionCaught.
final class Shortcut {
  /** What one TLS record holds. */
  static final int MOST_BYTES = 16 << 10;

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Scratch(ByteBuffer[] plain, ByteBuffer sealed) {}

  private static final FastThreadLocal<Scratch> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected Scratch initialValue() {
          return new Scratch(
              new ByteBuffer[] {ByteBuffer.allocateDirect(MOST_BYTES)},
              ByteBuffer.allocateDirect(2 * MOST_BYTES));
        }
      };

  private final Channel channel;
  private final ChannelHandlerContext belowTls;
  private final SSLEngine engine;
  private final Socket socket;

  private Shortcut(Channel channel, ChannelHandlerContext tls, Socket socket) {
    this.channel = channel;
    this.belowTls = tls;
    this.engine = ((SslHandler) tls.handler()).engine();
    this.socket = socket;
  }

  /** Null where the transport does not expose its sockets. */
  static @Nullable Shortcut of(Channel channel) {
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    return tls != null && channel instanceof UnixChannel unix && unix.fd() instanceof Socket socket
        ? new Shortcut(channel, tls, socket)
        : null;
  }

  /** Gives false, having done nothing, if the frame would overtake anything. */
  boolean send(ServerFrame frame) {
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    if (queued == null || queued.totalPendingWriteBytes() > 0) {
      return false;
    }
    Scratch scratch = SCRATCH.get();
    ByteBuffer plain = frame.copyTo(scratch.plain[0].clear()).flip();
    ByteBuffer sealed = scratch.sealed.clear();
    try {
      engine.wrap(
          scratch.plain, 0, 1, sealed); // The other forms write to the engine's cold arrays.
      if (plain.hasRemaining()) {
        throw new IOException("TLS takes no more");
      }
      sealed.flip().position(socket.send(sealed, 0, sealed.limit()));
    } catch (IOException e) {
      channel.pipeline().fireExceptionCaught(e);
      return true;
    }
    if (sealed.hasRemaining()) {
      belowTls.writeAndFlush(
          channel.alloc().ioBuffer(sealed.remaining()).writeBytes(sealed), belowTls.voidPromise());
    }
    return true;
  }
}
