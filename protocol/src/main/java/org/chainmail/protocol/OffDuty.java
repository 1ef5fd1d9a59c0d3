package org.chainmail.protocol;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The authority's word that a user has said that they are off duty, and who covers for them.
 *
 * @param serial larger in each later record
 * @param untilMillis 0 if they have said that they are back
 */
public record OffDuty(
    UserId user, long serial, long untilMillis, Optional<UserId> cover, byte[] signature) {
  public static OffDuty issue(
      UserId user, long serial, long untilMillis, Optional<UserId> cover, SigningKey authority) {
    Hash digest = new OffDuty(user, serial, untilMillis, cover, new byte[0]).digest();
    return new OffDuty(user, serial, untilMillis, cover, authority.sign(Purpose.OFF_DUTY, digest));
  }

  public static OffDuty decode(byte[] bytes) {
    return Decoder.whole(
        bytes,
        "record of being off duty",
        in ->
            new OffDuty(
                UserId.read(in),
                in.u64(),
                in.u64(),
                in.optional(UserId::read),
                in.raw(Ed25519.SIGNATURE_BYTES)));
  }

  public boolean holdsAt(long millis) {
    return millis < untilMillis;
  }

  /** Those of an alert's people whom it leaves in peace: none, unless someone else is on duty. */
  public static List<UserId> sparedAmong(
      List<UserId> called, Predicate<UserId> isOffDuty, Predicate<UserId> isGone) {
    return called.stream().allMatch(isOffDuty.or(isGone))
        ? List.of()
        : called.stream().filter(isOffDuty).toList();
  }

  public byte[] encode() {
    return claims().raw(signature).toBytes();
  }

  public boolean isAuthentic(Trust trust) {
    return trust.authoritySigned(Purpose.OFF_DUTY, digest(), signature);
  }

  private Hash digest() {
    return Purpose.OFF_DUTY.hash(claims().toBytes());
  }

  private Encoder claims() {
    return new Encoder()
        .name(user.name())
        .u64(serial)
        .u64(untilMillis)
        .optional(cover, UserId::write);
  }
}
