package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Level;
import org.chainmail.scim.ScimServer;
import org.chainmail.scim.Tokens;
import org.chainmail.wire.Ports;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Scope;
import org.chainmail.wire.transport.PublicTls;
import org.chainmail.wire.transport.Tls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "scim",
    description = "Let the hospital's identity system manage staff and groups, over SCIM 2.0.")
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class ScimCommand extends Action {
  @Mixin AuthorityOptions target;

  @Option(names = "--port", required = true, paramLabel = "P", description = "0 picks a free one.")
  int port;

  @Option(
      names = "--tokens",
      required = true,
      paramLabel = "FILE",
      description =
          "The bearer tokens to let in, one a line. Made with a new one if it is missing.")
  Path tokens;

  @Option(
      names = "--tls-certificate",
      paramLabel = "PEM",
      description = "Listen on every address, with TLS. Otherwise only on loopback.")
  @Nullable Path certificate;

  @Option(names = "--tls-key", paramLabel = "PEM", description = "That certificate's key.")
  @Nullable Path key;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (port < 0 || port > Ports.HIGHEST) {
      throw misuse("--port is from 0 to " + Ports.HIGHEST);
    }
    if ((certificate == null) != (key == null)) {
      throw misuse("--tls-certificate and --tls-key go together.");
    }
    Optional<Tls> tls =
        certificate == null || key == null
            ? Optional.empty()
            : Optional.of(new PublicTls(certificate, key, Optional.empty()));
    try (AuthorityClient authority = target.connect(this)) {
      requireFit(authority);
      queueErrors();
      try (ScimServer server =
          new ScimServer(authority, new Tokens(tokens), port, tls, this::tell)) {
        print(
            "Serving SCIM at %s, for the tokens in %s.".formatted(server.url(), tokens),
            new JsonObject().put("event", "listening").put("url", server.url().toString()));
        Thread.currentThread().join();
      }
    }
    return Exit.DONE;
  }

  private void requireFit(AuthorityClient authority) throws IOException {
    Optional<String> whyNot = Scope.PROVISIONING.whyNotFor(authority.certificate());
    if (whyNot.isPresent()) {
      throw new CommandFailure("Not starting: " + whyNot.get() + ".");
    }
    if (authority.levels(false).active().isBelow(Level.FOUR)) {
      throw new CommandFailure("SCIM needs feature level 4. See docs/upgrading.md.");
    }
    if (!Scope.of(authority.certificate().claims()).equals(List.of(Scope.PROVISIONING))) {
      tell(
          "This operator may do more than SCIM needs. Outside a trial, use one that has only the scope 'provisioning'.");
    }
  }
}
