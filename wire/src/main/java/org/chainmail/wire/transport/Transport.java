package org.chainmail.wire.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.util.concurrent.TimeUnit;

/** Event loops and sockets: epoll where there is one, and NIO elsewhere. */
public final class Transport {

  private static final boolean EPOLL = Epoll.isAvailable();

  /** Room for a whole node's devices to return at once. The kernel may cap it. */
  private static final int ACCEPT_BACKLOG = 16_384;

  private Transport() {}

  static boolean exposesSockets() {
    return EPOLL;
  }

  /** The threads are daemons. */
  public static EventLoopGroup newGroup(String name, int threads) {
    return newGroup(name, threads, DefaultSelectStrategyFactory.INSTANCE);
  }

  /** With a say in how its threads wait for their sockets. */
  public static EventLoopGroup newGroup(String name, int threads, SelectStrategyFactory waiting) {
    return new MultiThreadIoEventLoopGroup(
        threads, new DefaultThreadFactory(name, true), ioHandlers(waiting));
  }

  private static IoHandlerFactory ioHandlers(SelectStrategyFactory waiting) {
    return EPOLL
        ? EpollIoHandler.newFactory(0, waiting)
        : NioIoHandler.newFactory(SelectorProvider.provider(), waiting);
  }

  /** Closes the group's channels and waits for its threads, so never call it from one of them. */
  public static void shutDown(EventLoopGroup group) {
    group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  public static Bootstrap client(EventLoopGroup group) {
    return new Bootstrap()
        .group(group)
        .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
        .resolver(HostLookup.SYSTEM)
        .option(ChannelOption.TCP_NODELAY, true);
  }

  /**
   * Keeps at most so many sockets that have not been {@linkplain UnprovenSockets#admit admitted}.
   */
  public static ServerBootstrap server(EventLoopGroup group, int mostStrangers) {
    ServerBootstrap bootstrap =
        new ServerBootstrap()
            .group(group)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .handler(new UnprovenSockets(mostStrangers))
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.SO_KEEPALIVE, true);
    if (EPOLL) {
      // One in each turn, as by default. But this number can be raised once it listens.
      bootstrap.option(
          ChannelOption.RECVBUF_ALLOCATOR,
          new ServerChannelRecvByteBufAllocator()
              .respectMaybeMoreData(false)
              .maxMessagesPerRead(1));
      // The kernel finds a vanished peer in two minutes, with no timer for each connection here.
      bootstrap
          .childOption(EpollChannelOption.TCP_KEEPIDLE, 60)
          .childOption(EpollChannelOption.TCP_KEEPINTVL, 15)
          .childOption(EpollChannelOption.TCP_KEEPCNT, 4)
          .childOption(EpollChannelOption.TCP_USER_TIMEOUT, 120_000);
    }
    return bootstrap;
  }

  /** How many packets the kernel has sent again on this connection, or 0 where it does not say. */
  public static long retransmissions(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? socket.tcpInfo().totalRetrans()
        : 0;
  }

  /** An address to listen on. */
  @SuppressWarnings("AddressSelection") // A listener takes one address.
  public static InetSocketAddress address(String host, int port) {
    return new InetSocketAddress(host, port);
  }

  /** Returns the listening channel, or fails with a message that names the address. */
  public static Channel bind(ServerBootstrap bootstrap, InetSocketAddress address)
      throws IOException {
    ChannelFuture bound = bootstrap.bind(address).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
    return bound.channel();
  }

  /** A browser sends every cookie of the hospital's domain, though none of them is ours. */
  public static HttpServerCodec browserCodec() {
    return new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(64 << 10));
  }
}
