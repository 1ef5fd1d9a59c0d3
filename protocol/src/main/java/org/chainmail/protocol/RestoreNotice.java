package org.chainmail.protocol;

/**
 * The authority's word that a shard was restored from a backup, and that its conversations go on in
 * another. Without it, a relay could pass a fork off as a restore.
 */
public record RestoreNotice(int shard, int successorShard, long atMillis, byte[] signature) {
  public static RestoreNotice issue(
      int shard, int successorShard, long atMillis, SigningKey authority) {
    Hash digest = new RestoreNotice(shard, successorShard, atMillis, new byte[0]).digest();
    return new RestoreNotice(
        shard, successorShard, atMillis, authority.sign(Purpose.RESTORE, digest));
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
    return from.shard() == shard && to.shard() == successorShard;
  }

  private Hash digest() {
    return Purpose.RESTORE.hash(claims().toBytes());
  }

  private Encoder claims() {
    return new Encoder().u16(shard).u16(successorShard).u64(atMillis);
  }
}
