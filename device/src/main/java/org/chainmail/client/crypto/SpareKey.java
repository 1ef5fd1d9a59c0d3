package org.chainmail.client.crypto;

import java.util.Arrays;
import java.util.Optional;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.crypto.Primitives;

/**
 * The secret of a user's spare key, which follows from a recovery phrase or a passkey. It is stored
 * nowhere, so a server has nothing to open and a lost device has nothing to give away.
 */
public final class SpareKey {
  private static final int LEAST_SOURCE_BYTES = 16;

  private final byte[] secret;

  /** From a passkey's PRF output, or other bytes that nobody can guess. */
  public SpareKey(byte[] source) {
    if (source.length < LEAST_SOURCE_BYTES) {
      throw new MalformedException("a spare key needs " + LEAST_SOURCE_BYTES + " secret bytes");
    }
    secret = Primitives.hmacSha256(source, info(Purpose.SPARE_KEY));
  }

  public byte[] publicKey() {
    return Primitives.x25519PublicKey(secret);
  }

  public WrappingKey wrappingKey() {
    return new WrappingKey(secret);
  }

  public boolean isKeyOf(Certificate certificate) {
    return certificate.isSpareKey()
        && Arrays.equals(certificate.claims().encryptionKey(), publicKey());
  }

  /** For the holder of a spare key's secret, or of a sign-in's. */
  public static byte[] sealTo(Certificate holder, Purpose purpose, byte[] plain) {
    return Primitives.hpkeSeal(holder.claims().encryptionKey(), info(purpose), plain)
        .orElseThrow(() -> new MalformedException("nothing can be sealed to " + holder));
  }

  public Optional<byte[]> open(Purpose purpose, byte[] sealed) {
    return Primitives.hpkeOpen(secret, info(purpose), sealed);
  }

  private static byte[] info(Purpose purpose) {
    return purpose.message(Hash.ZERO);
  }
}
