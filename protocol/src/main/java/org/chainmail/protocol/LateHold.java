package org.chainmail.protocol;

/**
 * Tells a restored part's shard that a legal hold stands in a later part. It proves nothing, so the
 * shard takes it only from the records keeper.
 *
 * @param index in {@code holder}, at which the hold stood
 */
public record LateHold(ConversationId part, ConversationId holder, long index) {
  /** Each restore moves a ward to a higher shard. Within one, a successor can only be replaced. */
  public boolean isBefore(ConversationId other, long otherIndex) {
    return other.equals(holder) ? index < otherIndex : holder.shard() <= other.shard();
  }

  public byte[] encode() {
    return holder.write(part.write(new Encoder())).u64(index).toBytes();
  }

  public static LateHold decode(byte[] bytes) {
    return Decoder.whole(
        bytes,
        "late hold",
        in -> new LateHold(ConversationId.read(in), ConversationId.read(in), in.u64()));
  }
}
