package org.chainmail.wire.directory;

import com.google.common.net.HostAndPort;
import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.chainmail.wire.identity.ServerRole;
import org.chainmail.wire.identity.TrustAnchor;
import org.chainmail.wire.transport.Route;
import org.chainmail.wire.transport.WebSocketClient;

/** Asks the authority what time it is. TLS shows who answers, and that the answer is no replay. */
public final class AuthorityTime {
  private AuthorityTime() {}

  /** In Unix milliseconds. Fails with a {@link Refusal} or an {@link java.io.IOException}. */
  public static CompletableFuture<Long> ask(
      TrustAnchor anchor, List<HostAndPort> addresses, EventLoopGroup group, Route route) {
    WebSocketClient client = new WebSocketClient(group, anchor, ServerRole.AUTHORITY);
    return AuthorityLink.askOnce(
            client, addresses, null, route, AuthorityRequest.newBuilder().setTime(true))
        .thenApply(AuthorityReply::getTimeMs);
  }
}
