package org.chainmail.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which authority a command asks, and as which operator. */
final class AuthorityOptions {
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

  AuthorityClient connect(Action command) throws IOException {
    if ((operator == null && addresses == null)
        || command.spec.commandLine().getParseResult().hasMatchedOption("--dir")) {
      return dir.open().connectToAuthority();
    }
    if (operator == null || addresses == null) {
      throw command.misuse("--operator and --at go together.");
    }
    return AuthorityClient.connect(Identity.load(operator), addresses);
  }
}
