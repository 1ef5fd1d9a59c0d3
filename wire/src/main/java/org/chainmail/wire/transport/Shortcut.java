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
import java.util.List;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts frames and hands them to the kernel, past the pipeline. Nearly every delivery is alone
 * on a connection that has been idle, where each queue and handler on the way costs cache misses
 * and gathers nothing. A race brings hundreds at once, and each would cost a buffer. Confined to
 * the channel's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in exceptionCaught.
final class Shortcut {
  static final int MOST_BYTES = 1 << 20;

  private static final int RECORD_BYTES = 16 << 10;

  /** The engine's other forms of wrap write to arrays of its own, which are cold. */
  private static final class Scratch {
    final ByteBuffer plain = ByteBuffer.allocateDirect(RECORD_BYTES);
    final ByteBuffer[] sources = {plain};
    final ByteBuffer sealed = ByteBuffer.allocateDirect(MOST_BYTES + 2 * RECORD_BYTES);
  }

  private static final FastThreadLocal<Scratch> SCRATCH =
      new FastThreadLocal<>() {
        @Override
        protected Scratch initialValue() {
          return new Scratch();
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

  /** Gives false, having done nothing, if the frames are too long or would overtake anything. */
  boolean send(List<ServerFrame> frames) {
    ChannelOutboundBuffer queued = channel.unsafe().outboundBuffer();
    if (queued == null || queued.totalPendingWriteBytes() > 0 || lengthOf(frames) > MOST_BYTES) {
      return false;
    }
    ByteBuffer sealed;
    try {
      sealed = seal(frames);
      sealed.position(socket.send(sealed, 0, sealed.limit()));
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

  private static long lengthOf(List<ServerFrame> frames) {
    long bytes = 0;
    for (int i = 0; i < frames.size(); i++) {
      bytes += frames.get(i).length();
    }
    return bytes;
  }

  /** Into as few records as hold them. */
  private ByteBuffer seal(List<ServerFrame> frames) throws IOException {
    Scratch scratch = SCRATCH.get();
    scratch.plain.clear();
    scratch.sealed.clear();
    for (int i = 0; i < frames.size(); i++) {
      ServerFrame frame = frames.get(i);
      for (int done = 0; done < frame.length(); done += frame.copyTo(scratch.plain, done)) {
        if (!scratch.plain.hasRemaining()) {
          sealRecord(scratch);
        }
      }
    }
    sealRecord(scratch);
    return scratch.sealed.flip();
  }

  private void sealRecord(Scratch scratch) throws IOException {
    scratch.plain.flip();
    engine.wrap(scratch.sources, 0, 1, scratch.sealed);
    if (scratch.plain.hasRemaining()) {
      throw new IOException("TLS takes no more");
    }
    scratch.plain.clear();
  }
}
