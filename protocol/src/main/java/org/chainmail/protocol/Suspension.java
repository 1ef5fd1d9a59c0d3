package org.chainmail.protocol;

/**
 * Whether a person is shut out for now, by whom, and since when. It is an item of the revocation
 * list, so nodes pass it on to each other, and devices hand it back to a restored authority. Of one
 * person's items the highest serial stands, in whatever order they come.
 */
public record Suspension(long serial) {
  public static final Suspension NEVER = new Suspension(0);

  /** No person or role has this name, so no device takes the item for a revoked certificate. */
  private static final UserId SUBJECT = new UserId("@.suspensions");

  private static final int BY_OPERATOR = 1;
  private static final int BY_PROVIDER = 2;
  private static final int CAUSE_BITS = 2;

  public static boolean isIn(Revocation item) {
    return item.subject().equals(SUBJECT);
  }

  /** The same for all of one person's items. */
  public static Hash keyOf(Revocation item) {
    Hash id = item.certificate();
    return new Hash(id.a(), id.b(), id.c(), 0);
  }

  public static Hash keyOf(UserId user) {
    return Revocation.id(Purpose.SUSPENSION, user, 0);
  }

  public boolean isInForce() {
    return isByOperator() || isByProvider();
  }

  public boolean isByOperator() {
    return (serial & BY_OPERATOR) != 0;
  }

  public boolean isByProvider() {
    return (serial & BY_PROVIDER) != 0;
  }

  public long sinceMillis() {
    return serial >>> CAUSE_BITS;
  }

  /** It outranks this one, even if the clock has been put back. */
  public Suspension next(boolean byOperator, boolean byProvider, long nowMillis) {
    long causes = (byOperator ? BY_OPERATOR : 0) | (byProvider ? BY_PROVIDER : 0);
    return new Suspension((Math.max(nowMillis, sinceMillis() + 1) << CAUSE_BITS) | causes);
  }

  public Suspension orLater(Suspension other) {
    return serial >= other.serial ? this : other;
  }

  public Revocation of(UserId user, SigningKey authority) {
    return Revocation.issue(Revocation.id(Purpose.SUSPENSION, user, serial), SUBJECT, authority);
  }
}
