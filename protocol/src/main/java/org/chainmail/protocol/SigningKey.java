package org.chainmail.protocol;

import java.security.SecureRandom;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.chainmail.protocol.crypto.Ed25519Library;

/** An Ed25519 private key. Thread-safe. */
public final class SigningKey {
  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] seed;
  private final UnaryOperator<byte[]> signer;

  public SigningKey(Ed25519 ed25519, byte[] seed) {
    if (seed.length != Ed25519.KEY_BYTES) {
      throw new MalformedException("a signing key is 32 bytes, not " + seed.length);
    }
    this.seed = seed.clone();
    this.signer = ed25519.signerFor(seed);
  }

  private SigningKey(byte[] seed, UnaryOperator<byte[]> signer) {
    this.seed = seed;
    this.signer = signer;
  }

  /** The same key, which shows a listener each message that it signs, and the signature. */
  public SigningKey telling(BiConsumer<byte[], byte[]> listener) {
    return new SigningKey(
        seed,
        message -> {
          byte[] signature = signer.apply(message);
          listener.accept(message, signature);
          return signature;
        });
  }

  public static SigningKey generate(Ed25519 ed25519) {
    byte[] seed = new byte[Ed25519.KEY_BYTES];
    RANDOM.nextBytes(seed);
    return new SigningKey(ed25519, seed);
  }

  public byte[] sign(Purpose purpose, Hash digest) {
    return signer.apply(purpose.message(digest));
  }

  /** The secret, for storing. */
  public byte[] seed() {
    return seed.clone();
  }

  public byte[] publicKey() {
    return Ed25519Library.publicKey(seed);
  }
}
