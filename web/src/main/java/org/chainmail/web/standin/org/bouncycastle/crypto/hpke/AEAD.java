package org.chainmail.web.standin.org.bouncycastle.crypto.hpke;

import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.chainmail.protocol.crypto.Primitives;

/**
 * noble's AES-GCM, under Bouncy Castle's HPKE, whose own multiplies longs. It serves for a
 * context's first message only, whose nonce is the base nonce.
 */
public final class AEAD {
  private final byte[] key;
  private final byte[] nonce;
  private boolean used;

  public AEAD(short algorithm, byte[] key, byte[] baseNonce) {
    if (algorithm != HPKE.aead_AES_GCM256) {
      throw new IllegalArgumentException("AEAD " + algorithm);
    }
    this.key = key;
    nonce = baseNonce;
  }

  public byte[] seal(byte[] context, byte[] plain) {
    return Primitives.aesGcmEncrypt(key, takeNonce(), context, plain);
  }

  public byte[] open(byte[] context, byte[] box) throws InvalidCipherTextException {
    return Primitives.aesGcmDecrypt(key, takeNonce(), context, box, 0)
        .orElseThrow(InvalidCipherTextException::new);
  }

  private byte[] takeNonce() {
    if (used) {
      throw new IllegalStateException("an HPKE context is for one message");
    }
    used = true;
    return nonce;
  }
}
