package org.chainmail.wire.directory;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.authority.DirectoryChange;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The directory on disk: an append-only, hash-chained file. Every mirror's file is a prefix of the
 * authority's, byte for byte, so any of them can stand in for it. Thread-safe.
 *
 * <pre>
 * file   = feature level, SHA-256(trust anchor), record...
 * record = u32 length, u32 ~length, change[length], SHA-256(previous hash, change)
 * </pre>
 */
public final class DirectoryLog implements AutoCloseable {
  public static final String FILE_NAME = "directory";

  private static final Logger LOG = LoggerFactory.getLogger(DirectoryLog.class);
  private static final int START = 1 + Hash.BYTES;
  private static final int LENGTH_BYTES = 8;

  /** A place between records, and the hash of all that comes before it. */
  public record Position(long offset, Hash hash) {
    public Position after(byte[] change) {
      Encoder chained = new Encoder(Hash.BYTES + change.length).hash(hash).raw(change);
      return new Position(
          offset + LENGTH_BYTES + change.length + Hash.BYTES, Hash.digest(chained.toBytes()));
    }
  }

  /** What to do about a record that fails its checks. A bad last record is always dropped. */
  public enum OnDamage {
    REFUSE,
    /** Drop it and all that follows, to fetch them again. */
    TRUNCATE
  }

  /** Takes each stored change, oldest first. */
  public interface Replay {
    void accept(byte[] change, Position after) throws IOException;
  }

  private record Unwritten(long offset, int bytes) {}

  private final Path path;

  // Not a FileChannel, which one interrupted reader would close for all.
  private final RandomAccessFile file;
  private Position end;
  private Level level = Level.ONE;

  /** What the last append could not write, if it failed. */
  private volatile @Nullable Unwritten unwritten;

  private DirectoryLog(Path path, RandomAccessFile file, Position end) {
    this.path = path;
    this.file = file;
    this.end = end;
  }

  public static void create(Path folder, TrustAnchor anchor) throws IOException {
    PrivateFiles.write(folder.resolve(FILE_NAME), heading(start(anchor)));
  }

  /** Whether a file's bytes begin as that authority's directory does. */
  public static boolean isOf(TrustAnchor anchor, byte[] file) {
    return file.length >= START && Arrays.equals(file, 1, START, heading(start(anchor)), 1, START);
  }

