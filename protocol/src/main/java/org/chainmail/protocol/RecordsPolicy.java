package org.chainmail.protocol;

import java.util.List;
import java.util.Optional;

/**
 * The authority's word on who keeps the hospital's records, and of which conversations. As a
 * warrant it seats that keeper in place of the last.
 *
 * @param serial larger in each later policy, and never 0
 * @param coversChats whether it covers one-to-one chats as well as wards
 */
public record RecordsPolicy(
    long serial, Optional<UserId> keeper, boolean coversChats, byte[] signature)
    implements Warrant, Decree {
  /** Of the revocation of each policy that has been replaced. */
  public static final UserId SUBJECT = new UserId("@");

  public static RecordsPolicy issue(
      long serial, Optional<UserId> keeper, boolean coversChats, SigningKey authority) {
    Hash digest = new RecordsPolicy(serial, keeper, coversChats, new byte[0]).digest();
    return new RecordsPolicy(
        serial, keeper, coversChats, authority.sign(Purpose.RECORDS_POLICY, digest));
  }

  public static RecordsPolicy decode(byte[] bytes) {
    return Decoder.whole(bytes, "records policy", RecordsPolicy::read);
  }

  static RecordsPolicy read(Decoder in) {
    return new RecordsPolicy(
        in.u64(), in.optional(UserId::read), in.bool(), in.raw(Ed25519.SIGNATURE_BYTES));
  }

  /** A keeper who is a member in their own right is neither seated nor removed. */
  public Control.Members change(Access access) {
    List<UserId> dismissed =
        access.charter().guest().filter(former -> !keeper.equals(Optional.of(former))).stream()
            .toList();
    List<Control.Seat> seated =
        keeper
            .filter(user -> !access.isMember(user))
            .map(user -> new Control.Seat(user, false))
            .stream()
            .toList();
    return new Control.Members(dismissed, seated).under(this);
  }

  @Override
  public boolean allows(Control.Members change, Access access) {
    return serial > access.charter().policy() && change.isLike(change(access));
  }

  @Override
  public boolean isAuthentic(Trust trust) {
    return trust.wasIssued(
        id(), () -> trust.authoritySigned(Purpose.RECORDS_POLICY, digest(), signature));
  }

  @Override
  public Encoder write(Encoder out) {
    return out.u8(2).raw(encode());
  }

  public byte[] encode() {
    return claims().raw(signature).toBytes();
  }

  /** The authority revokes this when it replaces the policy, so that no relay can pass it off. */
  @Override
  public Hash id() {
    return Purpose.RECORDS_POLICY.hash(encode());
  }

  @Override
  public UserId subject() {
    return SUBJECT;
  }

  private Hash digest() {
    return Purpose.RECORDS_POLICY.hash(claims().toBytes());
  }

  private Encoder claims() {
    return new Encoder().u64(serial).optional(keeper, UserId::write).bool(coversChats);
  }
}
