package org.chainmail.consensus.storage;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * One file of a log. One thread writes, and any may read.
 *
 * <pre>
 * file   = format u32, salt u64, first index u64, CRC u32, record*, zeros or stale bytes
 * record = length u32, batch u32, term u64, index u64, is voters u8, payload CRC u32, CRC u32, payload
 * </pre>
 *
 * <p>{@code batch} is the offset up to which the file was synced when the record was written. So a
 * bad record before another's {@code batch} is damage, and any other is a torn write. A write that
 * begins while the last is being synced starts at the next page, since a disk takes one write of a
 * page at a time. That needs level 4. The salt is part of each header's CRC, so neither a payload
 * nor a stale record can pose as one of this file's.
 */
final class RaftSegment implements AutoCloseable {
  static final String SUFFIX = ".log";

  private static final int FORMAT = 1;
  private static final int FILE_HEADER_BYTES = 24;
  private static final int HEADER_BYTES = 33;
  private static final int PAGE_BYTES = 4096;

  /** A sync that does not grow the file needs no journal commit, so zeros are written ahead. */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(1 << 20).asReadOnlyBuffer();

  /** Linux caches a file in pieces as large as its first writes, and counts each dirty whole. */
  private static final int ZEROED_AT_A_TIME = PAGE_BYTES;

