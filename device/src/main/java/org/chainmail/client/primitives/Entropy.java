package org.chainmail.client.primitives;

import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.random.RandomGenerator;

/** Secure randomness, with a generator for each thread: the JDK's default takes a global lock. */
public final class Entropy implements RandomGenerator {
  public static final RandomGenerator SOURCE = new Entropy();

  private static final ThreadLocal<SecureRandom> GENERATOR =
      ThreadLocal.withInitial(
          () -> {
            try {
              return SecureRandom.getInstance("DRBG");
            } catch (NoSuchAlgorithmException e) {
              throw new IllegalStateException(e);
            }
          });

  private Entropy() {}

  public static byte[] bytes(int count) {
    byte[] bytes = new byte[count];
    SOURCE.nextBytes(bytes);
    return bytes;
  }

  @Override
  public long nextLong() {
    return GENERATOR.get().nextLong();
  }

  @Override
  public void nextBytes(byte[] bytes) {
    GENERATOR.get().nextBytes(bytes);
  }
}
