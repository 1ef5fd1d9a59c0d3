package org.chainmail.wire.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Utf8;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.chainmail.wire.transport.Tls;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.UnprovenSockets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves requests in text to those who have a bearer token. Without TLS, only on loopback. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in exceptionCaught.
public final class HttpService implements AutoCloseable {
  public static final int LARGE_BODY_BYTES = 1 << 20;
  public static final int LARGE_BODIES_AT_ONCE = 4;

  private static final Logger LOG = LoggerFactory.getLogger(HttpService.class);
  private static final int MOST_STRANGERS = 1024;
  private static final int IDLE_SECONDS = 120;

  /** The body is empty if it is cut short, or is not UTF-8. */
  public record Request(
      String method, String uri, HttpHeaders headers, Set<String> scopes, Optional<String> body) {}

  public record Response(int status, String type, String body, Map<String, String> headers) {}

  public interface Handler {
    /** On a virtual thread of its own. */
    Response answer(Request request);

    /** For 400, 401, 413, 500 or 503. It must not block. */
    Response error(int status, String why);

    int mostBodyBytes(String uri);
  }

  private final Handler handler;
  private final Tokens tokens;
  private final Semaphore largeBodies = new Semaphore(LARGE_BODIES_AT_ONCE);
  private final EventLoopGroup loop = Transport.newGroup("http", 2);
  private final URI url;

  public HttpService(Handler handler, Tokens tokens, int port, Optional<Tls> tls)
      throws IOException {
    this.handler = handler;
    this.tokens = tokens;
    ChannelInitializer<Channel> caller =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel socket) {
            tls.ifPresent(it -> socket.pipeline().addLast(it.newHandler(socket.alloc())));
            Door door = new Door();
            socket
                .pipeline()
                .addLast(
                    new IdleStateHandler(0, 0, IDLE_SECONDS),
                    new HttpServerCodec(),
                    door,
                    new HttpObjectAggregator(Integer.MAX_VALUE),
                    new Calls(door));
          }
        };
    try {
      InetSocketAddress wanted = Transport.address(tls.isPresent() ? "0.0.0.0" : "127.0.0.1", port);
      InetSocketAddress address =
          (InetSocketAddress)
              Transport.bind(Transport.server(loop, MOST_STRANGERS).childHandler(caller), wanted)
                  .localAddress();
      url = URI.create((tls.isPresent() ? "https" : "http") + "://localhost:" + address.getPort());
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** On this machine, with no path. */
  public URI url() {
    return url;
  }

  @Override
  public void close() {
    Transport.shutDown(loop);
  }

  private static FullHttpResponse encode(Response answer, boolean staysOpen) {
    byte[] body = answer.body.getBytes(UTF_8);
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(answer.status),
            Unpooled.wrappedBuffer(body));
    HttpHeaders headers = response.headers();
    headers.set(HttpHeaderNames.CONTENT_TYPE, answer.type);
    headers.set(HttpHeaderNames.CACHE_CONTROL, "no-store");
    switch (answer.status) {
      case 401 -> headers.set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      case 503 -> headers.set(HttpHeaderNames.RETRY_AFTER, 5);
      default -> {}
    }
    answer.headers.forEach(headers::set);
    HttpUtil.setContentLength(response, body.length);
    HttpUtil.setKeepAlive(response, staysOpen);
    return response;
  }

  /** Judges a request as it comes, so that nothing is held for a stranger or past a limit. */
  private final class Door extends ChannelInboundHandlerAdapter {
    private boolean shut;
    private Set<String> scopes = Set.of();
    private int mostBytes;
    private long bytes;
    private boolean holdsRoom;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (!shut && message instanceof HttpRequest head) {
        refusalOf(head, context.channel()).ifPresent(why -> turnAway(context, why));
      }
      if (!shut && message instanceof HttpContent piece) {
        bytes += piece.content().readableBytes();
        refusalOf(bytes).ifPresent(why -> turnAway(context, why));
      }
      if (shut) {
        ReferenceCountUtil.release(message);
      } else {
        context.fireChannelRead(message);
      }
    }

    private Optional<Response> refusalOf(HttpRequest head, Channel socket) {
      if (head.decoderResult().isFailure()) {
        return Optional.of(handler.error(400, "that is not HTTP, or its head is too long"));
      }
      Optional<Set<String>> granted =
          tokens.scopesOf(head.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
      if (granted.isEmpty()) {
        return Optional.of(handler.error(401, "that needs the right bearer token"));
      }
      UnprovenSockets.admit(socket);
      scopes = granted.get();
      mostBytes = handler.mostBodyBytes(head.uri());
      bytes = 0;
      return refusalOf(HttpUtil.getContentLength(head, 0L));
    }

    private Optional<Response> refusalOf(long length) {
      if (length > mostBytes) {
        return Optional.of(handler.error(413, "a body is " + mostBytes + " bytes at most"));
      }
      if (length > LARGE_BODY_BYTES && !holdsRoom) {
        holdsRoom = largeBodies.tryAcquire();
        if (!holdsRoom) {
          return Optional.of(handler.error(503, "too many large requests are under way"));
        }
      }
      return Optional.empty();
    }

    /** Closing at once would reset a caller that is still sending, before it has read why. */
    private void turnAway(ChannelHandlerContext context, Response why) {
      shut = true;
      context.writeAndFlush(encode(why, false));
      context.executor().schedule(() -> context.close(), 2, TimeUnit.SECONDS);
    }

    /** Gives what frees the room that the request just read has taken. */
    Runnable handOverRoom() {
      Runnable free = holdsRoom ? largeBodies::release : () -> {};
      holdsRoom = false;
      return free;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      handOverRoom().run();
      context.fireChannelInactive();
    }
  }

  /** Answers one connection's requests in order, and reads no more meanwhile. */
  private final class Calls extends SimpleChannelInboundHandler<FullHttpRequest> {
    private final Door door;
    private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

    Calls(Door door) {
      this.door = door;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest http) {
      byte[] body = ByteBufUtil.getBytes(http.content());
      boolean isWhole = http.decoderResult().isSuccess();
      Set<String> scopes = door.scopes;
      Runnable freeRoom = door.handOverRoom();
      boolean staysOpen = HttpUtil.isKeepAlive(http);
      context.channel().config().setAutoRead(false);
      last =
          last.thenRunAsync(
              () -> {
                Optional<String> text =
                    isWhole && Utf8.isWellFormed(body)
                        ? Optional.of(new String(body, UTF_8))
                        : Optional.empty();
                Response response =
                    answer(
                        new Request(
                            http.method().name(), http.uri(), http.headers(), scopes, text));
                freeRoom.run();
                context
                    .writeAndFlush(encode(response, staysOpen))
                    .addListener(
                        _ -> {
                          if (staysOpen) {
                            context.channel().config().setAutoRead(true);
                          } else {
                            context.close();
                          }
                        });
              },
              Thread::startVirtualThread);
    }

    private Response answer(Request request) {
      try {
        return handler.answer(request);
      } catch (RuntimeException | OutOfMemoryError e) {
        LOG.error("Could not serve a {}", request.method(), e);
        return handler.error(500, "the server failed: see its log");
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent && last.isDone()) {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
