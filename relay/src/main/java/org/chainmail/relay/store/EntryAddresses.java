package org.chainmail.relay.store;

import java.nio.ByteBuffer;
import java.util.OptionalLong;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * Where the last entries of a group are in {@link Table#ENTRY}. A conversation's record holds those
 * of its unfinished group, so that only one entry in a group costs a write under a random key.
 * Immutable.
 */
final class EntryAddresses {
  static final int GROUP = 16;
  static final EntryAddresses NONE = new EntryAddresses(new byte[0]);

  private static final int BYTES_EACH = 6;

  private final byte[] packed;

  private EntryAddresses(byte[] packed) {
    this.packed = packed;
  }

  /** The index of the last entry of the group that holds an index. */
  static long groupEnd(long index) {
    return index | (GROUP - 1);
  }

  EntryAddresses plus(long address) {
    Encoder out = new Encoder(packed.length + BYTES_EACH).raw(packed);
    return new EntryAddresses(out.u16((int) (address >>> 32)).u32((int) address).toBytes());
  }

  /** Of the entry that many places before the last. Empty if it was stored in format 1. */
  OptionalLong fromEnd(long places) {
    long at = packed.length - (places + 1) * BYTES_EACH;
    if (at < 0) {
      return OptionalLong.empty();
    }
    ByteBuffer in = ByteBuffer.wrap(packed, (int) at, BYTES_EACH);
    return OptionalLong.of(
        Short.toUnsignedLong(in.getShort()) << 32 | Integer.toUnsignedLong(in.getInt()));
  }

  /** As written. */
  int bytes() {
    return 1 + packed.length;
  }

  Encoder write(Encoder out) {
    return out.u8(packed.length / BYTES_EACH).raw(packed);
  }

  static EntryAddresses read(Decoder in) {
    return new EntryAddresses(in.raw(in.u8() * BYTES_EACH));
  }
}
