package org.chainmail.consensus.backup;

import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.chainmail.consensus.admin.BackupReport;
import org.chainmail.consensus.backup.format.StoredPiece;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.CommittedLog;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.Positions;

/**
 * Sends one replica's committed log to the backup. Every replica has one, and they tell each other
 * how far the backup reaches. The first in turn sends after one interval, and each other only once
 * it has waited longer in vain, so none is elected, and none that fails is waited for. One thread
 * calls {@link #step}.
 */
final class LogShipper {
  private static final double INTERVALS_A_TURN = 1.5;

  private record Sample(long index, long atNanos) {}

  private final ShardArchive archive;
  private final Colleagues colleagues;
  private final long intervalNanos;
  private final Queue<Sample> unsent = new ConcurrentLinkedQueue<>();
  private final AtomicInteger gaps = new AtomicInteger();
  private volatile Position through = Positions.START;
  private long sampledIndex;
  private long advancedNanos = System.nanoTime();
  private boolean hasLooked;

  LogShipper(ShardArchive archive, Colleagues colleagues, Duration interval) {
    this.archive = archive;
    this.colleagues = colleagues;
    intervalNanos = interval.toNanos();
  }

  /** The last entry that is known to be in the backup. */
  Position through() {
    return through;
  }

  /** How often it has passed over entries that its log no longer held. */
  int gaps() {
    return gaps.get();
  }

  /** The age of the oldest entry that is not in the backup. */
  Duration lag() {
    Sample oldest = unsent.peek();
    return Duration.ofNanos(oldest == null ? 0 : System.nanoTime() - oldest.atNanos);
  }

  void step(CommittedLog log) throws IOException {
    if (log.lastIndex() > Math.max(sampledIndex, through.getIndex())) {
      sampledIndex = log.lastIndex();
      unsent.add(new Sample(sampledIndex, System.nanoTime()));
    }
    if (!colleagues.bucket().mayAdd()) {
      return;
    }
    for (BackupReport report : colleagues.reports()) {
      Position theirs = Positions.of(report.getTerm(), report.getIndex());
      if (theirs.getIndex() > through.getIndex() && log.holds(theirs)) {
        advanceTo(theirs);
      }
    }
    long waitedNanos = Math.min(lag().toNanos(), System.nanoTime() - advancedNanos);
    if (waitedNanos >= intervalNanos * (1 + INTERVALS_A_TURN * colleagues.turn())) {
      sendAfter(start(log), log, this::advanceTo);
    }
  }

  private Position start(CommittedLog log) throws IOException {
    if (!hasLooked) {
      advanceTo(Positions.max(through, archive.furthestOf(log)));
      hasLooked = true;
    }
    if (log.holds(through)) {
      return through;
    }
    Position snapshot = log.store().snapshots().manifest().getPosition();
    through = snapshot; // Before the gap is told of, so that the search for it starts from here.
    unsent.removeIf(_ -> snapshot.getIndex() >= log.lastIndex());
    gaps.incrementAndGet();
    return snapshot;
  }

  private void advanceTo(Position sent) {
    through = sent;
    advancedNanos = System.nanoTime();
    unsent.removeIf(sample -> sample.index <= sent.getIndex());
  }

  /** Any thread may call it. */
  void sendAfter(Position start, CommittedLog log, Consumer<Position> onSent) throws IOException {
    for (Position before = start; before.getIndex() < log.lastIndex(); ) {
      StoredPiece.Builder piece = StoredPiece.newBuilder().setState(log.sharedState());
      Position last = fill(piece, before, log);
      Piece name = new Piece(before, last, System.currentTimeMillis(), 0);
      archive.put(name, piece.build());
      if (last.getIndex() == log.lastIndex()) {
        archive.noteLast(name);
      }
      onSent.accept(last);
      before = last;
    }
  }

  private static Position fill(StoredPiece.Builder piece, Position before, CommittedLog log)
      throws IOException {
    Position last = before;
    for (long bytes = 0; last.getIndex() < log.lastIndex() && bytes < Parts.MOST_BYTES; ) {
      LogRecord next = log.store().log().read(last.getIndex() + 1);
      if (next == null) {
        throw new IOException("the log was compacted before the backup had taken it");
      }
      if (piece.getEntriesCount() > 0 && next.term() != last.getTerm()) {
        break;
      }
      piece
          .addEntriesBuilder()
          .setIsVoters(next.isVoters())
          .setPayload(UnsafeByteOperations.unsafeWrap(next.payload()));
      bytes += next.payload().remaining();
      last = next.position();
    }
    return last;
  }
}
