package org.chainmail.wire.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.Protos;
import org.chainmail.frames.channel.Admission;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.channel.SealedFrames;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A WebSocket of binary frames. Any thread may write, though it is cheapest on {@code
 * channel().eventLoop()}. Writes wait for a flush, which is the costly part; they are dropped once
 * the connection has closed. A writer bounds what it queues by watching {@link #isWritable}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in exceptionCaught.
public final class Connection {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** Closing a socket that the peer is still writing to would reset it, and lose the reason. */
  private static final long LINGER_MILLIS = 2000;

  public interface Opener {
    FrameHandler handlerFor(Connection connection) throws Disconnect;
  }

  interface Step {
    void run() throws Disconnect;
  }

  private final Channel channel;
  private @Nullable FrameHandler handler;
  private @Nullable Future<?> deadline;
  private boolean upgraded;
  private @Nullable DirectWriter shortcut;
  private @Nullable SealedFrames sealing;
  private @Nullable Disconnect failure;
  private boolean admissionOwed;
  private volatile boolean closed;

  Connection(Channel channel) {
    this.channel = channel;
  }

  /**
   * For a channel whose ends need no handshake, such as a simulation's. On its event loop.
   *
   * @param open may write at once, or throw a {@link Disconnect} to refuse
   */
  public static Connection over(Channel channel, Opener open) {
    Connection connection = new Connection(channel);
    channel
        .pipeline()
        .addLast(
            new WebSocket13FrameEncoder(false),
            new WebSocket13FrameDecoder(decoderConfig(false, Limits.FRAME_BYTES)),
            connection.new Events());
    connection.upgraded = true;
    try {
      connection.handOver(open.handlerFor(connection));
      connection.flush();
    } catch (Disconnect refusal) {
      connection.closeNow(refusal);
    }
    return connection;
  }

  public Channel channel() {
    return channel;
  }

  /** Whom a client has reached. */
  public ServerName server() {
    return Tls.peer(channel);
  }

  public boolean isOpen() {
    return !closed;
  }

  /** False while more than the channel's high water mark waits to be sent. */
  public boolean isWritable() {
    return isClear() || channel.isWritable();
  }

  /** True only if the kernel has all that was written. Far cheaper than asking the channel. */
  public boolean isClear() {
    return shortcut != null && shortcut.isClear();
  }

  /** On the event loop. Brings what a send will need into the cache. The result means nothing. */
  public long touch() {
    return (shortcut == null ? 0 : shortcut.touch()) + (sealing == null ? 0 : sealing.touch());
  }

  /** Takes over one reference to the buffer. */
  public void write(ByteBuf frame) {
    if (closed) {
      frame.release();
    } else {
      confirmAdmission();
      channel.write(new BinaryWebSocketFrame(frame), channel.voidPromise());
    }
  }

  /** The array may be written to many connections, and must not change afterwards. */
  public void write(byte[] frame) {
    write(Unpooled.wrappedBuffer(frame));
  }

  public void write(MessageLite frame) {
    write(frame.toByteArray());
  }

  /** On the event loop. As writes and a flush, and cheaper for a server. */
  public void send(List<ByteString> frames) {
    if (closed) {
      return;
    }
    confirmAdmission();
    if (shortcut == null || !shortcut.takes(frames)) {
      frames.forEach(frame -> write(Unpooled.wrappedBuffer(frame.asReadOnlyByteBuffer())));
      flush();
    } else {
      shortcut.send(sealing == null ? frames : sealed(frames, sealing));
    }
  }

  private static List<ByteString> sealed(List<ByteString> frames, SealedFrames sealing) {
    List<ByteString> sealed = new ArrayList<>(frames.size());
    for (ByteString frame : frames) {
      sealing.messagesOf(frame.toByteArray()).forEach(it -> sealed.add(Protos.bytes(it)));
    }
    return sealed;
  }

  public void flush() {
    channel.flush();
  }

  public void send(byte[] frame) {
    write(frame);
    flush();
  }

  public void send(MessageLite frame) {
    send(frame.toByteArray());
  }

  public void close() {
    close(new Disconnect(Disconnect.Reason.CLOSED, "the connection was closed"));
  }

  /** Sends what was written, then the reason. The handler hears of it later, never in this call. */
  public void close(Disconnect why) {
    try {
      channel.eventLoop().execute(() -> closeNow(why));
    } catch (RejectedExecutionException e) {
      LOG.trace("An event loop that stops closes its channels itself", e);
    }
  }

  static WebSocketDecoderConfig decoderConfig(boolean atServer, int frameBytes) {
    return WebSocketDecoderConfig.newBuilder()
        .expectMaskedFrames(atServer)
        .maxFramePayloadLength(frameBytes)
        .closeOnProtocolViolation(false)
        .build();
  }

  /** The last handler of the pipeline. */
  ChannelHandler open(FrameHandler handshake) {
    handler = handshake;
    startHandshakeStep();
    return new Events();
  }

  /**
   * In a storm every step waits in a queue, and one deadline for all would waste the first ones.
   */
  void startHandshakeStep() {
    if (!closed) {
      cancelDeadline();
      closeAfter(Admission.TIMEOUT, "a step of the handshake took");
    }
  }

  void markUpgraded() {
    startHandshakeStep();
    upgraded = true;
  }

  /** From now on each message is sealed. */
  void sealWith(SealedFrames frames) {
    startHandshakeStep();
    sealing = frames;
    ChannelPipeline pipeline = channel.pipeline();
    pipeline.addBefore(pipeline.context(Events.class).name(), null, new SealingCodec(frames));
  }

  /** As a browser's is. */
  public boolean isSealed() {
    return sealing != null;
  }

  /** A gate may write or refuse, so the frame that admits waits until it is known to be true. */
  void oweAdmission() {
    admissionOwed = true;
    shortcut = DirectWriter.of(channel);
  }

  void confirmAdmission() {
    if (admissionOwed && channel.eventLoop().inEventLoop()) {
      admissionOwed = false;
      channel.write(new BinaryWebSocketFrame(), channel.voidPromise());
    }
  }

  /**
   * Changes event loops once the present read has ended, and goes on there unless the connection
   * has closed meanwhile. The peer must have nothing more to say until then.
   */
  void moveTo(EventLoop loop, Step then) {
    cancelDeadline();
    channel.config().setAutoRead(false);
    channel
        .deregister()
        .addListener(
            _ -> {
              if (!closed && channel.isActive()) {
                loop.register(channel).addListener(moved -> onMoved(moved.isSuccess(), then));
              } else {
                channel.close();
              }
            });
  }

  private void onMoved(boolean registered, Step then) {
    if (!registered) {
      return; // The server is stopping, and Netty has closed the socket.
    }
    channel.config().setAutoRead(true);
    try {
      then.run();
    } catch (Disconnect | RuntimeException e) {
      channel.pipeline().fireExceptionCaught(e);
    }
  }

  void handOver(FrameHandler next) {
    cancelDeadline();
    handler = next;
  }

  void closeAfter(Duration limit, String what) {
    closeAfter(
        limit,
        new Disconnect(Disconnect.Reason.TIMED_OUT, what + " over " + limit.toSeconds() + " s"));
  }

  void closeAfter(Duration limit, Disconnect why) {
    deadline =
        channel.eventLoop().schedule(() -> closeNow(why), limit.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** On the event loop, and outside any call to the handler. */
  void closeNow(Disconnect why) {
    if (closed) {
      return;
    }
    if (upgraded && channel.isActive() && why.reason() != Disconnect.Reason.LOST) {
      channel.writeAndFlush(Disconnects.toFrame(why));
      finish(why);
      deadline =
          channel.eventLoop().schedule(() -> channel.close(), LINGER_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      finish(why);
      channel.close();
    }
  }

  private void finish(Disconnect why) {
    closed = true;
    cancelDeadline();
    FrameHandler last = handler;
    handler = null;
    if (last != null) {
      last.onClose(why);
    }
  }

  private void cancelDeadline() {
    if (deadline != null) {
      deadline.cancel(false);
      deadline = null;
    }
  }

  /** A whole binary message that has passed the pipeline by. */
  void onMessage(byte[] message) throws IOException {
    if (handler != null && failure == null) {
      handler.onFrame(Unpooled.wrappedBuffer(sealing == null ? message : sealing.open(message)));
    }
  }

  void onReadComplete() {
    if (handler != null) {
      handler.onReadComplete();
    }
  }

  private final class Events extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
      try {
        if (message instanceof CloseWebSocketFrame frame) {
          finish(Disconnects.fromFrame(frame));
          channel.close();
        } else if (handler != null && failure == null) {
          dispatch(message, handler);
        }
      } finally {
        ReferenceCountUtil.release(message);
      }
    }

    private void dispatch(Object message, FrameHandler handler) throws IOException {
      switch (message) {
        case BinaryWebSocketFrame frame -> handler.onFrame(frame.content());
        case PingWebSocketFrame ping -> {
          handler.onPing();
          if (channel.isWritable()) {
            channel.writeAndFlush(new PongWebSocketFrame(ping.content().retain()));
          }
        }
        case PongWebSocketFrame _ -> handler.onPong();
        default -> throw new MalformedException("only binary frames are understood");
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent tls && tls.isSuccess() && !upgraded) {
        startHandshakeStep();
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      onReadComplete();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (handler != null) {
        handler.onWritabilityChanged();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      finish(
          failure != null
              ? failure
              : new Disconnect(Disconnect.Reason.LOST, "the connection was lost"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable thrown) {
      Disconnect why = Disconnects.fromFailure(thrown);
      if (why.reason() == Disconnect.Reason.INTERNAL_ERROR) {
        LOG.error("Closing the connection with {}", channel.remoteAddress(), thrown);
      }
      failure = Objects.requireNonNullElse(failure, why);
      close(why); // Later, because a write by the handler itself may have brought us here.
    }
  }
}
