package org.chainmail.app.http;

import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import org.chainmail.client.primitives.Aead;
import org.chainmail.page.Reply;
import org.chainmail.page.Request;

/**
 * Lets a page that was open before a restart learn the new token. While the server is down anything
 * may take its port, so the page cannot simply present a lasting secret. It holds a key, and the
 * server proves itself by sealing the token under that key, for a challenge of the page's choosing.
 */
final class Renewal {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] key;
  private final byte[] token;

  Renewal(byte[] key, String token) {
    this.key = key.clone();
    this.token = token.getBytes(StandardCharsets.UTF_8);
  }

  /** Only for a caller that has shown the token. */
  void giveKey(Request request, Reply reply) {
    reply.last(200, Reply.BYTES, key);
  }

  void giveSealedToken(Request request, Reply reply) {
    byte[] challenge = request.text("challenge").getBytes(StandardCharsets.UTF_8);
    reply.last(200, Reply.BYTES, Aead.seal(key, challenge, token, RANDOM));
  }
}
