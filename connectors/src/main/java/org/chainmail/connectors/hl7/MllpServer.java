package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.util.concurrent.MoreExecutors;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.DelimiterBasedFrameDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.chainmail.wire.transport.Tls;

/** Takes messages framed by MLLP, and answers each connection's one at a time, in order. */
public final class MllpServer implements AutoCloseable {
  private static final int MOST_BYTES = 16 << 20;
  private static final int MOST_CONNECTIONS = 64;
  private static final byte[] START = {0x0b};
  private static final Pattern START_OF_A_MESSAGE =
      Pattern.compile("\\x0b" + Hl7Message.OPENING + "MSH\\p{Punct}{5}");
  private static final byte[] END = {0x1c, 0x0d};

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

  /** The one that was heard longest ago is first. Only the loop touches it. */
  private final Map<Sender, Channel> open = new LinkedHashMap<>();

  private final UnaryOperator<byte[]> answerer;
  private final Consumer<String> log;

  /** The answerer may block. */
  public MllpServer(UnaryOperator<byte[]> answerer, Consumer<String> log) {
    this.answerer = answerer;
    this.log = log;
  }

  /** Without TLS, only on loopback. */
  public InetSocketAddress listen(int port, Optional<Tls> tls) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    tls.ifPresent(it -> channel.pipeline().addLast(it.newHandler(channel.alloc())));
                    channel
                        .pipeline()
                        .addLast(
                            new DelimiterBasedFrameDecoder(
                                MOST_BYTES, true, false, Unpooled.wrappedBuffer(END)),
                            new Sender());
                  }
                })
            .bind(
                tls.isPresent()
                    ? new InetSocketAddress(port)
                    : new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "Cannot listen on port %d: %s.".formatted(port, bound.cause().getMessage()));
    }
    return (InetSocketAddress) bound.channel().localAddress();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** From the last start, since a sender may have begun again midway. */
  private static byte[] messageIn(byte[] frame) {
    String bytes = new String(frame, ISO_8859_1);
    int start =
        START_OF_A_MESSAGE
            .matcher(bytes)
            .results()
            .mapToInt(MatchResult::start)
            .max()
            .orElse(bytes.indexOf(START[0]));
    return Arrays.copyOfRange(frame, start + 1, frame.length);
  }

  /** Senders leave connections behind, and those must not keep a result out. */
  private void closeTheIdlest() {
    open.keySet().stream()
        .filter(it -> it.unanswered == 0)
        .min(Comparator.comparing(it -> it.hasSpoken))
        .map(open::remove)
        .ifPresent(
            channel -> {
              log.accept(
                  "Closing the idle connection from %s, to make room."
                      .formatted(channel.remoteAddress()));
              var _ = channel.close();
            });
  }

  private final class Sender extends SimpleChannelInboundHandler<ByteBuf> {
    private final Executor inOrder =
        MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
    private int unanswered;
    private boolean hasSpoken;

    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (open.size() == MOST_CONNECTIONS) {
        closeTheIdlest();
      }
      if (open.size() < MOST_CONNECTIONS) {
        open.put(this, context.channel());
        var _ = context.channel().closeFuture().addListener(_ -> open.remove(this));
      } else {
        exceptionCaught(context, new IOException(MOST_CONNECTIONS + " others await their answers"));
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      hasSpoken = true;
      if (open.remove(this) != null) {
        open.put(this, context.channel());
      }
      byte[] message = messageIn(ByteBufUtil.getBytes(frame));
      answer(context, () -> answerer.apply(message));
    }

    private void answer(ChannelHandlerContext context, Supplier<byte[]> answer) {
      unanswered++;
      context.channel().config().setAutoRead(false);
      inOrder.execute(
          () -> {
            var _ =
                context
                    .writeAndFlush(Unpooled.wrappedBuffer(START, answer.get(), END))
                    .addListener(_ -> context.channel().config().setAutoRead(--unanswered == 0));
          });
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        inOrder.execute(
            () -> {
              var _ =
                  context
                      .writeAndFlush(Unpooled.EMPTY_BUFFER)
                      .addListener(ChannelFutureListener.CLOSE);
            });
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Object peer = context.channel().remoteAddress();
      if (cause instanceof TooLongFrameException) {
        Rejection tooLong = Rejection.error("it has over %d MiB".formatted(MOST_BYTES >> 20));
        log.accept("A message from %s is refused: %s.".formatted(peer, tooLong.getMessage()));
        answer(context, () -> new Hl7Message(new byte[0]).rejected(tooLong));
      } else {
        log.accept("Closing the connection from %s: %s".formatted(peer, cause.getMessage()));
        var _ = context.close();
      }
    }
  }
}
