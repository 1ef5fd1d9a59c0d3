package org.chainmail.protocol;

import java.util.List;

/**
 * The authority's word that a certificate is no longer good, or that a person has left. A
 * <em>departure</em> is in the revocation list so that a relay can no more hide it than the rest.
 * So is a <em>supersession</em>, which voids a role's earlier rotas, or the earlier records
 * policies, even those that a restored authority does not know of.
 */
public record Revocation(Hash certificate, UserId subject, byte[] signature) {
  /** No person or role has this name, so no device acts on a return. */
  private static final UserId RETURNS = new UserId("@.returns");

  private static final UserId NO_DEVICES = new UserId("@.no-devices");

  public static Revocation issue(Hash certificate, UserId subject, SigningKey authority) {
    byte[] signature = authority.sign(Purpose.REVOCATION, digest(certificate, subject));
    return new Revocation(certificate, subject, signature);
  }

  /** {@code serial} is larger in each later departure of someone who came back. */
  public static Revocation departure(UserId leaver, long serial, SigningKey authority) {
    return issue(idOfDeparture(leaver, serial), leaver, authority);
  }

  public static Hash idOfDeparture(UserId leaver, long serial) {
    return id(Purpose.DEPARTURE, leaver, serial);
  }

  /**
   * Says that a departure was followed by a return. It is in the list so that devices, which hand a
   * restored authority the departure, hand it this too.
   */
  public static Revocation returnAfter(UserId leaver, long departure, SigningKey authority) {
    return issue(idOfReturnAfter(leaver, departure), RETURNS, authority);
  }

  public static Hash idOfReturnAfter(UserId leaver, long departure) {
    return id(Purpose.RETURN, leaver, departure);
  }

  /**
   * Says that a revoked certificate was an operator's or a server's, though a user has its name.
   */
  public static Revocation noDevice(Hash certificate, SigningKey authority) {
    return issue(idOfNoDevice(certificate), NO_DEVICES, authority);
  }

  public static Hash idOfNoDevice(Hash certificate) {
    return digest(certificate, NO_DEVICES);
  }

  /** Of everything about the subject that has a lower serial. */
  public static Revocation supersession(UserId subject, long serial, SigningKey authority) {
    return issue(id(Purpose.SUPERSESSION, subject, serial), subject, authority);
  }

  public boolean isDeparture() {
    return certificate.equals(id(Purpose.DEPARTURE, subject, serial()));
  }

  public boolean isSupersession() {
    return subject.isRole() && certificate.equals(id(Purpose.SUPERSESSION, subject, serial()));
  }

  /** Of a departure or a supersession. */
  public long serial() {
    return certificate.d();
  }

  static Hash id(Purpose kind, UserId subject, long serial) {
    Hash name = kind.hash(new Encoder().name(subject.name()).toBytes());
    return new Hash(name.a(), name.b(), name.c(), serial);
  }

  /** A list of them that an entry carries, which is never empty. */
  static List<Revocation> readSome(Decoder in) {
    List<Revocation> revoked = readAll(in);
    if (revoked.isEmpty()) {
      throw in.malformed("ends in an empty list");
    }
    return revoked;
  }

  static List<Revocation> readAll(Decoder in) {
    List<Revocation> revoked = in.list(Revocation::read);
    MalformedException.requireAtMost(
        revoked.size(), Limits.CARRIED_REVOCATIONS, "the number of revocations in one entry");
    return revoked;
  }

  static Encoder writeAll(List<Revocation> revoked, Encoder out) {
    return out.list(revoked, (each, o) -> o.raw(each.encode()));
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
