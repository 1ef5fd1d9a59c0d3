package org.chainmail.authority.push;

import com.nimbusds.jose.jwk.Curve;
import com.zerodeplibs.webpush.PushSubscription;
import com.zerodeplibs.webpush.VAPIDKeyPair;
import com.zerodeplibs.webpush.VAPIDKeyPairs;
import com.zerodeplibs.webpush.httpclient.StandardHttpClientRequestPreparer;
import com.zerodeplibs.webpush.key.PrivateKeySources;
import com.zerodeplibs.webpush.key.PublicKeySources;
import java.io.IOException;
import java.math.BigInteger;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.interfaces.ECPrivateKey;
import java.security.spec.ECPrivateKeySpec;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.bouncycastle.asn1.x9.X9ECParameters;
import org.bouncycastle.crypto.ec.CustomNamedCurves;

/** Sends a Web Push (RFC 8030) that has no content at all, signed as RFC 8292 says. Thread-safe. */
final class PushSender implements AutoCloseable {
  enum Result {
    TAKEN,
    /** The subscription has ended. */
    GONE,
    REFUSED,
    TRY_AGAIN
  }

  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final int KEPT_HOURS = 12;

  private final PushServices services;
  private final String contact;
  private final VAPIDKeyPair keys;
  private final HttpClient http =
      HttpClient.newBuilder()
          .followRedirects(HttpClient.Redirect.NEVER)
          .connectTimeout(PATIENCE)
          .build();

  PushSender(PushServices services, String contact, byte[] secret) {
    this.services = services;
    this.contact = contact;
    this.keys = keysFrom(secret);
  }

  byte[] publicKey() {
    return keys.extractPublicKeyInUncompressedForm();
  }

  /** Blocks. The list of services may have changed since the endpoint was stored. */
  Result send(String endpoint) throws InterruptedException {
    if (!services.allows(endpoint)) {
      return Result.GONE;
    }
    PushSubscription subscription = new PushSubscription();
    subscription.setEndpoint(endpoint);
    // The library wants the browser's keys, but uses them only to encrypt content.
    PushSubscription.Keys unused = new PushSubscription.Keys();
    unused.setP256dh("");
    unused.setAuth("");
    subscription.setKeys(unused);
    HttpRequest request =
        StandardHttpClientRequestPreparer.getBuilder()
            .pushSubscription(subscription)
            .vapidJWTExpiresAfter(1, TimeUnit.HOURS)
            .vapidJWTSubject(contact)
            .ttl(KEPT_HOURS, TimeUnit.HOURS)
            .urgencyHigh()
            .topic("urgent") // A phone that was off then wakes once.
            .build(keys)
            .toRequestBuilder()
            .timeout(PATIENCE)
            .build();
    try {
      int status = http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
      if (status == 404 || status == 410) {
        return Result.GONE;
      }
      return status / 100 == 2
          ? Result.TAKEN
          : status == 429 || status >= 500 ? Result.TRY_AGAIN : Result.REFUSED;
    } catch (IOException e) {
      return Result.TRY_AGAIN;
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  /** Browsers subscribe to one key, so a standby must arrive at the same. */
  private static VAPIDKeyPair keysFrom(byte[] secret) {
    X9ECParameters curve = CustomNamedCurves.getByName("secp256r1");
    BigInteger scalar = new BigInteger(1, secret).mod(curve.getN());
    try {
      PrivateKey key =
          KeyFactory.getInstance("EC")
              .generatePrivate(new ECPrivateKeySpec(scalar, Curve.P_256.toECParameterSpec()));
      return VAPIDKeyPairs.of(
          PrivateKeySources.ofECPrivateKey((ECPrivateKey) key),
          PublicKeySources.ofUncompressedBytes(curve.getG().multiply(scalar).getEncoded(false)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
