package org.chainmail.web.js;

import static com.google.common.primitives.Bytes.concat;
import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import org.chainmail.protocol.crypto.Primitives;
import org.teavm.jso.typedarrays.Int8Array;

/**
 * HPKE's base mode for one message and one suite, as RFC 9180 composes it from the libraries'
 * X25519, HMAC and AES-GCM. The HPKE libraries for browsers are asynchronous, and a step of the
 * device cannot wait. Tests hold it to BoringSSL's, in both directions.
 */
public final class Hpke {
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final byte[] NONE = {};
  private static final byte[] BASE_MODE = {0};
  private static final byte[] VERSION = ascii("HPKE-v1");
  private static final byte[] KEM = concat(ascii("KEM"), new byte[] {0, 0x20});
  private static final byte[] SUITE = concat(ascii("HPKE"), new byte[] {0, 0x20, 0, 1, 0, 2});

  private record Context(byte[] key, byte[] nonce) {}

  private Hpke() {}

  public static Optional<byte[]> seal(byte[] publicKey, byte[] info, byte[] plain) {
    byte[] ephemeral = Libraries.randomBytes(KEY_BYTES).toJavaArray();
    byte[] encapsulated = Primitives.x25519PublicKey(ephemeral);
    return agree(ephemeral, publicKey)
        .map(agreed -> schedule(agreed, concat(encapsulated, publicKey), info))
        .map(it -> concat(encapsulated, Primitives.aesGcmEncrypt(it.key, it.nonce, NONE, plain)));
  }

  public static Optional<byte[]> open(byte[] secret, byte[] info, byte[] sealed) {
    byte[] encapsulated = Arrays.copyOf(sealed, KEY_BYTES);
    byte[] publicKeys = concat(encapsulated, Primitives.x25519PublicKey(secret));
    return agree(secret, encapsulated)
        .map(agreed -> schedule(agreed, publicKeys, info))
        .flatMap(it -> Primitives.aesGcmDecrypt(it.key, it.nonce, NONE, sealed, KEY_BYTES));
  }

  private static Optional<byte[]> agree(byte[] secret, byte[] publicKey) {
    Int8Array agreed = Libraries.x25519(fromJavaArray(secret), fromJavaArray(publicKey));
    return agreed == null ? Optional.empty() : Optional.of(agreed.toJavaArray());
  }

  /** Sections 4.1 and 5.1. */
  private static Context schedule(byte[] agreed, byte[] publicKeys, byte[] info) {
    byte[] extracted = extract(KEM, NONE, "eae_prk", agreed);
    byte[] shared = expand(KEM, extracted, "shared_secret", publicKeys, KEY_BYTES);
    byte[] context =
        concat(
            BASE_MODE,
            extract(SUITE, NONE, "psk_id_hash", NONE),
            extract(SUITE, NONE, "info_hash", info));
    byte[] secret = extract(SUITE, shared, "secret", NONE);
    return new Context(
        expand(SUITE, secret, "key", context, KEY_BYTES),
        expand(SUITE, secret, "base_nonce", context, NONCE_BYTES));
  }

  private static byte[] extract(byte[] suite, byte[] salt, String label, byte[] material) {
    byte[] key = Arrays.copyOf(salt, KEY_BYTES); // HKDF's empty salt is a block of zeros.
    return Primitives.hmacSha256(key, concat(VERSION, suite, ascii(label), material));
  }

  /** No output here is longer than HKDF's first block. */
  private static byte[] expand(byte[] suite, byte[] key, String label, byte[] info, int length) {
    byte[] labelled = concat(new byte[] {0, (byte) length}, VERSION, suite, ascii(label), info);
    return Arrays.copyOf(Primitives.hmacSha256(key, concat(labelled, new byte[] {1})), length);
  }

  private static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }
}
