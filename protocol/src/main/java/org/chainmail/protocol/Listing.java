package org.chainmail.protocol;

/**
 * The authority's word on who a user is today. A certificate keeps the name that it was made with.
 *
 * @param serial larger in each later listing of the user
 */
public record Listing(
    UserId user, String name, String department, boolean left, long serial, byte[] signature) {

  public static Listing issue(
      UserId user,
      String name,
      String department,
      boolean left,
      long serial,
      SigningKey authority) {
    Hash digest = new Listing(user, name, department, left, serial, new byte[0]).digest();
    return new Listing(
        user, name, department, left, serial, authority.sign(Purpose.LISTING, digest));
  }

  public static Listing decode(byte[] bytes) {
    return Decoder.whole(bytes, "listing", Listing::read);
  }

  public static Listing read(Decoder in) {
    return new Listing(
        UserId.read(in),
        in.name(),
        in.name(),
        in.bool(),
        in.u64(),
        in.raw(Ed25519.SIGNATURE_BYTES));
  }

  public byte[] encode() {
    return claims().raw(signature).toBytes();
  }

  public boolean isAuthentic(Trust trust) {
    return trust.authoritySigned(Purpose.LISTING, digest(), signature);
  }

  private Hash digest() {
    return Purpose.LISTING.hash(claims().toBytes());
  }

  private Encoder claims() {
    return new Encoder().name(user.name()).name(name).name(department).bool(left).u64(serial);
  }
}
