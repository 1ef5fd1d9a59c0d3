package org.chainmail.cli;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Level;
import org.chainmail.scim.ScimServer;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.directory.Scope;
import org.chainmail.wire.transport.Tls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "scim",
    description = "Let the hospital's identity system manage staff and groups, over SCIM 2.0.")
final class ScimCommand extends Action {
  @Mixin AuthorityOptions target;

  @Mixin ListenOptions listen;

  @Override
  public Integer call() throws IOException, InterruptedException {
    listen.check(this);
    Optional<Tls> tls = listen.tls();
    try (AuthorityClient authority = target.connect(this)) {
      requireFit(authority);
      queueErrors();
      try (ScimServer server =
          new ScimServer(authority, listen.tokens, listen.port, tls, this::tell)) {
        print(
            "Serving SCIM at %s, for the tokens in %s.".formatted(server.url(), listen.tokens),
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
