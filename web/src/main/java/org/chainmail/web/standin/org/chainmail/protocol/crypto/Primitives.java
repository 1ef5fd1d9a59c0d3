package org.chainmail.web.standin.org.chainmail.protocol.crypto;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import java.util.Arrays;
import java.util.Optional;
import org.chainmail.web.js.Hpke;
import org.chainmail.web.js.Libraries;
import org.teavm.jso.typedarrays.Int8Array;

/** libsodium's HMAC, ChaCha20-Poly1305 and X25519, and noble's AES-GCM. */
public final class Primitives {
  private Primitives() {}

  public static byte[] hmacSha256(byte[] key, byte[] message) {
    return Libraries.hmacSha256(fromJavaArray(key), fromJavaArray(message)).toJavaArray();
  }

  public static byte[] aesGcmEncrypt(byte[] key, byte[] nonce, byte[] context, byte[] plain) {
    return Libraries.aesGcmEncrypt(
            fromJavaArray(key), fromJavaArray(nonce), fromJavaArray(context), fromJavaArray(plain))
        .toJavaArray();
  }

  public static Optional<byte[]> aesGcmDecrypt(
      byte[] key, byte[] nonce, byte[] context, byte[] bytes, int start) {
    Int8Array plain =
        Libraries.aesGcmDecrypt(
            fromJavaArray(key), fromJavaArray(nonce), fromJavaArray(context), from(start, bytes));
    return plain == null ? Optional.empty() : Optional.of(plain.toJavaArray());
  }

  public static byte[] chaChaPolyEncrypt(byte[] key, byte[] nonce, byte[] context, byte[] plain) {
    return Libraries.chaChaPolyEncrypt(
            fromJavaArray(key), fromJavaArray(nonce), fromJavaArray(context), fromJavaArray(plain))
        .toJavaArray();
  }

  public static Optional<byte[]> chaChaPolyDecrypt(
      byte[] key, byte[] nonce, byte[] context, byte[] bytes, int start) {
    Int8Array plain =
        Libraries.chaChaPolyDecrypt(
            fromJavaArray(key), fromJavaArray(nonce), fromJavaArray(context), from(start, bytes));
    return plain == null ? Optional.empty() : Optional.of(plain.toJavaArray());
  }

  private static Int8Array from(int start, byte[] bytes) {
    return fromJavaArray(
        start == 0
            ? bytes
            : Arrays.copyOfRange(bytes, Math.min(start, bytes.length), bytes.length));
  }

  public static byte[] x25519PublicKey(byte[] secret) {
    return Libraries.x25519PublicKey(fromJavaArray(secret)).toJavaArray();
  }

  public static Optional<byte[]> hpkeSeal(byte[] publicKey, byte[] info, byte[] plain) {
    return Hpke.seal(publicKey, info, plain);
  }

  public static Optional<byte[]> hpkeOpen(byte[] secret, byte[] info, byte[] sealed) {
    return Hpke.open(secret, info, sealed);
  }
}
