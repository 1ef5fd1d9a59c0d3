package org.chainmail.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** An operator's command to a running authority: the one in a cluster's folder, or any other. */
abstract class AuthorityAction extends Action {
  @Mixin DirOption dir;

  @Option(
      names = "--operator",
      paramLabel = "FOLDER",
      defaultValue = "${env:CHAINMAIL_OPERATOR}",
      description = "In place of --dir: an operator's identity. Default: $CHAINMAIL_OPERATOR.")
  @Nullable Path operator;

  @Option(
      names = "--at",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:CHAINMAIL_AUTHORITY}",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "With --operator: the authority's hosts. Default: $CHAINMAIL_AUTHORITY.")
  @Nullable List<HostAndPort> addresses;

  abstract int run(AuthorityClient authority) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (AuthorityClient authority = connect()) {
      return runToAnAnswer(authority);
    } catch (AuthorityRefusal e) {
      if (e.isStored()) {
        throw new CommandFailure(Exit.PENDING, String.valueOf(e.getMessage()));
      }
      throw e;
    }
  }

  private int runToAnAnswer(AuthorityClient authority) throws IOException {
    try {
      return run(authority);
    } catch (Disconnect e) {
      if (authority.hasAskedForAChange()) {
        throw new CommandFailure(
            Exit.PENDING,
            "Not confirmed: %s. The change may have been made, so run this command again."
                .formatted(e.getMessage()));
      }
      throw e;
    }
  }

  final void show(String verb, Certificate certificate) {
    String role = certificate.role().name().toLowerCase(Locale.ROOT);
    String name = certificate.claims().displayName();
    print(
        "%s%s  %s  %s  %s".formatted(verb, certificate.id(), role, certificate.subject(), name),
        new JsonObject()
            .put("certificate", certificate.id())
            .put("role", role)
            .put("subject", certificate.subject())
            .put("name", name));
  }

  private AuthorityClient connect() throws IOException {
    if ((operator == null && addresses == null)
        || spec.commandLine().getParseResult().hasMatchedOption("--dir")) {
      return dir.open().connectToAuthority();
    }
    if (operator == null || addresses == null) {
      throw misuse("--operator and --at go together.");
    }
    return AuthorityClient.connect(Identity.load(operator), addresses);
  }
}
