package org.chainmail.wire.transport;

import com.google.common.cache.CacheBuilder;
import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.channel.Admission;
import org.chainmail.frames.channel.Greeting;
import org.chainmail.frames.channel.SuccessionFetch;
import org.chainmail.protocol.AuthorityKeys;

/** What connections do about a replacement of the authority's key. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in exceptionCaught.
public final class Successions {
  /**
   * One fetch serves all who share the keys. A slow one is joined for only so long, or a thief
   * could hold them all up.
   */
  private static final ConcurrentMap<AuthorityKeys, CompletableFuture<Void>> FETCHING =
      CacheBuilder.newBuilder()
          .weakKeys()
          .expireAfterWrite(Duration.ofSeconds(30))
          .<AuthorityKeys, CompletableFuture<Void>>build()
          .asMap();

  private Successions() {}

  public static void closeAtNext(Channel channel, AuthorityKeys keys) {
    Runnable closing = channel::close;
    keys.watch(closing);
    channel.closeFuture().addListener(_ -> keys.unwatch(closing));
  }

  /** Adopts any later succession that a server has. The result never fails. */
  static CompletableFuture<Void> fetch(
      AuthorityKeys keys, EventLoopGroup group, HostAndPort address, Route route) {
    CompletableFuture<Void> own = new CompletableFuture<>();
    CompletableFuture<Void> running = FETCHING.putIfAbsent(keys, own);
    if (running != null) {
      return running;
    }
    Runnable end =
        () -> {
          FETCHING.remove(keys, own);
          own.complete(null);
        };
    HostAndPort target = route.remap(address);
    ChannelFuture dial =
        Transport.client(group)
            .handler(pipeline(new SuccessionFetch(keys), route))
            .connect(target.getHost(), target.getPort());
    dial.addListener(
        _ -> {
          if (dial.isSuccess()) {
            dial.channel().closeFuture().addListener(_ -> end.run());
          } else {
            end.run();
          }
        });
    return own;
  }

  private static ChannelHandler pipeline(SuccessionFetch fetch, Route route) {
    WebSocketClientProtocolConfig upgrade =
        WebSocketClientProtocolConfig.newBuilder()
            .webSocketUri("ws://chainmail" + Greeting.PATH)
            .forceCloseTimeoutMillis(0)
            .build();
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        route.prepare(channel);
        channel
            .pipeline()
            .addLast(
                new ReadTimeoutHandler(Admission.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS),
                new HttpClientCodec(),
                new HttpObjectAggregator(Admission.UNADMITTED_FRAME_BYTES),
                new WebSocketClientProtocolHandler(upgrade),
                new Asker(fetch));
      }
    };
  }

  private static final class Asker extends SimpleChannelInboundHandler<WebSocketFrame> {
    private final SuccessionFetch fetch;

    Asker(SuccessionFetch fetch) {
      this.fetch = fetch;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == WebSocketClientProtocolHandler.ClientHandshakeStateEvent.HANDSHAKE_COMPLETE) {
        ask(context);
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame part) {
      if (fetch.wantsMoreAfter(ByteBufUtil.getBytes(part.content()))) {
        ask(context);
      } else {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close(); // The caller reports why it did not trust the server.
    }

    private static void ask(ChannelHandlerContext context) {
      context.writeAndFlush(
          new BinaryWebSocketFrame(Unpooled.wrappedBuffer(SuccessionFetch.request())));
    }
  }
}
