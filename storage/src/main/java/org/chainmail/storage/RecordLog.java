package org.chainmail.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checked records under rising addresses, in append-only files. Appending only copies to memory,
 * and another thread writes. The owner stores the log's end elsewhere once it is flushed, and the
 * log is opened with that: what lies beyond is dropped unread, and any fault before it is damage.
 *
 * <p>Any thread may append and read. One at a time may cut, flush, seal, drop and link, and one
 * more may rewrite.
 */
public final class RecordLog implements AutoCloseable {
  /** The size at which a file is sealed, for a log that is never rewritten. */
  public static final long FILE_BYTES = 128 << 20;

  /** It may keep the record. */
  public interface Visitor {
    void visit(long address, ByteBuffer record);
  }

  /** Gives a record as it is to be kept. */
  public interface Editor {
    ByteBuffer edit(long address, ByteBuffer record);
  }

  private final Folder folder;
  private final Segments segments;
  private final long fileBytes;

  /** The records in memory are those that have been cut for flushing, and then the open ones. */
  private Frames flushing = new Frames();

  private Frames open = new Frames();
  private long openFrom;
  private volatile long flushedEnd;
  private volatile long end;

  private Folder.@Nullable File growing;
  private volatile long sealedEnd;

  /** Opens the records before an address that an earlier {@link #cut} gave, or none for 0. */
  public RecordLog(Folder folder, String name, long end) {
    this(folder, name, end, FILE_BYTES);
  }

  /** A file is sealed once it has a size, which bounds what a rewrite must copy. */
  public RecordLog(Folder folder, String name, long end, long fileBytes) {
    this.folder = folder;
    this.fileBytes = fileBytes;
    segments = new Segments(folder, name);
    segments.delete(end, Long.MAX_VALUE);
    folder.syncNames();
    if (end > 0) {
      try (Segment last = segments.openAt(end - 1)) {
        last.endAt(end);
      }
    }
    this.end = end;
    openFrom = end;
    flushedEnd = end;
    sealedEnd = end;
  }

  /**
   * Checks a snapshot's copy of a log, and changes nothing: its files must hold every address from
   * one to another, and each record in those that are named must pass its checksum.
   */
  public static void check(Folder snapshot, String name, long from, long end, Set<String> toRead) {
    Segments segments = new Segments(snapshot, name);
    for (long address = from; address < end; ) {
      long next = Math.min(end, segments.startAfter(address));
      try (Segment segment = segments.openAt(address)) {
        segment.requireEnd(next);
        if (toRead.contains(segment.name())) {
          segment.checkRecordsBefore(next);
        }
      }
      address = next;
    }
  }

  /** Consumes the record, and gives its address. */
  public synchronized long append(ByteBuffer record) {
    long address = end;
    open.add(address, record);
    end = openFrom + open.size();
    return address;
  }

  public long end() {
    return end;
  }

  public long unflushedBytes() {
    return end - flushedEnd;
  }

  public ByteBuffer read(long address) {
    if (address >= flushedEnd) {
      synchronized (this) {
        if (address >= openFrom) {
          return open.recordAt((int) (address - openFrom));
        } else if (address >= flushedEnd) {
          return flushing.recordAt((int) (address - flushedEnd));
        }
      }
    }
    return segments.read(address);
  }

  /** Visits flushed records from one address until another is reached. Gives the next record's. */
  public long scan(long from, long before, Visitor visitor) {
    return segments.scan(from, Math.min(before, flushedEnd), visitor);
  }

  /** Sets the records so far apart for {@link #flush}, which must follow. Gives their end. */
  public synchronized long cut() {
    Frames empty = flushing;
    flushing = open;
    open = empty;
    openFrom = end;
    return openFrom;
  }

  /** Makes the records before the last cut durable. */
  public void flush() {
    ByteBuffer frames = flushing.bytes();
    for (int from = 0, before; from < frames.limit(); from = before) {
      long room = fileBytes - (flushedEnd + from - sealedEnd);
      before = Frames.boundary(frames, from, from + room);
      write(frames.slice(from, before - from));
      if (before - from >= room) {
        sealAt(flushedEnd + before);
      }
    }
    synchronized (this) {
      flushedEnd = openFrom;
      flushing.clear();
    }
  }

  private void write(ByteBuffer frames) {
    if (growing == null) {
      growing = segments.create(sealedEnd);
      growing.append(ByteBuffer.wrap(new byte[] {Segment.APPENDED}));
      folder.syncNames();
    }
    growing.append(frames);
    growing.sync();
    segments.onGrown(sealedEnd, growing.size());
  }

  /** Later records will go to a new file. */
  public void seal() {
    sealAt(flushedEnd);
  }

  private void sealAt(long address) {
    if (growing != null) {
      growing.close();
      growing = null;
      sealedEnd = address;
    }
  }

  /** Seals the flushed records, and shares their files with a snapshot. */
  public void linkInto(Path snapshot) {
    seal();
    segments.linkInto(snapshot);
  }

  /** Deletes the files whose records all lie before an address. */
  public void dropBefore(long address) {
    segments.delete(0, Objects.requireNonNullElse(segments.sizes().floorKey(address), 0L));
  }

  /** The size of each sealed file by its first address, and then 0 by the address of their end. */
  public NavigableMap<Long, Long> sealedFiles() {
    long before = sealedEnd;
    NavigableMap<Long, Long> files = segments.sizes().headMap(before, true);
    files.put(before, 0L);
    return files;
  }

  /**
   * Replaces some neighbouring {@link #sealedFiles} with one, whose records keep their addresses. A
   * crash leaves either. The owner must have stored an end that is past them.
   */
  public void rewrite(long from, long before, Editor editor) {
    segments.rewrite(from, before, editor);
  }

  /** Likewise replaces one of them with several of the size at which it now seals them. */
  public void split(long from, long before) {
    segments.split(from, before, fileBytes);
  }

  public long fileBytes() {
    return fileBytes;
  }

  Segments segments() {
    return segments;
  }

  /** Drops what is not flushed. */
  @Override
  public void close() {
    segments.close();
    seal();
  }
}
