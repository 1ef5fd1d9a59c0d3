package org.chainmail.protocol;

/** The authority's word that a certificate is no longer good. */
public record Revocation(Hash certificate, UserId subject, byte[] signature) {
  public static Revocation issue(Hash certificate, UserId subject, SigningKey authority) {
    byte[] signature = authority.sign(Purpose.REVOCATION, digest(certificate, subject));
    return new Revocation(certificate, subject, signature);
  }

  public static Revocation decode(byte[] bytes) {
    return Decoder.whole(bytes, "revocation", Revocation::read);
  }

  public static Revocation read(Decoder in) {
    return new Revocation(in.hash(), UserId.read(in), in.raw(Ed25519.SIGNATURE_BYTES));
  }

  public byte[] encode() {
    return claims(certificate, subject).raw(signature).toBytes();
  }

  public boolean isAuthentic(Trust trust) {
    return trust.wasIssued(
        appendTo(Hash.ZERO),
        () -> trust.authoritySigned(Purpose.REVOCATION, digest(certificate, subject), signature));
  }

  /** The hash of the revocation list once this is appended. The empty list's hash is zero. */
  public Hash appendTo(Hash list) {
    return Purpose.REVOCATION_LIST.hash(new Encoder().hash(list).raw(encode()).toBytes());
  }

  private static Hash digest(Hash certificate, UserId subject) {
    return Purpose.REVOCATION.hash(claims(certificate, subject).toBytes());
  }

  private static Encoder claims(Hash certificate, UserId subject) {
    return new Encoder().hash(certificate).name(subject.name());
  }
}
