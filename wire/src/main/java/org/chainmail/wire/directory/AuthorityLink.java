package org.chainmail.wire.directory;

import com.google.common.net.HostAndPort;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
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

  final HostAndPort address;
  private final Connection connection;
  private final AtomicInteger lastRequest = new AtomicInteger();
  private final Map<Integer, CompletableFuture<AuthorityReply>> waiting = new ConcurrentHashMap<>();
  private volatile @Nullable Disconnect closed;

  private AuthorityLink(HostAndPort address, Connection connection) {
    this.address = address;
    this.connection = connection;
  }

  /** Tries each address in turn. A failure is the first address's, which is the usual one. */
  static CompletableFuture<AuthorityLink> dial(
      WebSocketClient client, List<HostAndPort> addresses, @Nullable Signer signer, Route route) {
    if (addresses.isEmpty()) {
      return CompletableFuture.failedFuture(new IOException("the authority's address is not set"));
    }
    AtomicReference<AuthorityLink> link = new AtomicReference<>();
    CompletableFuture<AuthorityLink> first =
        client
            .connect(
                addresses.getFirst(),
                signer,
                route,
                connection ->
                    link.updateAndGet(_ -> new AuthorityLink(addresses.getFirst(), connection)))
            .thenApply(_ -> Objects.requireNonNull(link.get()));
    return first.exceptionallyCompose(
        _ ->
            dial(client, addresses.subList(1, addresses.size()), signer, route)
                .exceptionallyCompose(_ -> first));
  }

  /** Asks on a connection of its own. */
  static CompletableFuture<AuthorityReply> askOnce(
      WebSocketClient client,
      List<HostAndPort> addresses,
      @Nullable Signer signer,
      Route route,
      AuthorityRequest.Builder request) {
    return dial(client, addresses, signer, route)
        .thenCompose(link -> link.ask(request).whenComplete((_, _) -> link.close()));
  }

  /**
   * Fails with a {@link AuthorityRefusal}, or with a {@link Disconnect} if the outcome is unknown.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  CompletableFuture<AuthorityReply> ask(AuthorityRequest.Builder request) {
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
