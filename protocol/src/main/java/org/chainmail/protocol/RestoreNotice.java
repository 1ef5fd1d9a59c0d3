package org.chainmail.protocol;

/**
 * The authority's word that a slot was restored from a backup, and that its conversations go on in
 * another. Without it, a relay could pass a fork off as a restore.
 */
public record RestoreNotice(int slot, int successorSlot, long atMillis, byte[] signature) {
  public static RestoreNotice issue(
      int slot, int successorSlot, long atMillis, SigningKey authority) {
    Hash digest = new RestoreNotice(slot, successorSlot, atMillis, new byte[0]).digest();
    return new RestoreNotice(
        slot, successorSlot, atMillis, authority.sign(Purpose.RESTORE, digest));
  }

  public static RestoreNotice decode(byte[] bytes) {
    return Decoder.whole(bytes, "restore notice", RestoreNotice::read);
  }

  public static RestoreNotice read(Decoder in) {
    return new RestoreNotice(in.u16(), in.u16(), in.u64(), in.raw(Ed25519.SIGNATURE_BYTES));
  }

  public byte[] encode() {
    return claims().raw(signature).toBytes();
  }

  public boolean isAuthentic(Trust trust) {
    return trust.wasIssued(
        Purpose.RESTORE.hash(encode()),
        () -> trust.authoritySigned(Purpose.RESTORE, digest(), signature));
  }

  boolean leads(ConversationId from, ConversationId to) {
    return from.slot() == slot && to.slot() == successorSlot;
  }

  private Hash digest() {
    return Purpose.RESTORE.hash(claims().toBytes());
  }

  private Encoder claims() {
    return new Encoder().u16(slot).u16(successorSlot).u64(atMillis);
  }
}
