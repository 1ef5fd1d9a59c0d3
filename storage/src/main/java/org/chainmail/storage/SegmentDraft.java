package org.chainmail.storage;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;

/** Writes a {@link Segment} that lists its records. Not thread-safe. */
final class SegmentDraft implements AutoCloseable {
  private static final int BUFFER_BYTES = 4 << 20;

  private final Segments owner;
  private final Folder.File file;
  private final Frames frames = new Frames();
  private final ByteArrayDataOutput directory = ByteStreams.newDataOutput();
  private long written = Segment.FIRST_OFFSET;
  private int count;

  SegmentDraft(Segments owner, Folder.File file) {
    this.owner = owner;
    this.file = file;
    file.append(ByteBuffer.wrap(new byte[] {Segment.REWRITTEN}));
  }

  /** Consumes the record. Addresses must rise. */
  void add(long address, ByteBuffer record) {
    list(address);
    count++;
    frames.add(address, record);
    if (frames.size() >= BUFFER_BYTES) {
      drain();
      file.sync(); // As it goes, so that the replicated log's syncs never wait behind a large one.
    }
  }

  long bytes() {
    return written + frames.size() + (long) count * Segment.LISTING_BYTES;
  }

  /** Makes the file durable, as one that answers for the addresses before this one. */
  void finish(long before) {
    list(before);
    directory.writeInt(count);
    drain();
    file.append(ByteBuffer.wrap(directory.toByteArray()));
    file.sync();
  }

  private void list(long address) {
    directory.writeLong(address);
    directory.writeInt(Math.toIntExact(written + frames.size()));
  }

  private void drain() {
    owner.requireOpen();
    written += frames.size();
    file.append(frames.bytes());
    frames.clear();
  }

  @Override
  public void close() {
    file.close();
  }
}
