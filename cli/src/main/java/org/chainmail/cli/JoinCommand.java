package org.chainmail.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import org.chainmail.client.AccountKey;
import org.chainmail.cluster.Server;
import org.chainmail.cluster.install.Host;
import org.chainmail.cluster.install.Installation;
import org.chainmail.cluster.install.JoinToken;
import org.chainmail.cluster.install.Joining;
import org.chainmail.cluster.install.ServerCheck;
import org.chainmail.cluster.install.SystemdService;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.operations.Exit;
import org.chainmail.connectors.text.JsonObject;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "join",
    description = {
      "Make this host a server of a cluster, with a token from 'cluster apply'.",
      "It makes its own keys, and installs and starts a systemd service. It is safe to repeat."
    })
@SuppressWarnings("NullAway.Init") // Picocli sets the required fields.
final class JoinCommand extends Action {
  private static final Duration START_LIMIT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Parameters(paramLabel = "TOKEN", description = "Or - to read it from standard input.")
  String text;

  @Option(
      names = "--dir",
      paramLabel = "FOLDER",
      description = "Put the keys, settings and data here, and install no service.")
  @Nullable Path folder;

  @Option(names = "--no-start", description = "Install the service, but leave it stopped.")
  boolean staysStopped;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JoinToken token =
        JoinToken.parse(
            text.equals("-")
                ? new String(System.in.readNBytes(2 * JoinToken.MOST_CHARS), StandardCharsets.UTF_8)
                : text);
    AccountKey cover = AccountKey.ofThisAccount();
    Installation here =
        folder == null
            ? new SystemdService(token.kind(), release(), this::tell)
            : new Installation.InFolder(folder, token.kind(), cover);
    new Joining(token, here, InstantSource.system(), this::tell).complete();
    if (here instanceof SystemdService service) {
      service.enable();
    }
    if (!staysStopped) {
      try {
        var _ = ServerCheck.of(token.kind(), here.settingsFile(), cover);
      } catch (IOException e) {
        throw new CommandFailure(
            "%s has joined, but cannot start yet. Put this right, and run the same command again: %s"
                .formatted(token.name(), FailureReporter.explain(e)));
      }
    }
    print(
        token.name() + " has joined. " + start(token, here),
        new JsonObject().put("name", token.name()).put("settings", here.settingsFile()));
    return Exit.DONE;
  }

  private String start(JoinToken token, Installation here)
      throws IOException, InterruptedException {
    if (!(here instanceof SystemdService service)) {
      return "Start it with: chainmail %s %s"
          .formatted(
              token.kind() == Server.Kind.AUTHORITY ? "authority run" : Host.wordFor(token.kind()),
              Folders.quoted(here.settingsFile()));
    }
    if (staysStopped) {
      return "Start it with: systemctl start " + service.unit();
    }
    service.start();
    for (long tries = START_LIMIT.dividedBy(POLL_INTERVAL); tries > 0; tries--) {
      try (Socket socket = new Socket()) {
        socket.connect(new InetSocketAddress(token.listen(), token.port()));
        return "It runs as " + service.unit() + ".";
      } catch (IOException _) {
        Thread.sleep(POLL_INTERVAL);
      }
    }
    throw new CommandFailure(
        "%s has joined, but its server has not started. See why with: journalctl -u %s"
            .formatted(token.name(), service.unit()));
  }

  /** The launcher's class path is the one jar, in the release's lib/. */
  private static Path release() {
    return Path.of(System.getProperty("java.class.path"))
        .toAbsolutePath()
        .resolve("../..")
        .normalize();
  }
}
