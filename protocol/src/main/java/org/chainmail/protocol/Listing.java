package org.chainmail.protocol;

import java.util.List;

/**
 * The authority's word on who a user is today. A certificate keeps the name that it was made with.
 *
 * @param title of their job. Empty for a service, and below level 4
 * @param serial larger in each later listing of the user
 */
public record Listing(
    UserId user,
    String name,
    String title,
    String department,
    Standing standing,
    long serial,
    byte[] signature) {

  /** Encoded by position. */
  public enum Standing {
    STAFF,
    LEFT,
    /** A program's account, which is on no staff list. */
    SERVICE
  }

  public static Listing issue(
      UserId user,
      String name,
      String department,
      Standing standing,
      long serial,
      SigningKey authority) {
    return new Listing(user, name, "", department, standing, serial, new byte[0])
        .signedBy(authority);
  }

  public Listing signedBy(SigningKey authority) {
    byte[] signed = authority.sign(Purpose.LISTING, digest());
    return new Listing(user, name, title, department, standing, serial, signed);
  }

  public static Listing decode(byte[] bytes) {
    return Decoder.whole(
        bytes,
        "listing",
        in -> {
          Listing it = read(in);
          String title = in.hasMore() ? in.name() : "";
          return new Listing(
              it.user, it.name, title, it.department, it.standing, it.serial, it.signature);
        });
  }

  /** One among others, which is a service's, and so has no title. */
  public static Listing read(Decoder in) {
    return new Listing(
        UserId.read(in),
        in.name(),
        "",
        in.name(),
        in.choice(List.of(Standing.values())),
        in.u64(),
        in.raw(Ed25519.SIGNATURE_BYTES));
  }

  /** Tells one list of them from another. */
  public static long digestOf(List<Listing> listings) {
    return Hash.digest(new Encoder().list(listings, (it, out) -> out.raw(it.encode())).toBytes())
            .a()
        >>> 2;
  }

  public boolean left() {
    return standing == Standing.LEFT;
  }

  public boolean isService() {
    return standing == Standing.SERVICE;
  }

  public byte[] encode() {
    return titled(claims().raw(signature));
  }

  public boolean isAuthentic(Trust trust) {
    return trust.authoritySigned(Purpose.LISTING, digest(), signature);
  }

  private Hash digest() {
    return Purpose.LISTING.hash(titled(claims()));
  }

  private byte[] titled(Encoder out) {
    return (title.isEmpty() ? out : out.name(title)).toBytes();
  }

  @SuppressWarnings("EnumOrdinal")
  private Encoder claims() {
    return new Encoder()
        .name(user.name())
        .name(name)
        .name(department)
        .u8(standing.ordinal())
        .u64(serial);
  }
}
