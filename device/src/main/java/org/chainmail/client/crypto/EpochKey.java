package org.chainmail.client.crypto;

import java.util.random.RandomGenerator;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.jspecify.annotations.Nullable;

/** The secret under which a conversation's messages are encrypted for a while. Thread-safe. */
public final class EpochKey {
  public static final int BYTES = 32;

  private final byte[] secret;
  private final Hash commitment;

  public EpochKey(byte[] secret) {
    if (secret.length != BYTES) {
      throw new MalformedException("an epoch key is 32 bytes, not " + secret.length);
    }
    this.secret = secret.clone();
    this.commitment = Purpose.EPOCH_KEY.hash(secret);
  }

  public static EpochKey generate(RandomGenerator random) {
    byte[] secret = new byte[BYTES];
    random.nextBytes(secret);
    return new EpochKey(secret);
  }

  public static EpochKey read(Decoder in) {
    return new EpochKey(in.raw(BYTES));
  }

  public Encoder write(Encoder out) {
    return out.raw(secret);
  }

  /** How the chain names this key. */
  public Hash commitment() {
    return commitment;
  }

  byte[] secret() {
    return secret;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof EpochKey key && commitment.equals(key.commitment);
  }

  @Override
  public int hashCode() {
    return commitment.hashCode();
  }

  @Override
  public String toString() {
    return "epoch " + commitment;
  }
}
