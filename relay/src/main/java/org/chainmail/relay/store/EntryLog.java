package org.chainmail.relay.store;

import java.nio.ByteBuffer;
import org.chainmail.storage.Folder;
import org.chainmail.storage.RecordLog;

/**
 * A replica's entries, in the order in which they landed. They need no index, because their links
 * follow the Merkle tree: a {@link ChainRecord} has the address of the last entry under each peak,
 * and an entry that joins peaks takes their addresses over. So an entry holds one link on average,
 * and any of five million is at most 22 reads away.
 *
 * <p>Any thread may read, and one at a time appends.
 *
 * <pre>u8 count of links, u48 ordinal, each u48 link from the lowest level up, {@link PackedEntry}
 * </pre>
 */
final class EntryLog {
  static final String NAME = "entries";

  private static final int NUMBER_BYTES = 6;
  private static final int LINKS_AT = 1 + NUMBER_BYTES;

  private final RecordLog log;
  private ByteBuffer scratch = ByteBuffer.allocate(0);

  /** One entry's record. */
  record Stored(ByteBuffer bytes) {
    /** Of the largest subtree that ends with this entry. */
    int level() {
      return bytes.get(0);
    }

    /** How many entries the shard had once it held this one. */
    long ordinal() {
      return numberAt(1);
    }

    /** The address of the entry {@code 2^level} before this, for a level below its own. */
    long link(int level) {
      return numberAt(LINKS_AT + level * NUMBER_BYTES);
    }

    PackedEntry packed() {
      return new PackedEntry(bytes.slice(packedAt(), bytes.limit() - packedAt()), level());
    }

    /** The same record, unless it is a message that has its body. */
    ByteBuffer withoutBody() {
      ByteBuffer erased = packed().withoutBody().bytes();
      ByteBuffer out = ByteBuffer.allocate(packedAt() + erased.remaining());
      return out.put(bytes.slice(0, packedAt())).put(erased).flip();
    }

    private int packedAt() {
      return LINKS_AT + level() * NUMBER_BYTES;
    }

    private long numberAt(int at) {
      return Short.toUnsignedLong(bytes.getShort(at)) << Integer.SIZE
          | Integer.toUnsignedLong(bytes.getInt(at + Short.BYTES));
    }
  }

  EntryLog(Folder folder, long end, long fileBytes) {
    log = new RecordLog(folder, NAME, end, fileBytes);
  }

  /** Adds a packed entry, which it consumes, to the log and to its conversation's record. */
  void append(ChainRecord chain, ByteBuffer packed, long ordinal) {
    int links = chain.peaksJoinedNext();
    int bytes = LINKS_AT + links * NUMBER_BYTES + packed.remaining();
    scratch = scratch.capacity() < bytes ? ByteBuffer.allocate(2 * bytes) : scratch.clear();
    scratch.put((byte) links);
    putNumber(ordinal);
    for (int level = 0; level < links; level++) {
      putNumber(chain.addressOfPeak(chain.peaks() - 1 - level));
    }
    chain.grow(log.append(scratch.put(packed).flip()), ordinal);
  }

  private void putNumber(long number) {
    scratch.putShort((short) (number >>> Integer.SIZE)).putInt((int) number);
  }

  Stored read(long address) {
    return new Stored(log.read(address));
  }

  RecordLog log() {
    return log;
  }
}