  /** What {@link #markLevel} last wrote. Empty if the folder holds no record yet. */
  public static Optional<Level> markedLevel(Path folder) {
    Path path = folder.resolve(FILE_NAME);
    if (path.toFile().length() <= START) {
      return Optional.empty();
    }
    try (InputStream in = Files.newInputStream(path)) {
      return Optional.of(Level.stated(in.read()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static byte[] heading(Position start) {
    return new Encoder().u8(Level.ONE.number()).hash(start.hash).toBytes();
  }

  /** Holds the file against other processes until closed. */
  public static DirectoryLog open(Path folder, TrustAnchor anchor, OnDamage onDamage, Replay replay)
      throws IOException {
    Path path = folder.resolve(FILE_NAME);
    if (!Files.exists(path)) {
      throw new IOException("there is no directory at " + path);
    }
    DirectoryLog log =
        new DirectoryLog(path, new RandomAccessFile(path.toFile(), "rw"), start(anchor));
    try {
      log.lock();
      if (onDamage == OnDamage.TRUNCATE) {
        log.mendStart();
      }
      log.checkStart();
      log.load(onDamage, replay);
      return log;
    } catch (IOException | RuntimeException e) {
      log.close();
      throw e;
    }
  }

  public synchronized Position end() {
    return end;
  }

  /**
   * Every server's folder holds this file, so from now on a release that lacks the level refuses
   * the folder. Call it before acting on the level.
   */
  public synchronized void markLevel(Level active) throws IOException {
    if (level.isBelow(active)) {
      file.seek(0);
      file.write(active.number());
      file.getFD().sync();
      level = active;
    }
  }

  /** The highest level that these records hold. */
  public static Level levelIn(List<DirectoryChange> records) {
    return records.stream()
        .flatMap(record -> record.getRevocationsList().stream())
        .map(item -> Level.shownBy(Revocation.decode(item.toByteArray())))
        .reduce(Level.ONE, Level::max);
  }

  /** Durable once it returns. If it fails, nothing was appended. */
  public synchronized void append(List<byte[]> changes) throws IOException {
    Encoder out = new Encoder();
    Position next = end;
    for (byte[] change : changes) {
      next = next.after(change);
      out.u32(change.length).u32(~change.length).raw(change).hash(next.hash);
    }
    try {
      file.seek(end.offset);
      file.write(out.toBytes());
      file.getFD().sync();
    } catch (IOException e) {
      unwritten = new Unwritten(end.offset, Math.toIntExact(next.offset - end.offset));
      file.setLength(end.offset);
      throw new IOException("cannot write " + path + ": " + e.getMessage(), e);
    }
    unwritten = null;
    end = next;
  }

  /** After a failed append, tries as much in a scratch file, so that a repair shows by itself. */
  public Optional<String> whyCannotAppend() {
    Unwritten failed = unwritten;
    if (failed == null) {
      return Optional.empty();
    }
    try (FileChannel scratch =
        FileChannel.open(
            path.resolveSibling(".write-test"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      Channels.newOutputStream(scratch.position(failed.offset)).write(new byte[failed.bytes]);
      scratch.force(true);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(
          "its disk takes no more, so nobody can be enrolled or revoked (" + e.getMessage() + ")");
    }
  }

  /** Cuts the file back to a position that it passes through. Gives a copy of it as it was. */
  public synchronized Path setAsideAfter(Position kept) throws IOException {
    Path branch = path.resolveSibling("branch-" + end.hash.toString().substring(0, 12));
    PrivateFiles.write(branch, bytesAt(0, Math.toIntExact(end.offset)));
    file.setLength(kept.offset);
    end = kept;
    return branch;
  }

  /** Replays a copy, since a running server holds the file itself. Gives where it ends. */
  public static Position replayCopyOf(Path file, TrustAnchor anchor, Replay replay)
      throws IOException {
    Path scratch = Files.createTempDirectory("chainmail-directory");
    try {
      try (OutputStream copy = Files.newOutputStream(scratch.resolve(FILE_NAME))) {
        Files.copy(file, copy);
      }
      try (DirectoryLog log = open(scratch, anchor, OnDamage.REFUSE, replay)) {
        return log.end();
      }
    } finally {
      MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /** Reads a file that nothing writes to, and fails on any flaw in it. */
  public static void readAll(Path file, TrustAnchor anchor, Replay replay) throws IOException {
    try (DirectoryLog copy =
        new DirectoryLog(file, new RandomAccessFile(file.toFile(), "r"), start(anchor))) {
      long length = Files.size(file);
      for (Position at = copy.end(); at.offset < length; ) {
        at = copy.replayOne(at, length, replay);
      }
    }
  }

  public synchronized boolean passesThrough(Position position) throws IOException {
    return position.offset >= START
        && position.offset <= end.offset
        && Hash.of(bytesAt(position.offset - Hash.BYTES, Hash.BYTES)).equals(position.hash);
  }

  /** Replays from a position until the end, or until about {@code maxBytes} have passed. */
  public Position read(Position from, long maxBytes, Replay replay) throws IOException {
    long limit = end().offset;
    Position at = from;
    while (at.offset < limit && at.offset - from.offset < maxBytes) {
      at = replayOne(at, limit, replay);
    }
    return at;
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }

  public static Position start(TrustAnchor anchor) {
    return new Position(START, anchor.id());
  }

  private void lock() throws IOException {
    try {
      if (file.getChannel().tryLock() == null) {
        throw new IOException(path + " is in use by another process");
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(path + " is already open", e);
    }
  }

  /** A file whose first record follows from its own start is sound, and another authority's. */
  private synchronized void mendStart() throws IOException {
    byte[] heading = heading(end);
    byte[] found = bytesAt(0, (int) Math.min(START, file.length()));
    if (!Arrays.equals(found, heading) && !(found.length == START && startsAChain(found))) {
      LOG.warn("The start of {} is damaged", path);
      file.seek(0);
      file.write(heading);
    }
  }

  private boolean startsAChain(byte[] heading) throws IOException {
    Position start = new Position(START, Hash.of(Arrays.copyOfRange(heading, 1, START)));
    try {
      return replayOne(start, file.length(), (_, _) -> {}).offset > START;
    } catch (BadRecord e) {
      return false;
    }
  }

  private void checkStart() throws IOException {
    try {
      Hash anchor =
          Decoder.whole(
              bytesAt(0, (int) Math.min(START, file.length())),
              "directory",
              in -> {
                level = new Level(in.versionThrough(Level.NEWEST.number()));
                return in.hash();
              });
      if (!anchor.equals(end().hash)) {
        throw new IOException(path + " is the directory of another authority");
      }
    } catch (MalformedException e) {
      throw new IOException(path + ": " + e.getMessage(), e);
    }
  }

  private synchronized void load(OnDamage onDamage, Replay replay) throws IOException {
    long length = file.length();
    try {
      while (end.offset < length) {
        end = replayOne(end, length, replay);
      }
    } catch (BadRecord bad) {
      if (!bad.cutOff && onDamage == OnDamage.REFUSE) {
        if (!isLastRecord(length)) {
          throw bad;
        }
        // A power cut can leave an unconfirmed write so, but so can damage a confirmed one.
        PrivateFiles.write(
            path.resolveSibling(FILE_NAME + ".dropped-at-" + end.offset),
            bytesAt(end.offset, (int) (length - end.offset)));
      }
      LOG.warn("Dropping the last {} bytes: {}", length - end.offset, bad.getMessage());
      file.setLength(end.offset);
    }
  }

  /** Whether no other record starts after the one at the end of what has been read. */
  private synchronized boolean isLastRecord(long length) throws IOException {
    if (length - end.offset > LENGTH_BYTES + Limits.FRAME_BYTES + Hash.BYTES) {
      return false;
    }
    ByteBuffer rest = ByteBuffer.wrap(bytesAt(end.offset, (int) (length - end.offset)));
    return IntStream.rangeClosed(1, rest.limit() - LENGTH_BYTES)
        .noneMatch(at -> rest.getInt(at) > 0 && rest.getInt(at) == ~rest.getInt(at + 4));
  }

  private Position replayOne(Position at, long limit, Replay replay) throws IOException {
    if (at.offset + LENGTH_BYTES > limit) {
      throw new BadRecord(path, at, true);
    }
    ByteBuffer lengths = ByteBuffer.wrap(bytesAt(at.offset, LENGTH_BYTES));
    int length = lengths.getInt();
    if (length < 0 || length > Limits.FRAME_BYTES || lengths.getInt() != ~length) {
      throw new BadRecord(path, at, false);
    }
    if (at.offset + LENGTH_BYTES + length + Hash.BYTES > limit) {
      throw new BadRecord(path, at, true);
    }
    byte[] record = bytesAt(at.offset + LENGTH_BYTES, length + Hash.BYTES);
    byte[] change = Arrays.copyOf(record, length);
    Position after = at.after(change);
    if (!after.hash.equals(Hash.of(Arrays.copyOfRange(record, length, record.length)))) {
      throw new BadRecord(path, at, false);
    }
    replay.accept(change, after);
    return after;
  }

  private synchronized byte[] bytesAt(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    file.seek(offset);
    file.readFully(bytes);
    return bytes;
  }

  private static final class BadRecord extends IOException {
    private static final long serialVersionUID = 1;
    private final boolean cutOff;

    BadRecord(Path path, Position at, boolean cutOff) {
      super(
          cutOff
              ? path + " is cut off after byte " + at.offset
              : path + " is damaged after byte " + at.offset + "; any node holds a copy of it");
      this.cutOff = cutOff;
    }
  }
}
