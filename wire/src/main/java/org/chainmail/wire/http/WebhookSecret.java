package org.chainmail.wire.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Signs webhooks as the Standard Webhooks specification says. Thread-safe. */
public final class WebhookSecret {
  public static final String FORM = "whsec_ and then 24 to 64 random bytes in base64";

  private static final String PREFIX = "whsec_";
  private static final Pattern SECRET =
      Pattern.compile(
          PREFIX + "(?:[A-Za-z0-9+/]{4}){8,22}(?:[A-Za-z0-9+/]{2}==|[A-Za-z0-9+/]{3}=)?");

  private final List<HashFunction> signers;

  private WebhookSecret(List<String> secrets) {
    signers =
        secrets.stream()
            .map(it -> Base64.getDecoder().decode(it.substring(PREFIX.length())))
            .map(Hashing::hmacSha256)
            .toList();
  }

  /** One on each line. All of them sign, so that a receiver can change over with no gap. */
  public static Optional<WebhookSecret> parse(String text) {
    List<String> lines = text.lines().map(String::strip).filter(it -> !it.isEmpty()).toList();
    return !lines.isEmpty() && lines.stream().allMatch(SECRET.asMatchPredicate())
        ? Optional.of(new WebhookSecret(lines))
        : Optional.empty();
  }

  public static String generate() {
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    return PREFIX + Base64.getEncoder().encodeToString(secret);
  }

  /** One attempt. The id has no full stop, and is the same for each. */
  public HttpRequest request(URI url, String id, String json) {
    String seconds = Long.toString(Instant.now().getEpochSecond());
    String signatures =
        signers.stream()
            .map(it -> it.hashString(id + "." + seconds + "." + json, UTF_8).asBytes())
            .map(it -> "v1," + Base64.getEncoder().encodeToString(it))
            .collect(Collectors.joining(" "));
    return HttpRequest.newBuilder(url)
        .version(HttpClient.Version.HTTP_1_1)
        .header("Content-Type", "application/json")
        .header("webhook-id", id)
        .header("webhook-timestamp", seconds)
        .header("webhook-signature", signatures)
        .POST(HttpRequest.BodyPublishers.ofString(json))
        .build();
  }
}
