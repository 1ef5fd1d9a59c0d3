package org.chainmail.device;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.ChainmailException;
import org.chainmail.device.conversation.Readiness;
import org.chainmail.device.host.Callback;
import org.chainmail.device.host.Host;
import org.chainmail.device.link.AuthorityConnection;
import org.chainmail.device.link.RelayNodes;
import org.chainmail.device.step.Steps;
import org.chainmail.wire.authority.AuthorityReply;
import org.chainmail.wire.authority.AuthorityRequest;
import org.jspecify.annotations.Nullable;

/** Asks the authority, once the device has had a chance to learn its hosts. */
final class AuthorityQuestions {
  private final Host host;
  private final Steps steps;
  private final RelayNodes nodes;
  private final Readiness readiness;
  private @Nullable AuthorityConnection connection;

  AuthorityQuestions(Host host, Steps steps, RelayNodes nodes, Readiness readiness) {
    this.host = host;
    this.steps = steps;
    this.nodes = nodes;
    this.readiness = readiness;
  }

  void ask(AuthorityRequest.Builder request, Callback<AuthorityReply> result) {
    readiness.whenClusterKnown(() -> askKnownHosts(request, result));
  }

  /** The authority may have gained hosts since the device last connected. */
  private void askKnownHosts(AuthorityRequest.Builder request, Callback<AuthorityReply> result) {
    List<HostAndPort> known = nodes.authority();
    Consumer<ChainmailException> orAskNewHosts =
        why -> {
          if (known.containsAll(nodes.authority())) {
            result.fail(why);
          } else {
            connection().ask(request, result);
          }
        };
    connection()
        .ask(
            request,
            Callback.of(
                result::accept, why -> readiness.whenDialled(() -> orAskNewHosts.accept(why))));
  }

  AuthorityConnection connection() {
    connection = connection == null ? new AuthorityConnection(host, steps, nodes) : connection;
    return connection;
  }

  void close() {
    if (connection != null) {
      connection.close();
    }
  }
}
