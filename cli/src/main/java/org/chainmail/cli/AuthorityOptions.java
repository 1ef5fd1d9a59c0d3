package org.chainmail.cli;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.install.ClusterFile;
import org.chainmail.wire.directory.AuthorityClient;
import org.chainmail.wire.identity.Identity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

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

  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:CHAINMAIL_CLUSTER}",
      description = "A cluster.toml, which gives both. Default: $CHAINMAIL_CLUSTER.")
  @Nullable Path file;

  AuthorityClient connect(Action command) throws IOException {
    ParseResult typed = command.spec.commandLine().getParseResult();
    if (typed.hasMatchedOption("--dir")) {
      return dir.open().connectToAuthority();
    }
    if (file != null
        && (operator == null || addresses == null || typed.hasMatchedOption("--config"))) {
      ClusterFile cluster = ClusterFile.load(file);
      // A typed --config outranks the variables, which may be of another cluster.
      boolean isTyped = typed.hasMatchedOption("--config");
      if (operator == null || (isTyped && !typed.hasMatchedOption("--operator"))) {
        operator = cluster.identity();
      }
      if (addresses == null || (isTyped && !typed.hasMatchedOption("--at"))) {
        addresses = cluster.addresses(Server.Kind.AUTHORITY);
      }
      if (addresses.isEmpty()) {
        throw command.misuse(file + " lists no [authorities]. Add them, or give --at.");
      }
    }
    if (operator == null && addresses == null) {
      return dir.open().connectToAuthority();
    }
    if (operator == null || addresses == null) {
      throw command.misuse("--operator and --at go together.");
    }
    return AuthorityClient.connect(Identity.load(operator), addresses);
  }
}
