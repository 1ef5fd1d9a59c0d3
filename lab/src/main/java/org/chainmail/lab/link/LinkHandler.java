package org.chainmail.lab.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sits next to the socket, and passes one connection through an {@link EmulatedLink}. */
@SuppressWarnings("FutureReturnValueIgnored") // Each operation completes its caller's promise.
final class LinkHandler extends ChannelDuplexHandler {
  /** Past this much on its way down, the socket is not read, as when a TCP window is full. */
  private static final int WINDOW_BYTES = 4 << 20;

  /** About five short messages. */
  private static final int BRIEF_BYTES = 3000;

  /** Dialling, TLS, the upgrade and admission. */
  private static final int HANDSHAKE_TURNS = 4;

  private final EmulatedLink link;
  private final Channel channel;
  private final DelayLine<Runnable> up;

  private final DelayLine<Runnable> down;

  private @Nullable ChannelHandlerContext context;
  private @Nullable DirectReader direct;
  private Detour detour = Detour.NONE;
  private int sealedReadsComing;
  private int handshakeTurns;
  private boolean paused;
  private boolean silent;
  private boolean ended;

  LinkHandler(EmulatedLink link, Ticker ticker, Channel channel) {
    this.link = link;
    this.channel = channel;
    up =
        new DelayLine<>(ticker) {
          @Override
          Turn turnFor(int bytesDue) {
            return Turn.BRIEF;
          }

          @Override
          void release(Runnable operation) {
            operation.run();
          }

          @Override
          void afterBatch() {
            context().flush();
          }
        };
    down =
        new DelayLine<>(ticker) {
          @Override
          Turn turnFor(int bytesDue) {
            return nextTurn(bytesDue);
          }

          @Override
          void release(Runnable arrival) {
            arrival.run();
          }

          @Override
          void afterBatch() {
            endRead();
          }
        };
    // Otherwise the peer's close would end the channel before the bytes that it follows.
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    // Netty would ask for each next read through the whole pipeline, all of it cold in the cache.
    channel.config().setAutoRead(false).setRecvByteBufAllocator(ticker.reads());
  }

  void silence() {
    silent = true;
    down.drainTo(_ -> {});
  }

  void readThrough(DirectReader reader) {
    direct = reader;
  }

  void abandon() {
    context().close();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
  }

  /** The real handshake takes no time here, so the dial waits for an emulated one. */
  @Override
  public void connect(
      ChannelHandlerContext ctx,
      SocketAddress remote,
      SocketAddress local,
      ChannelPromise promise) {
    detour = link.detourTo(remote);
    long now = System.nanoTime();
    Runnable dial =
        () -> {
          if (!silent && !promise.isDone()) {
            ctx.connect(remote, local, promise);
          }
        };
    channel.closeFuture().addListener(_ -> promise.tryFailure(new IOException("the link is cut")));
    up.hold(arrivalUp(now, 0), () -> down.hold(arrivalDown(System.nanoTime(), 0), dial));
  }

  @Override
  public void write(ChannelHandlerContext ctx, Object message, ChannelPromise promise) {
    ByteBuf bytes = (ByteBuf) message;
    if (silent) {
      bytes.release();
      promise.trySuccess();
      return;
    }
    long now = System.nanoTime();
    long due = arrivalUp(now, bytes.readableBytes());
    link.noteWrite(due);
    if (up.isClear(due, now)) {
      ctx.write(bytes, promise);
    } else {
      up.hold(due, () -> ctx.write(bytes, ifUnfinished(promise)));
    }
  }

  @Override
  public void close(ChannelHandlerContext ctx, ChannelPromise promise) {
    if (silent) {
      channel.closeFuture().addListener(_ -> promise.trySuccess());
    } else {
      up.hold(arrivalUp(System.nanoTime(), 0), () -> ctx.close(ifUnfinished(promise)));
    }
  }

  @Override
  public void read(ChannelHandlerContext ctx) {} // The link decides when the socket is read.

  @Override
  public void channelActive(ChannelHandlerContext ctx) {
    readOn();
    ctx.fireChannelActive();
  }

  @Override
  public void channelRead(ChannelHandlerContext ctx, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    if (!silent) {
      int length = bytes.readableBytes();
      long now = System.nanoTime();
      long due = arrivalDown(now, length);
      link.noteRead(now, due);
      // Decrypting now, while the bytes are in the cache, leaves less to copy and to hold.
      Runnable arrival =
          direct != null && sealedReadsComing == 0
              ? direct.decrypt(bytes.internalNioBuffer(bytes.readerIndex(), length))
              : sealedArrival(ByteBufUtil.getBytes(bytes));
      if (down.isClear(due, now)) {
        handshakeTurns = HANDSHAKE_TURNS; // Without a delay there are no turns to count.
        arrival.run();
      } else {
        down.hold(due, length, arrival);
      }
    }
    bytes.release();
  }

  private Runnable sealedArrival(byte[] bytes) {
    sealedReadsComing++;
    return () -> {
      sealedReadsComing--;
      if (direct != null) {
        direct.decrypt(ByteBuffer.wrap(bytes)).run();
      } else {
        context().fireChannelRead(channel.alloc().ioBuffer(bytes.length).writeBytes(bytes));
      }
    };
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext ctx) {
    // A device that waits for its turn must not take that for the silence of its node.
    if (down.heldBytes() == 0 || down.isAwaitingTurn()) {
      completeRead();
    }
    readOn();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext ctx, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      afterDelay(ctx::close);
    } else {
      ctx.fireUserEventTriggered(event);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext ctx, Throwable cause) {
    afterDelay(() -> ctx.fireExceptionCaught(cause));
  }

  @Override
  public void channelInactive(ChannelHandlerContext ctx) {
    ended = true;
    down.drainTo(Runnable::run);
    up.drainTo(Runnable::run); // The writes fail, which releases them.
    ctx.fireChannelInactive();
  }

  private long arrivalUp(long nanoTime, int bytes) {
    return detour.arrival(link.arrivalUp(nanoTime, bytes));
  }

  private long arrivalDown(long nanoTime, int bytes) {
    return detour.arrival(link.arrivalDown(nanoTime, bytes));
  }

  /** A caller may give up while its operation is held, and Netty refuses a finished promise. */
  private ChannelPromise ifUnfinished(ChannelPromise promise) {
    return promise.isDone() ? channel.newPromise() : promise;
  }

  private void afterDelay(Runnable end) {
    if (!silent) {
      down.hold(arrivalDown(System.nanoTime(), 0), end);
    }
  }

  private Turn nextTurn(int bytesDue) {
    Turn ordinary = bytesDue > BRIEF_BYTES ? Turn.LONG : Turn.BRIEF;
    if (handshakeTurns < HANDSHAKE_TURNS) {
      ordinary = handshakeTurns++ == 0 ? Turn.DIAL : Turn.LONG;
    }
    return ordinary != Turn.BRIEF && link.isAwaited() ? Turn.AWAITED : ordinary;
  }

  private void completeRead() {
    if (direct != null) {
      direct.completeRead();
    } else {
      context().fireChannelReadComplete();
    }
  }

  private void endRead() {
    if (!silent && !ended) {
      completeRead();
      if (paused) {
        readOn();
      }
    }
  }

  private void readOn() {
    paused = silent || down.heldBytes() > WINDOW_BYTES;
    if (!paused) {
      context().read();
    }
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }
}