  private static final int USUAL_WRITE_BYTES = 512 << 10;
  private static final ThreadLocal<ByteBuffer> USUAL_WRITE =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(USUAL_WRITE_BYTES));

  private static final SecureRandom random = new SecureRandom();

  private final Path file;
  private final FileChannel channel;
  private final long firstIndex;
  private final byte[] salt = new byte[Long.BYTES];
  private long fileBytes;

  /** Where each record starts, and then where the last one ends. */
  private int[] offsets = {FILE_HEADER_BYTES};

  private int count;
  private int syncedBytes = FILE_HEADER_BYTES;
  private OptionalLong createdNanos = OptionalLong.empty();
  private volatile boolean scanned;

  RaftSegment(Path file) throws IOException {
    this.file = file;
    this.channel = FileChannel.open(file, READ, WRITE);
    try {
      this.fileBytes = channel.size();
      ByteBuffer header = readBytes(0, FILE_HEADER_BYTES);
      if (header.getInt(FILE_HEADER_BYTES - 4)
          != Disk.crc(header.slice(0, FILE_HEADER_BYTES - 4))) {
        throw new DamageException(file, "its header fails its checksum");
      }
      Disk.checkFormat(file, header.getInt(), FORMAT);
      this.firstIndex = header.get(salt).getLong();
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  static RaftSegment create(Path folder, long firstIndex) throws IOException {
    Path file = fileFor(folder, firstIndex);
    PrivateFiles.write(file, newHeader(firstIndex).array());
    return openEmpty(file);
  }

  /** As {@link #create}, over the start of a file that no segment uses any more. */
  static RaftSegment reuse(Path spare, int keptBytes, Path folder, long firstIndex)
      throws IOException {
    try (FileChannel channel = FileChannel.open(spare, WRITE)) {
      ByteBuffer header = newHeader(firstIndex);
      while (header.hasRemaining()) {
        channel.write(header);
      }
      channel.truncate(keptBytes).force(true);
    }
    Path file = fileFor(folder, firstIndex);
    Disk.rename(spare, file);
    return openEmpty(file);
  }

  private static ByteBuffer newHeader(long firstIndex) {
    ByteBuffer header = ByteBuffer.allocate(FILE_HEADER_BYTES);
    header.putInt(FORMAT).putLong(random.nextLong()).putLong(firstIndex);
    return header.putInt(Disk.crc(header.slice(0, header.position()))).flip();
  }

  private static Path fileFor(Path folder, long firstIndex) {
    return folder.resolve(String.format(Locale.ROOT, "%020d%s", firstIndex, SUFFIX));
  }

  private static RaftSegment openEmpty(Path file) throws IOException {
    RaftSegment created = new RaftSegment(file);
    created.scanned = true;
    created.createdNanos = OptionalLong.of(System.nanoTime());
    return created;
  }

  /** Empty if that was before this process. */
  OptionalLong createdNanos() {
    return createdNanos;
  }

  Path file() {
    return file;
  }

  long firstIndex() {
    return firstIndex;
  }

  synchronized long nextIndex() {
    return firstIndex + count;
  }

  synchronized int usedBytes() {
    return offsets[count];
  }

  int fileBytes() {
    return (int) fileBytes;
  }

  /** Finds the records of a file that a later one follows, unless that is already done. */
  synchronized void ensureScanned(long nextIndex) throws IOException {
    if (!scanned) {
      scanSealed(nextIndex, ByteBuffer.allocate(fileBytes()), _ -> {});
    }
  }

  /** Likewise for a file just opened. The records lie in the buffer, which must hold the file. */
  void scanSealed(long nextIndex, ByteBuffer buffer, Consumer<LogRecord> found) throws IOException {
    scan(readBytes(0, fileBytes(), buffer), found);
    if (nextIndex() != nextIndex) {
      throw new DamageException(file, "entry " + nextIndex() + " is bad or missing");
    }
    scanned = true;
  }

  /** Finds the records of the last file, and cuts off a torn write. */
  void scanLast(ByteBuffer buffer, Consumer<LogRecord> found) throws IOException {
    ByteBuffer bytes = readBytes(0, fileBytes(), buffer);
    scan(bytes, found);
    int end = usedBytes();
    for (int at = end + 1; at + HEADER_BYTES <= bytes.limit(); at++) {
      int batch = bytes.getInt(at + 4);
      if (batch > end && batch <= at && isHeader(bytes, at)) {
        throw new DamageException(file, "entry " + nextIndex() + " is bad, and later ones follow");
      }
    }
    // This also syncs what a killed process wrote, before anything relies on it.
    truncate(nextIndex());
    scanned = true;
  }

  LogRecord read(long index) throws IOException {
    int start;
    int end;
    synchronized (this) {
      start = offsets[(int) (index - firstIndex)];
      end = offsets[(int) (index - firstIndex) + 1];
    }
    LogRecord record = parse(readBytes(start, end - start), 0);
    if (record == null || record.index() != index) {
      throw new DamageException(file, "entry " + index + " fails its checksum");
    }
    return record;
  }

  /** Writes and syncs the records as one batch. No earlier sync may be under way. */
  void append(List<LogRecord> records) throws IOException {
    write(records);
    channel.force(false);
    onSynced(usedBytes());
  }

  /** Gives what must then be forced and closed, on any thread. */
  FileChannel appendUnsynced(List<LogRecord> records) throws IOException {
    // Of its own and opened first, since a descriptor reports a failed write to just one sync.
    FileChannel forSync = FileChannel.open(file, WRITE);
    try {
      write(records);
      return forSync;
    } catch (IOException e) {
      forSync.close();
      throw e;
    }
  }

  synchronized void onSynced(int bytes) {
    syncedBytes = bytes;
  }

  private synchronized int syncedBytes() {
    return syncedBytes;
  }

  private static int nextPage(int offset) {
    return Math.ceilDiv(offset, PAGE_BYTES) * PAGE_BYTES;
  }

  private void write(List<LogRecord> records) throws IOException {
    int synced = syncedBytes();
    int start = synced == usedBytes() ? synced : nextPage(usedBytes());
    int bytes = 0;
    for (LogRecord record : records) {
      bytes += HEADER_BYTES + record.payload().remaining();
    }
    ByteBuffer out =
        bytes <= USUAL_WRITE_BYTES ? USUAL_WRITE.get().clear() : ByteBuffer.allocate(bytes);
    for (LogRecord record : records) {
      int at = out.position();
      out.putInt(record.payload().remaining()).putInt(synced);
      out.putLong(record.term()).putLong(record.index()).put((byte) (record.isVoters() ? 1 : 0));
      out.putInt(Disk.crc(record.payload().duplicate()));
      out.putInt(headerCrc(out, at)).put(record.payload().duplicate());
    }
    writeBytes(out.flip(), start);
    if (start + bytes > fileBytes) {
      fileBytes = (long) start + bytes + ZEROS.capacity();
      for (long at = (long) start + bytes; at < fileBytes; at += ZEROED_AT_A_TIME) {
        writeBytes(ZEROS.slice(0, ZEROED_AT_A_TIME), at);
      }
    }
    for (LogRecord record : records) {
      start = add(record, start);
    }
  }

  /** Removes the records from {@code nextIndex} on. */
  void truncate(long nextIndex) throws IOException {
    int kept = (int) (nextIndex - firstIndex);
    // A scan looks for the next record at the end of this one, or else at the next page.
    int end =
        kept == 0
            ? FILE_HEADER_BYTES
            : offsets[kept - 1]
                + HEADER_BYTES
                + readBytes(offsets[kept - 1], Integer.BYTES).getInt();
    synchronized (this) {
      count = kept;
      offsets[kept] = end;
    }
    fileBytes = usedBytes();
    channel.truncate(fileBytes);
    channel.force(true);
    onSynced(usedBytes());
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void scan(ByteBuffer bytes, Consumer<LogRecord> found) {
    while (scanAt(usedBytes(), bytes, found) || scanAt(nextPage(usedBytes()), bytes, found)) {}
    onSynced(usedBytes());
  }

  private boolean scanAt(int at, ByteBuffer bytes, Consumer<LogRecord> found) {
    LogRecord record = parse(bytes, at);
    if (record == null || record.index() != nextIndex()) {
      return false;
    }
    add(record, at);
    found.accept(record);
    return true;
  }

  /** Gives where it ends. */
  private synchronized int add(LogRecord record, int at) {
    if (count + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[count] = at;
    offsets[++count] = at + HEADER_BYTES + record.payload().remaining();
    return offsets[count];
  }

  private @Nullable LogRecord parse(ByteBuffer bytes, int at) {
    int room = bytes.limit() - at - HEADER_BYTES;
    if (room < 0 || !isHeader(bytes, at) || bytes.getInt(at) > room) {
      return null;
    }
    ByteBuffer payload = bytes.slice(at + HEADER_BYTES, bytes.getInt(at));
    if (bytes.getInt(at + 25) != Disk.crc(payload.duplicate())) {
      return null;
    }
    return new LogRecord(
        bytes.getLong(at + 8), bytes.getLong(at + 16), bytes.get(at + 24) != 0, payload);
  }

  private boolean isHeader(ByteBuffer bytes, int at) {
    return bytes.getLong(at + 16) >= firstIndex
        && bytes.getInt(at + HEADER_BYTES - 4) == headerCrc(bytes, at);
  }

  private int headerCrc(ByteBuffer bytes, int at) {
    CRC32C crc = new CRC32C();
    crc.update(salt);
    crc.update(bytes.slice(at, HEADER_BYTES - 4));
    return (int) crc.getValue();
  }

  private ByteBuffer readBytes(int offset, int length) throws IOException {
    return readBytes(offset, length, ByteBuffer.allocate(length));
  }

  private ByteBuffer readBytes(int offset, int length, ByteBuffer bytes) throws IOException {
    bytes.clear();
    while (bytes.position() < length) {
      // In steps, because the JDK keeps a native buffer as large as each thread's largest read.
      bytes.limit(Math.min(length, bytes.position() + ZEROS.capacity()));
      if (channel.read(bytes, (long) offset + bytes.position()) < 0) {
        throw new DamageException(file, "it ends too soon");
      }
    }
    return bytes.flip();
  }

  private void writeBytes(ByteBuffer bytes, long offset) throws IOException {
    while (bytes.hasRemaining()) {
      channel.write(bytes, offset + bytes.position());
    }
  }
}
