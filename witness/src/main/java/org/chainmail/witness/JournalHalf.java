package org.chainmail.witness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * Half of a {@link KeeperJournal}: batches that each start on a new page, so that their syncs can
 * overlap. It is written in place, since a file that grows takes twice as long to sync. A second
 * copy, which is not synced, stands in if the first is damaged. Thread-safe.
 */
final class JournalHalf implements Closeable {
  private static final int PAGE_BYTES = 4096;

  /** A checksum of the rest, its length, and the edition. */
  private static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  /**
   * One turn of a half.
   *
   * @param salt tells its batches from what earlier turns left, which senders had a hand in
   */
  record Edition(long number, long salt) {
    static final Edition NONE = new Edition(0, 0);

    ByteBuffer pack(List<ByteString> records) {
      int length = HEADER_BYTES + records.stream().mapToInt(it -> Integer.BYTES + it.size()).sum();
      ByteBuffer batch = ByteBuffer.allocate(padded(length));
      batch.putInt(0).putInt(length).putLong(number).putLong(salt);
      records.forEach(record -> record.copyTo(batch.putInt(record.size())));
      return batch.putInt(0, checksum(batch, 0, length)).clear();
    }
  }

  /** The batches of one edition, up to the first that is torn or damaged. */
  record Run(Edition edition, List<ByteString> records) {}

  private final Path first;
  private final Path second;
  private final FileChannel toSecond;

  /** Each sync takes one for itself, since a failed write is reported once for each descriptor. */
  private final Queue<FileChannel> toFirst = new ConcurrentLinkedQueue<>();

  private final AtomicLong furthest = new AtomicLong();
  private volatile long zeroedNanos;

  JournalHalf(Path folder, String name, long zeroedNanos) throws IOException {
    first = folder.resolve(name + ".a");
    second = folder.resolve(name + ".b");
    this.zeroedNanos = zeroedNanos;
    for (Path copy : List.of(first, second)) {
      // What is read may be told to a node, and may replace the other half.
      try (FileChannel file = FileChannel.open(copy, CREATE, WRITE)) {
        if (file.size() > 0) {
          file.force(false);
        }
      }
    }
    toSecond = FileChannel.open(second, WRITE);
  }

  Run read() throws IOException {
    Comparator<Run> newer =
        Comparator.<Run>comparingLong(run -> run.edition.number)
            .thenComparingInt(run -> run.records.size());
    Run one = read(first);
    Run other = read(second);
    return newer.compare(one, other) >= 0 ? one : other;
  }

  private static Run read(Path copy) throws IOException {
    ByteBuffer all = ByteBuffer.wrap(Files.readAllBytes(copy));
    Edition edition = Edition.NONE;
    List<ByteString> records = new ArrayList<>();
    for (int at = 0; at + HEADER_BYTES <= all.capacity(); ) {
      int checksum = all.position(at).getInt();
      int length = all.getInt();
      Edition stated = new Edition(all.getLong(), all.getLong());
      if (length < HEADER_BYTES
          || length > all.capacity() - at
          || checksum != checksum(all, at, length)
          || (at > 0 && !stated.equals(edition))) {
        break;
      }
      edition = stated;
      while (all.position() < at + length) {
        records.add(ByteString.copyFrom(all, all.getInt()));
      }
      at += padded(length);
    }
    return new Run(edition, records);
  }

  void writeAndSync(ByteBuffer batch, long at) throws IOException {
    long end = at + batch.remaining();
    // Linux caches in pieces as large as the first writes, and later counts each piece whole.
    int step = furthest.getAndAccumulate(end, Math::max) < end ? PAGE_BYTES : batch.remaining();
    FileChannel idle = toFirst.poll();
    FileChannel file = idle == null ? FileChannel.open(first, WRITE) : idle;
    try {
      write(file, batch, at, step);
      file.force(false);
    } finally {
      toFirst.add(file);
    }
    write(toSecond, batch, at, step);
  }

  long zeroedNanos() {
    return zeroedNanos;
  }

  void zero(long nowNanos) throws IOException {
    for (Path copy : List.of(first, second)) {
      try (FileChannel file = FileChannel.open(copy, WRITE)) {
        int size = Math.toIntExact(file.size());
        write(file, ByteBuffer.allocate(size), 0, PAGE_BYTES);
        if (size > 0) {
          file.force(false);
        }
      }
    }
    zeroedNanos = nowNanos;
  }

  private static void write(FileChannel file, ByteBuffer bytes, long at, int step)
      throws IOException {
    ByteBuffer all = bytes.slice();
    for (int done = 0; done < all.limit(); ) {
      done += file.write(all.slice(done, Math.min(step, all.limit() - done)), at + done);
    }
  }

  @Override
  public void close() throws IOException {
    toSecond.close();
    for (FileChannel file : toFirst) {
      file.close();
    }
  }

  private static int padded(int length) {
    return Math.ceilDiv(length, PAGE_BYTES) * PAGE_BYTES;
  }

  private static int checksum(ByteBuffer bytes, int at, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(at + Integer.BYTES, length - Integer.BYTES));
    return (int) crc.getValue();
  }
}
