package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.chainmail.client.Device;
import org.chainmail.client.Message;
import org.chainmail.client.content.AlertState;
import org.chainmail.connectors.hl7.ForgottenPosts;
import org.chainmail.connectors.hl7.Hl7Message;
import org.chainmail.connectors.hl7.MllpServer;
import org.chainmail.connectors.hl7.Rejection;
import org.chainmail.connectors.hl7.ResultPoster;
import org.chainmail.connectors.operations.Alerting;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.protocol.Level;
import org.chainmail.wire.Ports;
import org.chainmail.wire.QueuedLog;
import org.chainmail.wire.transport.PublicTls;
import org.chainmail.wire.transport.Tls;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "hl7",
    description = "Take laboratory results (HL7 v2 ORU^R01) over MLLP, and post them.")
final class Hl7Command extends DeviceAction {
  private static final Duration TROUBLE_INTERVAL = Duration.ofMillis(200);
  private static final Duration SEARCH_INTERVAL = Duration.ofMinutes(1);

  @Option(names = "--port", required = true, paramLabel = "P", description = "0 picks a free one.")
  int port;

  @Option(
      names = "--to",
      paramLabel = "CONV",
      description = "The conversation or on-call role for results that have no other route.")
  @Nullable String to;

  @Option(
      names = "--routes",
      paramLabel = "FILE",
      description = "TOML: under [wards], lines such as 7N = \"Ward 7\". The ward is PV1-3.")
  @Nullable Path routesFile;

  @Option(
      names = "--then",
      paramLabel = "ROLE",
      description =
          "The on-call role that is called too if nobody takes a critical result in time.")
  @Nullable String role;

  @Option(
      names = "--after",
      paramLabel = "SECONDS",
      description = "How long the ward has to take one, and then the role. Default: 300.")
  @Nullable Duration after;

  @Option(
      names = "--everyone",
      description = "Have every member acknowledge a critical result, in place of one taking it.")
  boolean everyone;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Of messages that name none in MSH-18. Default: UTF-8.")
  Charset encoding = UTF_8;

  @Option(
      names = "--tls-certificate",
      paramLabel = "PEM",
      description = "Listen on every address, with TLS. Otherwise only on loopback.")
  @Nullable Path certificate;

  @Option(names = "--tls-key", paramLabel = "PEM", description = "That certificate's key.")
  @Nullable Path key;

  @Option(
      names = "--tls-senders",
      paramLabel = "PEM",
      description = "The certificates of those who may send, or of who signed theirs.")
  @Nullable Path senders;

  @Override
  boolean runsForLong() {
    return true;
  }

  @Override
  void checkUsage() {
    if (to == null && routesFile == null) {
      throw misuse("Say where results go, with --to or --routes.");
    }
    if (port < 0 || port > Ports.HIGHEST) {
      throw misuse("--port is from 0 to " + Ports.HIGHEST);
    }
    if ((certificate == null) != (key == null) || (key == null) != (senders == null)) {
      throw misuse(
          "TLS needs --tls-certificate, --tls-key and --tls-senders, so that not just anyone can post a result.");
    }
    if (everyone && (role != null || after != null)) {
      throw misuse("--then and --after are for alerts, so they do not go with --everyone.");
    }
    if (shared != null) {
      throw misuse("A shared PC would forget which results it has posted.");
    }
  }

  @Override
  int run(Device device) throws Exception {
    Terminal.queue(
        out(),
        bytes ->
            json
                ? new JsonObject().put("event", "dropped").put("bytes", bytes).toString()
                : QueuedLog.noticeOf(bytes));
    requireReadersOfMarks(device);
    Optional<Tls> tls = tls();
    DeviceChat chat =
        new DeviceChat(
            device,
            patience,
            everyone ? Optional.empty() : Optional.of(Alerting.terms(after, role)));
    requireRole(device);
    WardRoutes routes =
        new WardRoutes(this, chat, Optional.ofNullable(routesFile), Optional.ofNullable(to));
    routes.check();
    ForgottenPosts forgotten = new ForgottenPosts(chat, patience);
    ResultPoster poster = new ResultPoster(chat, forgotten, routes, encoding);
    Thread searching = Thread.startVirtualThread(() -> keepSearching(forgotten));
    try (MllpServer server =
        new MllpServer(bytes -> answer(new Hl7Message(bytes), poster), this::tell)) {
      InetSocketAddress at = server.listen(port, tls);
      print(
          "Taking results at %s."
              .formatted(HostAndPort.fromParts(at.getHostString(), at.getPort())),
          new JsonObject().put("event", "listening").put("port", at.getPort()));
      var _ = device.alerts().follow(this::report);
      while (lastingTrouble().isEmpty()) {
        Thread.sleep(TROUBLE_INTERVAL);
      }
      throw new CommandFailure(noAnswer());
    } finally {
      searching.interrupt();
    }
  }

  /** A device of 0.6.0 shows no marks, so a corrected result would seem to it to stand. */
  private void requireReadersOfMarks(Device device)
      throws InterruptedException, ExecutionException {
    if (device.level().get().isBelow(Level.FOUR)) {
      await(device.refresh()); // The level may have risen since the device last ran.
    }
    if (device.level().get().isBelow(Level.FOUR)) {
      throw new CommandFailure(
          """
          Not starting below feature level 4, since a device of 0.6.0 would show a corrected result unmarked.
          Keep the listener of 0.6.0 until the rise. Then stop it, run 'chainmail cluster level 4', and start this one. \
          The laboratory queues its results meanwhile.\
          """);
    }
  }

  private void report(Message alert, AlertState state) {
    print(
        "Alert #%d in %s: %s".formatted(alert.index(), alert.conversation(), state.describe()),
        Alerting.json(alert, state, user()).put("event", "alert"));
  }

  /** An outage does not keep the listener from starting. */
  private void requireRole(Device device) throws InterruptedException, ExecutionException {
    if (role != null) {
      CompletableFuture<Boolean> exists =
          device
              .onCall()
              .named(role)
              .thenApply(it -> it.filter(duty -> !duty.hasEnded()).isPresent())
              .exceptionally(_ -> true);
      if (finishes(exists, patience) && !exists.get()) {
        throw new CommandFailure("There is no on-call role '%s'.".formatted(role));
      }
    }
  }

  /** Again and again, so that the next start has little to read. */
  private static void keepSearching(ForgottenPosts forgotten) {
    try {
      while (true) {
        try {
          forgotten.search();
          Thread.sleep(SEARCH_INTERVAL);
        } catch (Rejection _) {
          Thread.sleep(TROUBLE_INTERVAL);
        }
      }
    } catch (InterruptedException _) {
      // The command is ending.
    }
  }

  private byte[] answer(Hl7Message message, ResultPoster poster) {
    try {
      note(message, poster.post(message) ? "posted" : "repeat", null);
      return message.accepted();
    } catch (Rejection | InterruptedException | RuntimeException e) {
      Rejection why =
          e instanceof Rejection it ? it : Rejection.refusal(FailureReporter.explain(e));
      note(message, "rejected", why.getMessage());
      return message.rejected(why);
    }
  }

  private void note(Hl7Message message, String event, @Nullable String why) {
    print(
        "%s: %s%s".formatted(message.controlId(), event, why == null ? "" : ", because " + why),
        new JsonObject()
            .put("event", event)
            .put("control_id", message.controlId())
            .put("text", why));
  }

  private Optional<Tls> tls() throws IOException {
    return certificate == null || key == null || senders == null
        ? Optional.empty()
        : Optional.of(new PublicTls(certificate, key, Optional.of(senders)));
  }
}
