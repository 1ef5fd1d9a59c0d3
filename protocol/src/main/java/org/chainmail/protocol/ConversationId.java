package org.chainmail.protocol;

import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Where a conversation lives, and the hash of its founding record. */
public record ConversationId(int shard, Hash founding) {
  public static final int BYTES = 2 + Hash.BYTES;

  public ConversationId {
    if (shard >>> 16 != 0) {
      throw new MalformedException("a shard is a number from 0 to 65535, not " + shard);
    }
  }

  public static ConversationId foundedBy(int shard, byte[] foundingBody) {
    return new ConversationId(shard, Purpose.FOUNDING.hash(foundingBody));
  }

  public static ConversationId decode(byte[] bytes) {
    return Decoder.whole(bytes, "conversation id", ConversationId::read);
  }

  /** The reverse of {@link #toString}. */
  public static ConversationId parse(String hex) {
    if (hex.length() != 2 * BYTES || !hex.chars().allMatch(HexFormat::isHexDigit)) {
      throw new MalformedException("a conversation id is " + 2 * BYTES + " hexadecimal digits");
    }
    return decode(HexFormat.of().parseHex(hex));
  }

  public static ConversationId read(Decoder in) {
    return new ConversationId(in.u16(), in.hash());
  }

  public Encoder write(Encoder out) {
    return out.u16(shard).hash(founding);
  }

  public byte[] encode() {
    return write(new Encoder(BYTES)).toBytes();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ConversationId that
        && shard == that.shard
        && founding.equals(that.founding);
  }

  @Override
  public int hashCode() {
    return founding.hashCode() + shard;
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(encode());
  }
}
