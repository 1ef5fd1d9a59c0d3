package org.chainmail.wire.transport;

import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoopGroup;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.chainmail.frames.channel.Dialler;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.AuthorityKeys;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.jspecify.annotations.Nullable;

/** Dials servers of one role. Holds a TLS context, so many devices should share it. Thread-safe. */
public final class WebSocketClient {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final EventLoopGroup group;
  private final Tls tls;
  private final Supplier<Tls> urgentTls;
  private final AuthorityKeys keys;
  private final ServerRole role;
  private final @Nullable Trust browserTrust;

  public WebSocketClient(EventLoopGroup group, TrustAnchor anchor, ServerRole role) {
    this(
        group,
        Tls.client(anchor, role),
        Suppliers.memoize(() -> Tls.urgentClient(anchor, role)),
        anchor.keys(),
        role,
        null);
  }

  private WebSocketClient(
      EventLoopGroup group,
      Tls tls,
      Supplier<Tls> urgentTls,
      AuthorityKeys keys,
      ServerRole role,
      @Nullable Trust browserTrust) {
    this.role = role;
    this.browserTrust = browserTrust;
    this.group = group;
    this.tls = tls;
    this.urgentTls = urgentTls;
    this.keys = keys;
  }

  /** The same client on other threads, such as the one event loop that a device runs on. */
  public WebSocketClient on(EventLoopGroup otherGroup) {
    return new WebSocketClient(otherGroup, tls, urgentTls, keys, role, browserTrust);
  }

  /** The same client, which seals its frames a second time inside TLS, as a browser has to. */
  public WebSocketClient asBrowser(Trust trust) {
    return new WebSocketClient(group, tls, urgentTls, keys, role, trust);
  }

  /**
   * Connects and proves the signer's key. Cancelling the result gives up the attempt. If the server
   * shows that the authority's key has been replaced, the anchor first follows it.
   *
   * @param signer null to come as a guest
   * @param open called on the event loop once admitted, before any frame arrives
   * @return fails with a {@link Disconnect}, in bounded time, if and only if {@code open} is never
   *     called
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public CompletableFuture<Connection> connect(
      HostAndPort address,
      @Nullable Signer signer,
      Route route,
      Function<Connection, FrameHandler> open) {
    long serial = keys.serial();
    CompletableFuture<Connection> result = new CompletableFuture<>();
    Consumer<Consumer<Throwable>> attempt =
        onFailure -> {
          CompletableFuture<Connection> dial = dial(address, signer, route, open);
          result.whenComplete((_, _) -> dial.cancel(false));
          dial.whenComplete(
              (connection, failure) -> {
                if (failure == null) {
                  result.complete(connection);
                } else {
                  onFailure.accept(failure);
                }
              });
        };
    attempt.accept(
        failure ->
            seekSuccession(failure, address, route)
                .thenRun(
                    () -> {
                      if (keys.serial() == serial || result.isDone()) {
                        result.completeExceptionally(failure);
                      } else {
                        attempt.accept(result::completeExceptionally);
                      }
                    }));
    return result;
  }

  private CompletableFuture<Void> seekSuccession(
      Throwable failure, HostAndPort address, Route route) {
    return failure instanceof Disconnect why && why.reason() == Disconnect.Reason.UNTRUSTED_SERVER
        ? Successions.fetch(keys, group, address, route)
        : CompletableFuture.completedFuture(null);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private CompletableFuture<Connection> dial(
      HostAndPort address,
      @Nullable Signer signer,
      Route route,
      Function<Connection, FrameHandler> open) {
    if (group.isShuttingDown()) { // Netty would log a stack trace.
      return CompletableFuture.failedFuture(
          new Disconnect(Disconnect.Reason.CLOSED, "this program is closing its connections"));
    }
    CompletableFuture<Connection> admitted = new CompletableFuture<>();
    HostAndPort target = route.remap(address);
    Dialler browser = browserTrust == null ? null : new Dialler(browserTrust, role, signer, RANDOM);
    // A browser cannot mark its hello.
    Tls chosen = route.isUrgent() && browser == null ? urgentTls.get() : tls;
    Function<Connection, FrameHandler> opening =
        connection -> {
          route.onAdmitted(connection.channel(), role);
          return open.apply(connection);
        };
    Transport.client(group)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                route.prepare(channel);
                Successions.closeAtNext(channel, keys);
                channel.pipeline().addLast(chosen.newHandler(channel.alloc()));
                new ClientHandshake(
                        new Connection(channel), address, signer, browser, opening, admitted)
                    .install();
              }
            })
        .connect(target.getHost(), target.getPort())
        .addListener(
            connected -> {
              if (!connected.isSuccess()) {
                admitted.completeExceptionally(
                    new Disconnect(
                        Disconnect.Reason.LOST,
                        "cannot reach " + address + ": " + explain(connected.cause())));
              }
            });
    return admitted;
  }

  private static String explain(Throwable failure) {
    return switch (failure) {
      case UnknownHostException _ -> "there is no such host";
      case ConnectTimeoutException _ -> "it does not answer";
      case ConnectException _ when String.valueOf(failure.getMessage()).contains("refused") ->
          "nothing is listening there";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
