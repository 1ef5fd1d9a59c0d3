package org.chainmail.scim;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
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
import io.netty.handler.codec.http.HttpHeaderNames;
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
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.transport.Tls;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.UnprovenSockets;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves SCIM 2.0 over HTTP, as an operator of the authority. It stores nothing itself. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write ends in exceptionCaught.
public final class ScimServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ScimServer.class);

  /** A group of the whole staff fits. */
  private static final int BODY_BYTES = 6 << 20;

  private static final int MOST_STRANGERS = 256;

  /** Longer than the authority may keep a request waiting. */
  private static final int IDLE_SECONDS = 120;

  private final Endpoints endpoints;
  private final Tokens tokens;
  private final Optional<Tls> tls;
  private final Consumer<String> log;
  private final EventLoopGroup loop = Transport.newGroup("scim", 2);
  private final InetSocketAddress address;

  /** Without TLS it listens only on loopback. {@code log} hears of what is refused. */
  public ScimServer(
      AuthorityClient authority, Tokens tokens, int port, Optional<Tls> tls, Consumer<String> log)
      throws IOException {
    this.tokens = tokens;
    this.tls = tls;
    this.log = log;
    endpoints = new Endpoints(authority);
    ChannelInitializer<Channel> caller =
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel socket) {
            tls.ifPresent(it -> socket.pipeline().addLast(it.newHandler(socket.alloc())));
            socket
                .pipeline()
                .addLast(
                    new IdleStateHandler(0, 0, IDLE_SECONDS),
                    new HttpServerCodec(),
                    new Door(),
                    new HttpObjectAggregator(BODY_BYTES),
                    new Calls());
          }
        };
    try {
      InetSocketAddress wanted = Transport.address(tls.isPresent() ? "0.0.0.0" : "127.0.0.1", port);
      address =
          (InetSocketAddress)
              Transport.bind(Transport.server(loop, MOST_STRANGERS).childHandler(caller), wanted)
                  .localAddress();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  /** On this machine. */
  public URI url() {
    return URI.create(
        "%s://localhost:%d%s"
            .formatted(tls.isPresent() ? "https" : "http", address.getPort(), Endpoints.ROOT));
  }

  @Override
  public void close() {
    Transport.shutDown(loop);
  }

  private static FullHttpResponse response(Endpoints.Answer answer) {
    byte[] body = answer.body().map(it -> it.toString().getBytes(UTF_8)).orElse(new byte[0]);
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(answer.status()),
            Unpooled.wrappedBuffer(body));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, "application/scim+json");
    HttpUtil.setContentLength(response, body.length);
    switch (answer.status()) {
      case 201 ->
          answer
              .body()
              .flatMap(it -> it.path("meta").path("location").stringValueOpt())
              .ifPresent(it -> response.headers().set(HttpHeaderNames.LOCATION, it));
      case 401 -> response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
      case 503 -> response.headers().set(HttpHeaderNames.RETRY_AFTER, 5);
      default -> {}
    }
    return response;
  }

  /** Judges a request by its head, so that nothing is held for a stranger. */
  private final class Door extends ChannelInboundHandlerAdapter {
    private boolean shut;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (!shut && message instanceof HttpRequest head) {
        Optional<ScimException> refusal = refusalOf(head);
        shut = refusal.isPresent();
        refusal.ifPresentOrElse(
            why -> turnAway(context, why), () -> UnprovenSockets.admit(context.channel()));
      }
      if (shut) {
        ReferenceCountUtil.release(message);
      } else {
        context.fireChannelRead(message);
      }
    }

    private Optional<ScimException> refusalOf(HttpRequest head) {
      if (head.decoderResult().isFailure()) {
        return Optional.of(new ScimException(400, "that is not HTTP, or its head is too long"));
      }
      if (!tokens.admit(head.headers().get(HttpHeaderNames.AUTHORIZATION, ""))) {
        return Optional.of(new ScimException(401, "that needs the right bearer token"));
      }
      return HttpUtil.getContentLength(head, 0L) > BODY_BYTES
          ? Optional.of(new ScimException(413, "a body is " + BODY_BYTES + " bytes at most"))
          : Optional.empty();
    }

    /** Closing at once would reset a caller that is still sending, before it has read why. */
    private void turnAway(ChannelHandlerContext context, ScimException why) {
      FullHttpResponse response = response(Endpoints.Answer.of(why));
      HttpUtil.setKeepAlive(response, false);
      context.writeAndFlush(response);
      context.executor().schedule(() -> context.close(), 2, TimeUnit.SECONDS);
    }
  }

  /** Answers one connection's requests in order, and reads no more meanwhile. */
  private final class Calls extends SimpleChannelInboundHandler<FullHttpRequest> {
    private CompletableFuture<Void> last = CompletableFuture.completedFuture(null);

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest http) {
      boolean isSecure =
          tls.isPresent() || http.headers().contains("X-Forwarded-Proto", "https", true);
      Endpoints.Request request =
          new Endpoints.Request(
              http.method().name(),
              http.uri(),
              (isSecure ? "https://" : "http://")
                  + http.headers().get(HttpHeaderNames.HOST, "localhost"),
              http.content().toString(UTF_8));
      boolean isText =
          ByteBufUtil.isText(http.content(), UTF_8) && http.decoderResult().isSuccess();
      boolean staysOpen = HttpUtil.isKeepAlive(http);
      context.channel().config().setAutoRead(false);
      last =
          last.thenRunAsync(
              () -> {
                FullHttpResponse response = response(answer(request, isText));
                HttpUtil.setKeepAlive(response, staysOpen);
                context
                    .writeAndFlush(response)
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

    private Endpoints.Answer answer(Endpoints.Request request, boolean isText) {
      try {
        if (!isText) {
          throw BadRequestException.invalidSyntax("the body is cut short, or is not UTF-8");
        }
        return endpoints.answer(request);
      } catch (ScimException e) {
        log.accept(
            "%s %s: %d, %s"
                .formatted(
                    request.method(), request.uri(), e.getScimError().getStatus(), e.getMessage()));
        return Endpoints.Answer.of(e);
      } catch (RuntimeException e) {
        LOG.error("Could not serve a {}", request.method(), e);
        return Endpoints.Answer.of(new ScimException(500, "the server failed: see its log"));
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof IdleStateEvent) {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
