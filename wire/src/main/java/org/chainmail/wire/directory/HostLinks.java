package org.chainmail.wire.directory;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.frames.identity.ServerRole;
import org.chainmail.protocol.Signer;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.identity.Identity;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.Transport;
import org.chainmail.wire.transport.WebSocketClient;
import org.chainmail.wire.waking.AuthorityHosts;
import org.jspecify.annotations.Nullable;

/** A lasting connection to each of the authority's hosts, made when it is first needed. */
public final class HostLinks implements AuthorityHosts, AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final class Host {
    final HostAndPort address;
    @Nullable CompletableFuture<AuthorityLink> link;
    volatile boolean hasFailed;

    Host(HostAndPort address) {
      this.address = address;
    }

    /** One that has failed is not waited for again until it has taken a connection. */
    synchronized CompletableFuture<AuthorityReply> ask(AuthorityRequest request) {
      if (link == null || link.isCompletedExceptionally()) {
        link = AuthorityLink.dial(client, List.of(address), signer, Route.DIRECT);
      }
      CompletableFuture<AuthorityLink> used = link;
      if (hasFailed && !used.isDone()) {
        return CompletableFuture.failedFuture(new IOException(address + " is out of reach"));
      }
      return used.thenCompose(it -> it.ask(request.toBuilder()))
          .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
          .whenComplete((_, failure) -> onAnswer(used, failure));
    }

    @SuppressWarnings("ReferenceEquality") // Another link may have taken its place.
    private synchronized void onAnswer(
        CompletableFuture<AuthorityLink> used, @Nullable Throwable failure) {
      hasFailed = failure != null && !(failure.getCause() instanceof AuthorityRefusal);
      if (hasFailed && used.isDone() && used == link) {
        link = null;
        var _ = used.thenAccept(AuthorityLink::close);
      }
    }
  }

  private final EventLoopGroup group = Transport.newGroup("authority-hosts", 1);
  private final WebSocketClient client;
  private final Signer signer;
  private final List<Host> hosts;

  public HostLinks(Identity identity, List<HostAndPort> addresses) {
    client = new WebSocketClient(group, identity.anchor(), ServerRole.AUTHORITY);
    signer = identity.signer();
    // A host's number must mean the same on every node, whatever order its settings give.
    hosts =
        addresses.stream()
            .sorted(Comparator.comparing(HostAndPort::toString))
            .map(Host::new)
            .toList();
  }

  List<HostAndPort> addresses() {
    return hosts.stream().map(it -> it.address).toList();
  }

  @Override
  public int count() {
    return hosts.size();
  }

  @Override
  public CompletableFuture<AuthorityReply> ask(int preferred, AuthorityRequest request) {
    CompletableFuture<AuthorityReply> reply = hosts.get(preferred).ask(request);
    for (int i = 1; i < hosts.size(); i++) {
      Host next = hosts.get((preferred + i) % hosts.size());
      reply = reply.exceptionallyCompose(_ -> next.ask(request));
    }
    return reply;
  }

  @Override
  public void close() {
    Transport.shutDown(group);
  }
}
