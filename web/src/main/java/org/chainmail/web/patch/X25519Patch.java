package org.chainmail.web.patch;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;

import java.util.Arrays;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.chainmail.web.compiler.Patch;
import org.chainmail.web.js.Libraries;
import org.teavm.jso.typedarrays.Int8Array;

/** libsodium's curve. Bouncy Castle's multiplies longs, which here are slow and vary in time. */
@Patch("org.bouncycastle.math.ec.rfc7748.X25519")
public final class X25519Patch {
  private X25519Patch() {}

  /** A point of small order gives zeros, which the caller refuses. */
  @Patch.Static
  public static void scalarMult(
      byte[] secret, int secretAt, byte[] point, int pointAt, byte[] out, int outAt) {
    Int8Array agreed = Libraries.x25519(keyIn(secret, secretAt), keyIn(point, pointAt));
    byte[] bytes = agreed == null ? new byte[X25519.POINT_SIZE] : agreed.toJavaArray();
    System.arraycopy(bytes, 0, out, outAt, bytes.length);
  }

  @Patch.Static
  public static void scalarMultBase(byte[] secret, int secretAt, byte[] out, int outAt) {
    byte[] bytes = Libraries.x25519PublicKey(keyIn(secret, secretAt)).toJavaArray();
    System.arraycopy(bytes, 0, out, outAt, bytes.length);
  }

  private static Int8Array keyIn(byte[] bytes, int at) {
    return fromJavaArray(Arrays.copyOfRange(bytes, at, at + X25519.POINT_SIZE));
  }
}
