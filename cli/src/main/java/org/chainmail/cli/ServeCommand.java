package org.chainmail.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import org.chainmail.client.Device;
import org.chainmail.client.events.Position;
import org.chainmail.connectors.http.HttpApi;
import org.chainmail.connectors.http.Webhook;
import org.chainmail.connectors.operations.CommandFailure;
import org.chainmail.connectors.text.JsonObject;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.Urls;
import org.chainmail.wire.http.HttpService;
import org.chainmail.wire.http.Tokens;
import org.chainmail.wire.http.WebhookSecret;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "serve", description = "Offer a bot's device over HTTP, with a webhook for events.")
final class ServeCommand extends DeviceAction {
  private static final Duration TROUBLE_INTERVAL = Duration.ofMillis(200);
  private static final int SECRETS_BYTES = 1024;

  @Mixin ListenOptions listen;

  @Option(names = "--webhook", paramLabel = "URL", description = "Post every event there.")
  @Nullable URI url;

  @Option(
      names = "--webhook-secret",
      paramLabel = "FILE",
      description = "What signs them. Made with a new secret if it is missing.")
  @Nullable Path secretFile;

  @Option(
      names = "--webhook-after",
      paramLabel = "POSITION",
      description = "Where an address that is new to this device begins. Default: start.")
  String first = Position.START.toString();

  /** Nothing settles before the listener is there. */
  @Override
  boolean opensOffline() {
    return true;
  }

  @Override
  boolean runsForLong() {
    return true;
  }

  @Override
  void checkUsage() {
    listen.check(this);
    if (shared != null) {
      throw misuse("A shared PC forgets keys and positions, so give --home.");
    }
    if ((url == null) != (secretFile == null)) {
      throw misuse("--webhook and --webhook-secret go together.");
    }
    if (url != null && (!Urls.isSecure(url) || url.getUserInfo() != null)) {
      throw misuse("--webhook is an https address with no password in it, or http on localhost.");
    }
  }

  @Override
  int run(Device device) throws Exception {
    device.thread().tell(core -> core.events().start());
    Optional<Webhook> webhook = webhook(device);
    HttpApi api = new HttpApi(this, device, webhook);
    Tokens tokens = new Tokens(listen.tokens, HttpApi.SCOPES);
    try (HttpService service = new HttpService(api, tokens, listen.port, listen.tls())) {
      device.resume();
      FutureTask<?> posting =
          new FutureTask<>(
              () -> {
                if (webhook.isPresent()) {
                  webhook.get().run();
                }
                return true;
              });
      Thread.startVirtualThread(posting);
      print(
          "Serving at %s, for the tokens in %s.".formatted(service.url(), listen.tokens),
          new JsonObject().put("event", "listening").put("url", service.url()));
      // Only a new process can open the device again, so this one must not stay up without it.
      while (lastingTrouble().isEmpty()) {
        Thread.sleep(TROUBLE_INTERVAL);
        if (posting.isDone()) {
          var _ = posting.get();
        }
      }
      throw new CommandFailure(noAnswer());
    }
  }

  private Optional<Webhook> webhook(Device device)
      throws IOException, InterruptedException, ExecutionException {
    if (url == null || secretFile == null) {
      return Optional.empty();
    }
    if (!Files.exists(secretFile)) {
      PrivateFiles.writeUnlessPresent(
          secretFile, (WebhookSecret.generate() + "\n").getBytes(UTF_8));
    }
    String mistake = "Each line of %s must hold %s.".formatted(secretFile, WebhookSecret.FORM);
    WebhookSecret secret =
        WebhookSecret.parse(TextFiles.read(secretFile, SECRETS_BYTES))
            .orElseThrow(() -> new CommandFailure(mistake));
    return Optional.of(new Webhook(this, device, url, secret, Position.parse(first)));
  }
}
