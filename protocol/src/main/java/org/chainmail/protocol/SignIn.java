package org.chainmail.protocol;

/**
 * The authority's word that a key may sign for a user's spare key during one stay at a shared PC.
 * On a chain the two are one device, so sign-ins add nothing to its state, and revoking the spare
 * key revokes them all. Each has a range of that device's seqs, above those of earlier ones.
 *
 * @param number when it began, in Unix milliseconds. No two have the same.
 * @param expiresAtMillis from then on servers turn it away. The chain's rules read no clock.
 */
public record SignIn(long number, long expiresAtMillis, byte[] signingKey) {
  private static final int SEQ_BITS = 20;

  public SignIn {
    MalformedException.requireAtMost(number, (1L << (62 - SEQ_BITS)) - 1, "a sign-in's number");
    if (signingKey.length != Ed25519.KEY_BYTES) {
      throw new MalformedException("a sign-in's key has the wrong length");
    }
  }

  public long firstSeq() {
    return (number << SEQ_BITS) + 1;
  }

  public long lastSeq() {
    return ((number + 1) << SEQ_BITS) - 1;
  }

  static SignIn read(Decoder in) {
    return new SignIn(in.u64(), in.u64(), in.raw(Ed25519.KEY_BYTES));
  }

  Encoder write(Encoder out) {
    return out.u64(number).u64(expiresAtMillis).raw(signingKey);
  }
}
