package org.chainmail.lab.bench.worker;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.channel.SealedFrames;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.frames.push.PushExpander;
import org.chainmail.lab.bench.preload.SeededStore;
import org.chainmail.lab.link.DirectReader;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.transport.SealingCodec;
import org.jspecify.annotations.Nullable;

/** Sits next to a device on one of its connections, and sees each frame before it is sealed. */
@SuppressWarnings("FutureReturnValueIgnored") // A write completes its caller's promise.
final class FrameTap extends ChannelDuplexHandler implements DirectReader.Receiver {
  private final ServerRole server;
  private final FrameCounts counts;
  private final SharedFrames shared;
  private final Actor actor;

  /** Null where the core expands short pushes itself, as a full device's does. */
  private final @Nullable PushExpander expander;

  /** Whether the device has had frames of this read, and its core none. */
  private boolean sparedCore;

  private boolean reachedCore;
  private boolean mayReadDirectly = true;
  private @Nullable SealedFrames sealing;
  private @Nullable ChannelHandlerContext context;

  FrameTap(ServerRole server, FrameCounts counts, SharedFrames shared, Actor actor) {
    this.server = server;
    this.counts = counts;
    this.shared = shared;
    this.actor = actor;
    expander =
        server == ServerRole.RELAY && actor.store instanceof SeededStore
            ? new PushExpander()
            : null;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext added) {
    context = added;
    SealingCodec codec = added.pipeline().get(SealingCodec.class);
    sealing = codec == null ? null : codec.frames();
  }

  @Override
  public void channelRead(ChannelHandlerContext ctx, Object message) {
    if (!(message instanceof BinaryWebSocketFrame frame)) {
      ctx.fireChannelRead(message);
      return;
    }
    Runnable arrival = arrivalOfOpened(frame.content().nioBuffer());
    frame.release();
    arrival.run();
    if (mayReadDirectly) {
      mayReadDirectly = false;
      DirectReader.install(ctx.pipeline(), this);
    }
  }

  @Override
  public Runnable arrivalOf(ByteBuffer content) {
    if (sealing == null) {
      return arrivalOfOpened(content);
    }
    byte[] message = new byte[content.remaining()];
    content.get(message);
    try {
      return sealing.take(message).map(it -> arrivalOfOpened(ByteBuffer.wrap(it))).orElse(() -> {});
    } catch (Disconnect e) {
      return () -> context().fireExceptionCaught(e);
    }
  }

  private Runnable arrivalOfOpened(ByteBuffer content) {
    int kind = server == ServerRole.RELAY ? FrameCounts.kindOf(content) : 0;
    counts.onReceived(server, kind, content.remaining());
    SharedFrames.Frame whole =
        expander == null
            ? new SharedFrames.Frame(content)
            : kind == RelayFrame.SHORT_PUSH_FIELD_NUMBER
                ? shared.expand(content, expander)
                : shared.share(content);
    long dueNanos = actor.link.lastDueDownNanos();
    if (expander != null && whole.isSampled()) {
      Runnable noteHanded = actor.trace.onRead(whole.bytes);
      return () -> {
        noteHanded.run();
        onFrame(whole, dueNanos);
      };
    }
    return () -> onFrame(whole, dueNanos);
  }

  private void onFrame(SharedFrames.Frame frame, long dueNanos) {
    Runnable passToCore =
        () -> {
          reachedCore = true;
          context().fireChannelRead(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(frame.bytes)));
        };
    if (server == ServerRole.RELAY) {
      sparedCore = true;
      actor.trace.onFrame(dueNanos);
      actor.onRelayFrame(frame, passToCore);
    } else {
      passToCore.run();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext unused) {
    onReadComplete();
  }

  /** A core that is told of a read without a frame takes it for part of one. */
  @Override
  public void onReadComplete() {
    if (reachedCore || !sparedCore) {
      context().fireChannelReadComplete();
    }
    sparedCore = false;
    reachedCore = false;
  }

  @Override
  public void write(ChannelHandlerContext ctx, Object message, ChannelPromise promise) {
    ChannelPromise written = promise;
    if (message instanceof BinaryWebSocketFrame frame) {
      byte[] bytes =
          ByteBufUtil.getBytes(
              frame.content(),
              frame.content().readerIndex(),
              frame.content().readableBytes(),
              false);
      counts.onSent(server, bytes);
      written = server == ServerRole.RELAY ? actor.trace.onLeaving(bytes, promise) : promise;
    }
    ctx.write(message, written);
  }

  private ChannelHandlerContext context() {
    return Objects.requireNonNull(context);
  }
}
