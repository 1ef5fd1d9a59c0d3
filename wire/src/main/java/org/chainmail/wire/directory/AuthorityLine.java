package org.chainmail.wire.directory;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;
import org.jspecify.annotations.Nullable;

/**
 * Asks whichever of the authority's hosts will answer. If there are several, a request that a host
 * fails to answer is repeated at the next. Thread-safe.
 */
final class AuthorityLine implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(8);
  private static final Executor AFTER_A_PAUSE =
      CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS, Runnable::run);
  private static final ImmutableSet<Disconnect.Reason> OF_ONE_HOST =
      Sets.immutableEnumSet(
          Disconnect.Reason.UNAVAILABLE, Disconnect.Reason.LOST, Disconnect.Reason.CLOSED);

  record Answer(AuthorityReply reply, AuthorityLink link) {}

  private final WebSocketClient client;
  private final @Nullable Signer signer;
  private final Route route;
  private final List<HostAndPort> addresses;
  private CompletableFuture<AuthorityLink> link;
  private volatile boolean closed;

  AuthorityLine(
      WebSocketClient client, List<HostAndPort> addresses, @Nullable Signer signer, Route route) {
    this.client = client;
    this.addresses = List.copyOf(addresses);
    this.signer = signer;
    this.route = route;
    link = AuthorityLink.dial(client, addresses, signer, route);
  }

  /** Asks on a connection of its own. */
  static CompletableFuture<AuthorityReply> askOnce(
      WebSocketClient client,
      List<HostAndPort> addresses,
      @Nullable Signer signer,
      Route route,
      AuthorityRequest.Builder request) {
    AuthorityLine line = new AuthorityLine(client, addresses, signer, route);
    return line.connected()
        .thenCompose(_ -> line.ask(request))
        .thenApply(Answer::reply)
        .whenComplete((_, _) -> line.close());
  }

  synchronized CompletableFuture<?> connected() {
    return link;
  }

  /** Fails with a refusal, or with a {@link Disconnect} if the outcome is unknown. */
  CompletableFuture<Answer> ask(AuthorityRequest.Builder question) {
    AuthorityRequest.Builder request = question.clone();
    if (request.getQuestion() == 0) {
      request.setQuestion(ThreadLocalRandom.current().nextLong());
    }
    return openLink()
        .thenCompose(
            first ->
                askOn(first, request)
                    .exceptionallyCompose(
                        failure ->
                            repeat(request, failure, System.nanoTime() + PATIENCE.toNanos())));
  }

  @Override
  public synchronized void close() {
    closed = true;
    var _ = link.thenAccept(AuthorityLink::close);
  }

  private CompletableFuture<Answer> repeat(
      AuthorityRequest.Builder request, Throwable failure, long deadlineNanos) {
    boolean another =
        addresses.size() > 1
            && Throwables.getRootCause(failure) instanceof Disconnect why
            && OF_ONE_HOST.contains(why.reason());
    if (!another || closed || System.nanoTime() - deadlineNanos > 0) {
      return CompletableFuture.failedFuture(failure);
    }
    return CompletableFuture.completedFuture(null)
        .thenComposeAsync(_ -> openLink(), AFTER_A_PAUSE)
        .thenCompose(next -> askOn(next, request.setEarlierTries(request.getEarlierTries() + 1)))
        .exceptionallyCompose(again -> repeat(request, again, deadlineNanos));
  }

  private static CompletableFuture<Answer> askOn(
      AuthorityLink link, AuthorityRequest.Builder request) {
    return link.ask(request).thenApply(reply -> new Answer(reply, link));
  }

  private synchronized CompletableFuture<AuthorityLink> openLink() {
    if (closed) {
      return link;
    }
    if (link.isCompletedExceptionally()) {
      link = AuthorityLink.dial(client, addresses, signer, route);
    } else if (link.isDone() && link.resultNow().isClosed()) {
      link =
          AuthorityLink.dial(
              client, AuthorityLink.after(link.resultNow().address, addresses), signer, route);
    }
    return link;
  }
}
