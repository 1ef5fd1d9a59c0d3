package org.chainmail.witness;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Says how a record differs from the one before. A new head leaves the seats as they were, and only
 * moves the last receipt and signature, so most of a record need not be logged again. For one
 * thread.
 *
 * <pre>repeated: varint n, n new bytes, varint where in the old record, varint how many from there
 * </pre>
 */
final class Patches {
  /** What changes lies at a record's start, and a match runs on from there. */
  private static final int INDEXED_BYTES = 2048;

  /** Every eighth place is indexed, so looking at every third still finds each hash that moved. */
  private static final int STRIDE = 3;

  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SLOT_BITS = 10;
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  /** Where a word of an old record lay. It is never cleared, since each match is checked. */
  private final short[] places = new short[1 << SLOT_BITS];

  private byte[] patch = new byte[0];

  /** The next record must lie at the start of its array. Valid until the next call. */
  ByteBuffer between(byte[] old, ByteBuffer next) {
    for (int at = 0; at <= Math.min(old.length, INDEXED_BYTES) - Long.BYTES; at += Long.BYTES) {
      places[slotOf(wordAt(old, at))] = (short) at;
    }
    checkArgument(next.arrayOffset() == 0 && next.position() == 0);
    int room = 2 * next.limit() + 16;
    patch = patch.length < room ? new byte[room] : patch;
    CodedOutputStream out = CodedOutputStream.newInstance(patch);
    try {
      write(old, next.array(), next.limit(), out);
    } catch (IOException e) {
      throw new IllegalStateException("a patch's size was miscounted", e);
    }
    return ByteBuffer.wrap(patch, 0, out.getTotalBytesWritten());
  }

  private void write(byte[] old, byte[] next, int end, CodedOutputStream out) throws IOException {
    int done = 0;
    for (int at = 0; at <= end - Long.BYTES && old.length >= Long.BYTES; ) {
      long word = wordAt(next, at);
      int from = Math.min(places[slotOf(word)], old.length - Long.BYTES);
      if (wordAt(old, from) != word) {
        at += STRIDE;
        continue;
      }
      while (at > done && from > 0 && next[at - 1] == old[from - 1]) {
        at--;
        from--;
      }
      int differs = Arrays.mismatch(old, from, old.length, next, at, end);
      int length = differs < 0 ? end - at : differs;
      writePiece(next, done, at, from, length, out);
      at += length;
      done = at;
    }
    writePiece(next, done, end, 0, 0, out);
  }

  private static long wordAt(byte[] bytes, int at) {
    return (long) WORDS.get(bytes, at);
  }

  private static void writePiece(
      byte[] after, int start, int end, int from, int length, CodedOutputStream out)
      throws IOException {
    out.writeUInt32NoTag(end - start);
    out.writeRawBytes(after, start, end - start);
    out.writeUInt32NoTag(from);
    out.writeUInt32NoTag(length);
  }

  private static int slotOf(long word) {
    return (int) ((word * SCATTER) >>> (Long.SIZE - SLOT_BITS));
  }

  static ByteBuffer apply(byte[] old, ByteBuffer patch) {
    ByteArrayOutputStream next = new ByteArrayOutputStream(old.length + patch.remaining());
    CodedInputStream in = CodedInputStream.newInstance(patch);
    try {
      while (!in.isAtEnd()) {
        next.writeBytes(in.readByteArray());
        next.write(old, in.readUInt32(), in.readUInt32());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return ByteBuffer.wrap(next.toByteArray());
  }
}
