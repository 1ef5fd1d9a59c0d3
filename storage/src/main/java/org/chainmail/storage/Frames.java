package org.chainmail.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Records one after another in memory, as a {@link RecordLog} stores them. The checksum covers the
 * address too, so that a record is never taken for another. Not thread-safe.
 *
 * <pre>u32 length, u32 CRC-32C of the record xor a hash of its address, the record</pre>
 */
final class Frames {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  /** Far above any record, so that a damaged length cannot exhaust the memory. */
  static final int LARGEST_RECORD_BYTES = 256 << 20;

  private static final int LEAST_CAPACITY = 4096;

  private ByteBuffer buffer = ByteBuffer.allocate(LEAST_CAPACITY);

  int size() {
    return buffer.position();
  }

  /** Consumes the record. */
  void add(long address, ByteBuffer record) {
    int length = record.remaining();
    if (length == 0 || length > LARGEST_RECORD_BYTES) {
      throw new IllegalArgumentException("a log cannot hold a record of " + length + " bytes");
    }
    if (buffer.remaining() < HEADER_BYTES + length) {
      int capacity = Math.max(2 * buffer.capacity(), size() + HEADER_BYTES + length);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    int start = record.position();
    buffer.putInt(length).putInt(checksum(address, record)).put(record.position(start));
  }

  /** A copy of the record whose frame starts at an offset. */
  ByteBuffer recordAt(int offset) {
    int length = buffer.getInt(offset);
    return ByteBuffer.allocate(length).put(0, buffer, offset + HEADER_BYTES, length);
  }

  /** Valid until the next change. */
  ByteBuffer bytes() {
    return buffer.slice(0, size());
  }

  /** From the start of a frame, the first offset at or past another where a frame ends. */
  static int boundary(ByteBuffer frames, int from, long wanted) {
    int offset = wanted < frames.limit() ? from : frames.limit();
    while (offset < Math.min(wanted, frames.limit())) {
      offset += HEADER_BYTES + frames.getInt(offset);
    }
    return offset;
  }

  /** Keeps its memory, but gives back in steps what a burst has taken. */
  void clear() {
    boolean oversized = buffer.capacity() > Math.max(1 << 20, 16L * size());
    buffer = oversized ? ByteBuffer.allocate(buffer.capacity() / 2) : buffer.clear();
  }

  /** Consumes the record. */
  static int checksum(long address, ByteBuffer record) {
    CRC32C crc = new CRC32C();
    crc.update(record);
    return (int) crc.getValue() ^ Long.hashCode(address);
  }
}
