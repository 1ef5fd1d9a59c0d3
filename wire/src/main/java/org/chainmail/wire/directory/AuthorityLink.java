package org.chainmail.wire.directory;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.transport.Connection;
import org.chainmail.wire.transport.FrameHandler;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.jspecify.annotations.Nullable;

/** One connection to the authority, on which requests are matched with replies. Thread-safe. */
final class AuthorityLink implements FrameHandler, AutoCloseable {
  /** Longer than the authority holds back an answer to {@code Follow}. */
  private static final long REPLY_SECONDS = 45;

  /** After this, the next host is dialled beside one that has not answered. */
  private static final long HEDGE_MILLIS = 500;

  private static final long PING_MILLIS = 300;
  private static final int MOST_SILENT_PINGS = 4;

  final HostAndPort address;
  private final Connection connection;
  private final AtomicInteger lastRequest = new AtomicInteger();
  private final Map<Integer, CompletableFuture<AuthorityReply>> waiting = new ConcurrentHashMap<>();
  private volatile @Nullable Disconnect closed;
  private final AtomicInteger patientAskers = new AtomicInteger();
  private int silentPings;

  private AuthorityLink(HostAndPort address, Connection connection) {
    this.address = address;
    this.connection = connection;
  }

  /**
   * Gives the first host to answer, trying them in order. A failure is the first address's. If
   * there are several, the link is closed as soon as its host falls silent.
   */
  static CompletableFuture<AuthorityLink> dial(
      WebSocketClient client, List<HostAndPort> addresses, @Nullable Signer signer, Route route) {
    CompletableFuture<AuthorityLink> won =
        race(addresses, address -> connect(client, address, signer, route));
    return addresses.size() > 1 ? won.thenApply(AuthorityLink::watched) : won;
  }

  /** The addresses from the one after a host that has failed, which comes last. */
  static List<HostAndPort> after(HostAndPort failed, List<HostAndPort> addresses) {
    List<HostAndPort> order = new ArrayList<>(addresses);
    Collections.rotate(order, -(order.indexOf(failed) + 1));
    return order;
  }

  private static CompletableFuture<AuthorityLink> race(
      List<HostAndPort> addresses,
      Function<HostAndPort, CompletableFuture<AuthorityLink>> connect) {
    if (addresses.isEmpty()) {
      return CompletableFuture.failedFuture(new IOException("the authority's address is not set"));
    }
    CompletableFuture<AuthorityLink> first = connect.apply(addresses.getFirst());
    if (addresses.size() == 1) {
      return first;
    }
    CompletableFuture<AuthorityLink> won = new CompletableFuture<>();
    CompletableFuture<AuthorityLink> rest =
        first
            .copy()
            .orTimeout(HEDGE_MILLIS, TimeUnit.MILLISECONDS)
            .exceptionallyCompose(_ -> race(addresses.subList(1, addresses.size()), connect));
    Consumer<AuthorityLink> offer =
        link -> {
          won.complete(link);
          if (!link.equals(won.join())) {
            link.close();
          }
        };
    var _ =
        CompletableFuture.allOf(first.thenAccept(offer), rest.thenAccept(offer))
            .whenComplete(
                (_, _) -> {
                  if (!won.isDone()) {
                    won.completeExceptionally(first.exceptionNow());
                  }
                });
    return won.copy();
  }

  private static CompletableFuture<AuthorityLink> connect(
      WebSocketClient client, HostAndPort address, @Nullable Signer signer, Route route) {
    AtomicReference<AuthorityLink> link = new AtomicReference<>();
    return client
        .connect(
            address,
            signer,
            route,
            connection -> link.updateAndGet(_ -> new AuthorityLink(address, connection)))
        .thenApply(_ -> Objects.requireNonNull(link.get()));
  }

  /** For what cannot be repeated at another host: meanwhile, silence does not close the link. */
  CompletableFuture<AuthorityReply> askPatiently(AuthorityRequest.Builder request) {
    patientAskers.incrementAndGet();
    return ask(request).whenComplete((_, _) -> patientAskers.decrementAndGet());
  }

  boolean isClosed() {
    return closed != null;
  }

  /** Silence is counted in this thread's own turns, so that its pause is not blamed on the host. */
  private AuthorityLink watched() {
    var pings =
        connection
            .channel()
            .eventLoop()
            .scheduleWithFixedDelay(this::ping, PING_MILLIS, PING_MILLIS, TimeUnit.MILLISECONDS);
    var _ = connection.channel().closeFuture().addListener(_ -> pings.cancel(false));
    return this;
  }

  private void ping() {
    if (waiting.isEmpty() || patientAskers.get() > 0 || isClosed()) {
      silentPings = 0;
    } else if (++silentPings > MOST_SILENT_PINGS) {
      connection.close(new Disconnect(Disconnect.Reason.LOST, address + " has fallen silent"));
    } else {
      var _ = connection.channel().writeAndFlush(new PingWebSocketFrame());
    }
  }

  @Override
  public void onReadComplete() {
    silentPings = 0;
  }

  /**
   * Fails with a {@link AuthorityRefusal}, or with a {@link Disconnect} if the outcome is unknown.
   */
  CompletableFuture<AuthorityReply> ask(AuthorityRequest.Builder request) {
    CompletableFuture<AuthorityReply> reply = new CompletableFuture<>();
    askInTurn(request.setTurn(0).build(), reply);
    return reply;
  }

  private void askInTurn(AuthorityRequest request, CompletableFuture<AuthorityReply> last) {
    var _ =
        send(request.toBuilder())
            .whenComplete(
                (reply, failure) -> {
                  if (failure != null) {
                    last.completeExceptionally(failure);
                  } else if (reply.hasTakeTurn()) {
                    askInTurn(request.toBuilder().setTurn(reply.getTakeTurn()).build(), last);
                  } else {
                    last.complete(reply);
                  }
                });
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private CompletableFuture<AuthorityReply> send(AuthorityRequest.Builder request) {
    int number = lastRequest.incrementAndGet();
    CompletableFuture<AuthorityReply> reply = new CompletableFuture<>();
    waiting.put(number, reply);
    Disconnect why = closed;
    if (why != null) {
      onClose(why);
      return reply;
    }
    var timeout =
        connection.channel().eventLoop().schedule(this::giveUp, REPLY_SECONDS, TimeUnit.SECONDS);
    reply.whenComplete((_, _) -> timeout.cancel(false));
    connection.send(request.setRequest(number).build());
    return reply;
  }

  static <T> T await(CompletableFuture<T> result) throws IOException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while waiting for the authority", e);
    }
  }

  @Override
  public void onFrame(ByteBuf frame) throws IOException {
    AuthorityReply reply = AuthorityReply.parseFrom(frame.nioBuffer());
    CompletableFuture<AuthorityReply> asker = waiting.remove(reply.getRequest());
    if (asker == null) {
      throw new MalformedException("a reply answers no request");
    } else if (reply.hasRefused()) {
      asker.completeExceptionally(new AuthorityRefusal(reply.getRefused(), reply.getStored()));
    } else {
      asker.complete(reply);
    }
  }

  @Override
  public void onClose(Disconnect why) {
    closed = why;
    waiting.values().forEach(asker -> asker.completeExceptionally(why));
  }

  @Override
  public void close() {
    connection.close();
  }

  private void giveUp() {
    connection.close(
        new Disconnect(
            Disconnect.Reason.TIMED_OUT,
            "the authority did not answer in " + REPLY_SECONDS + " s"));
  }
}
