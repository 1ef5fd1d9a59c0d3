package org.chainmail.wire.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.chainmail.frames.channel.Greeting;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.identity.TlsCredentials;
import org.jspecify.annotations.Nullable;

/** Accepts WebSockets from peers that prove a certified key, and hands them to a gate. */
public final class WebSocketServer implements AutoCloseable {
  /** Room for a whole node's devices to return at once. */
  private static final int MOST_HANDSHAKES = 16_384;

  private static final int ACCEPTS_AT_A_TIME = 256;

  private final Map<EventLoop, HelloStack> hellos = new ConcurrentHashMap<>();
  private volatile @Nullable BooleanSupplier roomForHellos;
  private final ChannelGroup connections;
  private final Channel listener;

  /** For the authority, which has TLS credentials but no certificate of its own. */
  public WebSocketServer(
      Supplier<TlsCredentials> credentials,
      Greeting.ServerKey key,
      Optional<PublicTls> forBrowsers,
      Trust trust,
      InetSocketAddress address,
      EventLoopGroup group,
      Gate gate)
      throws IOException {
    this(credentials, trust.keys()::isBehind, key, forBrowsers, trust, address, group, gate);
  }

  /**
   * In the middle of a succession it takes nobody, since the two ends might trust different keys.
   */
  private WebSocketServer(
      Supplier<TlsCredentials> credentials,
      BooleanSupplier isChangingKeys,
      Greeting.ServerKey key,
      Optional<PublicTls> forBrowsers,
      Trust trust,
      InetSocketAddress address,
      EventLoopGroup group,
      Gate gate)
      throws IOException {
    Tls tls = Tls.server(credentials);
    UnfinishedMessages unfinished = new UnfinishedMessages();
    ChannelGroup accepted = new DefaultChannelGroup(group.next(), true);
    ChannelInitializer<Channel> initializer =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            accepted.add(channel);
            if (isChangingKeys.getAsBoolean()) {
              var _ = channel.close();
              return;
            }
            BooleanSupplier hasRoom = roomForHellos;
            if (hasRoom != null) {
              HelloStack stack =
                  hellos.computeIfAbsent(
                      channel.eventLoop(), loop -> new HelloStack(loop, hasRoom));
              channel.pipeline().addLast(stack.newHolder());
            }
            channel.pipeline().addLast(new TlsChoice(tls, forBrowsers));
            new ServerHandshake(new Connection(channel), key, trust, gate, unfinished).install();
          }
        };
    connections = accepted;
    listener =
        Transport.bind(Transport.server(group, MOST_HANDSHAKES).childHandler(initializer), address);
    // One by one, since a group that has been closed closes every later channel too.
    Runnable dropAll =
        () -> {
          for (Channel channel : accepted) {
            var _ = channel.close();
          }
        };
    trust.keys().watch(dropAll);
    var _ = listener.closeFuture().addListener(_ -> trust.keys().unwatch(dropAll));
  }

  /** Port 0 picks a free one. The caller keeps the group, and shuts it down after this. */
  public static WebSocketServer start(
      Identity identity, InetSocketAddress address, EventLoopGroup group, Gate gate)
      throws IOException {
    return start(identity, Optional.empty(), address, group, gate);
  }

  /** Without a certificate for them, browsers come through a proxy or from this machine. */
  public static WebSocketServer start(
      Identity identity,
      Optional<PublicTls> forBrowsers,
      InetSocketAddress address,
      EventLoopGroup group,
      Gate gate)
      throws IOException {
    return new WebSocketServer(
        identity::tls,
        identity::needsTlsOfSuccessor,
        Greeting.ServerKey.of(identity.signer()),
        forBrowsers,
        identity.trust(),
        address,
        group,
        gate);
  }

  /**
   * From now on, sockets from such addresses pass any crowd that waits for a handshake. Once only.
   */
  public void favour(Predicate<InetAddress> source) {
    listener
        .pipeline()
        .addFirst(
            new AcceptQueue(
                socket ->
                    socket.remoteAddress() instanceof InetSocketAddress peer
                        && source.test(peer.getAddress()),
                listener.pipeline().get(UnprovenSockets.class).cedeRoom(4 * MOST_HANDSHAKES)));
  }

  /**
   * From now on, {@linkplain Route#isUrgent urgent dials} pass any crowd that waits for a
   * handshake. While descriptors are short the crowd stays with the kernel, where nobody can pass
   * it. Once only.
   */
  public void letUrgentDialsPass(BooleanSupplier hasRoomForOthers) {
    roomForHellos = hasRoomForOthers;
    UnprovenSockets sockets = listener.pipeline().get(UnprovenSockets.class);
    DefaultMaxMessagesRecvByteBufAllocator accepts = listener.config().getRecvByteBufAllocator();
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelReadComplete(ChannelHandlerContext context) {
                accepts.maxMessagesPerRead(
                    sockets.hasRoomFor(2 * ACCEPTS_AT_A_TIME) ? ACCEPTS_AT_A_TIME : 1);
                context.fireChannelReadComplete();
              }
            });
  }

  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Open sockets, admitted or not. */
  public int connections() {
    return connections.size();
  }

  public void dropConnections() {
    var _ = connections.disconnect();
  }

  /** Stops listening, drops every connection and waits, so never call it on an event loop. */
  public void stopListening() {
    listener.close().awaitUninterruptibly();
  }

  @Override
  public void close() {
    stopListening();
    connections.close().awaitUninterruptibly();
  }
}
