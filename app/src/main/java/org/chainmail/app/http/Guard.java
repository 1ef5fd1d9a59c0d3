package org.chainmail.app.http;

import com.sun.net.httpserver.Headers;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.chainmail.page.Problem;

/** Keeps out other web sites, and other users of the same machine. */
final class Guard {
  private static final Map<String, String> RESPONSE_HEADERS =
      Map.of(
          "Content-Security-Policy",
          "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:;"
              + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
              + " require-trusted-types-for 'script'; trusted-types lit-html",
          "Cross-Origin-Opener-Policy",
          "same-origin",
          "Cross-Origin-Resource-Policy",
          "same-origin",
          "X-Content-Type-Options",
          "nosniff",
          "Referrer-Policy",
          "no-referrer",
          // Plaintext must not reach the browser's disk cache.
          "Cache-Control",
          "no-store");

  private final Set<String> hosts;
  private final String token;

  Guard(int port) {
    this.hosts = Set.of("127.0.0.1:" + port, "localhost:" + port);
    byte[] secret = new byte[24];
    new SecureRandom().nextBytes(secret);
    this.token = Base64.getUrlEncoder().encodeToString(secret);
  }

  String token() {
    return token;
  }

  static void harden(Headers response) {
    RESPONSE_HEADERS.forEach(response::set);
  }

  /** The check of the host stops a site that has pointed its own name at this machine. */
  void requireOwnOrigin(Headers request) {
    String host = Objects.toString(request.getFirst("Host"), "");
    String origin = request.getFirst("Origin");
    if (!hosts.contains(host) || (origin != null && !origin.equals("http://" + host))) {
      throw new Problem(403, "Chainmail answers only its own page.");
    }
  }

  /** Not a cookie, which a browser would also hand to any other port of this machine. */
  void requireToken(Headers request) {
    String given = Objects.toString(request.getFirst("Authorization"), "");
    if (!MessageDigest.isEqual(
        given.getBytes(StandardCharsets.UTF_8),
        ("Bearer " + token).getBytes(StandardCharsets.UTF_8))) {
      throw new Problem(401, "Open the link that Chainmail printed when it last started.");
    }
  }
}
