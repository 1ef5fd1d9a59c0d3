package org.chainmail.web.standin.org.bouncycastle.crypto.macs;

import java.io.ByteArrayOutputStream;
import org.bouncycastle.crypto.CipherParameters;
import org.bouncycastle.crypto.Digest;
import org.bouncycastle.crypto.params.KeyParameter;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.crypto.Primitives;

/** libsodium's, under Bouncy Castle's HKDF, whose own SHA-256 is slow as JavaScript. */
public final class HMac {
  private final ByteArrayOutputStream message = new ByteArrayOutputStream();
  private byte[] key = {};

  public HMac(Digest digest) {
    if (!digest.getAlgorithmName().equals("SHA-256")) {
      throw new IllegalArgumentException(digest.getAlgorithmName());
    }
  }

  public void init(CipherParameters parameters) {
    key = ((KeyParameter) parameters).getKey();
    message.reset();
  }

  public void update(byte next) {
    message.write(next);
  }

  public void update(byte[] bytes, int start, int count) {
    message.write(bytes, start, count);
  }

  public int doFinal(byte[] out, int at) {
    System.arraycopy(Primitives.hmacSha256(key, message.toByteArray()), 0, out, at, Hash.BYTES);
    message.reset();
    return Hash.BYTES;
  }
}
