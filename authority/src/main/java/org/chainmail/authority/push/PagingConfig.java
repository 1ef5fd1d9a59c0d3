package org.chainmail.authority.push;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import org.chainmail.wire.Settings;
import org.chainmail.wire.TextFiles;
import org.chainmail.wire.http.WebhookSecret;

/**
 * What becomes of an urgent message that is not acknowledged. deploy/authority.toml describes it.
 *
 * @param repeat the time between its first pushes
 */
public record PagingConfig(Duration repeat, Optional<Webhook> webhook) {
  /** The hospital's gateway, which is told whom to call {@code after} so long. */
  public record Webhook(URI url, WebhookSecret secret, Duration after) {}

  private static final int REPEAT_SECONDS = 60;
  private static final int AFTER_SECONDS = 300;

  public static final PagingConfig DEFAULT =
      new PagingConfig(Duration.ofSeconds(REPEAT_SECONDS), Optional.empty());

  public static PagingConfig of(Settings table) throws IOException {
    table.allowOnly("repeat_seconds", "url", "secret_file", "after_seconds");
    boolean hasWebhook = table.has("url") || table.has("secret_file") || table.has("after_seconds");
    return new PagingConfig(
        Duration.ofSeconds(table.integer("repeat_seconds", 2, 600, REPEAT_SECONDS)),
        hasWebhook ? Optional.of(webhookIn(table)) : Optional.empty());
  }

  private static Webhook webhookIn(Settings table) throws IOException {
    URI url = table.secureUrl("url");
    WebhookSecret secret =
        WebhookSecret.parse(TextFiles.read(table.path("secret_file"), 1024))
            .orElseThrow(() -> table.mistake("secret_file", "must hold " + WebhookSecret.FORM));
    return new Webhook(
        url, secret, Duration.ofSeconds(table.integer("after_seconds", 1, 3600, AFTER_SECONDS)));
  }
}
