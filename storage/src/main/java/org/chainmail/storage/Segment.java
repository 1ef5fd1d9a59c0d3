package org.chainmail.storage;

import java.nio.ByteBuffer;

/**
 * One file of a {@link RecordLog}, open for reading. Thread-safe.
 *
 * <p>In a file as it was appended, a record's address gives its offset. Records may shrink when a
 * file is rewritten, and must keep their addresses, so that file ends with a directory.
 *
 * <pre>
 * u8 1, {@link Frames}
 * u8 2, {@link Frames}, u64 address and u32 offset of each and of their end, u32 count of records
 * </pre>
 */
final class Segment implements AutoCloseable {
  static final byte APPENDED = 1;
  static final byte REWRITTEN = 2;
  static final int FIRST_OFFSET = 1;
  static final int LISTING_BYTES = Long.BYTES + Integer.BYTES;

  /** Most records take one read. */
  private static final int GUESSED_BYTES = 1024;

  private static final int SCANNED_BYTES = 1 << 20;

  private interface Reader {
    ByteBuffer read(long offset, int wantedBytes);
  }

  private final String name;
  private final long start;
  private final Folder.File file;
  private final boolean rewritten;
  private final int count;
  private final long directoryAt;

  Segment(Folder folder, String name, long start) {
    this.name = name;
    this.start = start;
    file = folder.open(name);
    try {
      byte kind = exactly(0, 1).get();
      rewritten = kind == REWRITTEN;
      long countAt = file.size() - Integer.BYTES;
      count = rewritten ? exactly(countAt, Integer.BYTES).getInt() : 0;
      directoryAt = countAt - (count + 1L) * LISTING_BYTES;
      if (rewritten ? count < 0 || directoryAt < FIRST_OFFSET : kind != APPENDED) {
        throw damage("is of no known kind");
      }
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  String name() {
    return name;
  }

  /** Drops what follows an address, and checks that the file then ends there. */
  void endAt(long address) {
    long size = offsetOf(address);
    if (!rewritten && file.size() >= size) {
      file.truncate(size);
      file.sync(); // Even if it was short enough, since a killed process may have cut it.
    }
    requireEnd(address);
  }

  /** The address before which it answers for all. Only a rewritten file says. */
  long listedEnd() {
    long end = rewritten ? listing(count).getLong() : start;
    if (end <= start) {
      throw damage("lists no end");
    }
    return end;
  }

  void requireEnd(long address) {
    if (rewritten ? listing(count).getLong() != address : file.size() != offsetOf(address)) {
      throw damage("does not end at address " + address);
    }
  }

  /** In one buffer: a disk gives bytes faster than the collector can free them without a pause. */
  void checkRecordsBefore(long address) {
    ByteBuffer spare = ByteBuffer.allocate(windowFor(address - start));
    scan(start, address, (offset, _) -> file.readOver(offset, spare), (_, _) -> {});
  }

  ByteBuffer read(long address) {
    long offset = rewritten ? listing(placeOf(address)).getInt(Long.BYTES) : offsetOf(address);
    return checked(address, frameAt(offset, GUESSED_BYTES, file::read));
  }

  /** Visits the records from one address until another is reached. Gives the next record's. */
  long scan(long from, long before, RecordLog.Visitor visitor) {
    return scan(from, before, file::read, visitor);
  }

  private long scan(long from, long before, Reader reader, RecordLog.Visitor visitor) {
    int place = rewritten ? placeOf(from) : 0;
    ByteBuffer listings =
        exactly(listingAt(place), rewritten ? (count + 1 - place) * LISTING_BYTES : 0);
    long offset = rewritten ? listings.getInt(Long.BYTES) : offsetOf(from);
    ByteBuffer window = ByteBuffer.allocate(0);
    long address = from;
    while (address < before) {
      if (!holdsFrame(window)) {
        window = frameAt(offset, windowFor(before - address), reader);
      }
      ByteBuffer record = checked(address, window);
      int frameBytes = Frames.HEADER_BYTES + record.remaining();
      visitor.visit(address, record);
      offset += frameBytes;
      address = rewritten ? nextListed(listings, offset) : address + frameBytes;
    }
    return address;
  }

  private static int windowFor(long bytes) {
    return (int) Math.min(SCANNED_BYTES, bytes + GUESSED_BYTES);
  }

  /** Moves on by one listing, which must be of an offset, and gives its address. */
  private long nextListed(ByteBuffer listings, long offset) {
    int at = listings.position() + LISTING_BYTES;
    int last = listings.limit() - LISTING_BYTES;
    if (at > last
        || listings.getInt(at + Long.BYTES) != offset
        || (at < last && listings.getLong(at) >= listings.getLong(last))) {
      throw damage("does not list the record at byte " + offset);
    }
    return listings.position(at).getLong(at);
  }

  private long offsetOf(long address) {
    return FIRST_OFFSET + address - start;
  }

  private int placeOf(long address) {
    for (int low = 0, high = count - 1; low <= high; ) {
      int middle = (low + high) >>> 1;
      long found = listing(middle).getLong();
      if (found == address) {
        return middle;
      } else if (found < address) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    throw damage("does not list address " + address);
  }

  private ByteBuffer listing(int place) {
    return exactly(listingAt(place), LISTING_BYTES);
  }

  private long listingAt(int place) {
    return rewritten ? directoryAt + (long) place * LISTING_BYTES : 0;
  }

  /** One whole frame at least. */
  private ByteBuffer frameAt(long offset, int guessedBytes, Reader reader) {
    ByteBuffer bytes = reader.read(Math.max(0, offset), guessedBytes);
    if (holdsFrame(bytes)) {
      return bytes;
    }
    int length = bytes.remaining() < Frames.HEADER_BYTES ? 0 : bytes.getInt(0);
    if (length <= 0 || length > Math.min(Frames.LARGEST_RECORD_BYTES, file.size())) {
      throw damage("has no record at byte " + offset);
    }
    return exactly(offset, Frames.HEADER_BYTES + length);
  }

  private static boolean holdsFrame(ByteBuffer bytes) {
    int room = bytes.remaining() - Frames.HEADER_BYTES;
    return room > 0 && bytes.getInt(bytes.position()) > 0 && bytes.getInt(bytes.position()) <= room;
  }

  /** Consumes one frame, and gives its record. */
  private ByteBuffer checked(long address, ByteBuffer frames) {
    int length = frames.getInt();
    int checksum = frames.getInt();
    ByteBuffer record = frames.slice(frames.position(), length);
    frames.position(frames.position() + length);
    if (Frames.checksum(address, record) != checksum) {
      throw damage("fails its checksum at address " + address);
    }
    return record.rewind();
  }

  private ByteBuffer exactly(long offset, int length) {
    ByteBuffer bytes = file.read(Math.max(0, offset), length);
    if (offset < 0 || bytes.remaining() < length) {
      throw damage("is cut off");
    }
    return bytes;
  }

  private StorageException damage(String problem) {
    return new StorageException(StorageException.Cause.DAMAGE, name + " " + problem);
  }

  @Override
  public void close() {
    file.close();
  }
}
