package org.chainmail.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.chainmail.wire.Ports;
import org.chainmail.wire.transport.PublicTls;
import org.chainmail.wire.transport.Tls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command serves HTTP, and to whom. */
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class ListenOptions {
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

  void check(Action command) {
    if (port < 0 || port > Ports.HIGHEST) {
      throw command.misuse("--port is from 0 to " + Ports.HIGHEST);
    }
    if ((certificate == null) != (key == null)) {
      throw command.misuse("--tls-certificate and --tls-key go together.");
    }
  }

  Optional<Tls> tls() throws IOException {
    return certificate == null || key == null
        ? Optional.empty()
        : Optional.of(new PublicTls(certificate, key, Optional.empty()));
  }
}
