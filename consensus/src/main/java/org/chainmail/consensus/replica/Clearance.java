package org.chainmail.consensus.replica;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.SegmentLog;

/**
 * Says how far one replica may give receipts: as far as a witness has heard, and only while nothing
 * that the witnesses tell shows that its log went back in time. Thread-safe.
 */
final class Clearance {
  private static final int MOST_LEADERS = 1000;

  private final ReplicaContext context;
  private final Lodging lodging;

  /** By term, those that this replica has seen since it started. */
  private final NavigableMap<Long, String> leaders = new ConcurrentSkipListMap<>();

  private final AtomicLong receiptedThrough = new AtomicLong();
  private volatile Position lastCommitted = Positions.START;

  /** Spares reading the same old entries at every commit. */
  private volatile List<Position> matched = List.of();

  Clearance(ReplicaContext context) {
    this.context = context;
    this.lodging = new Lodging(context);
  }

  Lodging lodging() {
    return lodging;
  }

  static int checksum(ByteBuffer command) {
    return Disk.crc(command.duplicate());
  }

  /**
   * Gives whether the leader may show that commit to anyone, once the witnesses have answered. For
   * one thread.
   */
  CompletableFuture<Boolean> clear(Position committed) {
    if (context.group() == Groups.META) {
      return CompletableFuture.completedFuture(true);
    }
    lastCommitted = committed;
    // Before, since this word replaces one that may be the proof. After, since a witness that was
    // reached only meanwhile has first told what it holds.
    return isBeyondDoubt(lastCommitted)
        ? lodging.lodge(committed).thenApply(kept -> kept && noteUnlessInDoubt(committed))
        : CompletableFuture.completedFuture(false);
  }

  private boolean noteUnlessInDoubt(Position kept) {
    boolean cleared = isBeyondDoubt(lastCommitted);
    if (cleared) {
      receiptedThrough.accumulateAndGet(kept.getIndex(), Math::max);
    }
    return cleared;
  }

  /** Whether nothing that the witnesses have told speaks against a receipt for that commit. */
  boolean isBeyondDoubt(Position committed) {
    ReplicaState state = context.store().state();
    // Under a panel every word has a checksum, and a follower's may come before the leader knows.
    Position end = state.hasPanel() ? Positions.max(committed, context.store().last()) : committed;
    try {
      return !context.stopped() && !refutes(end) && !state.hasCutAfter();
    } catch (IOException e) {
      context.fail(e);
      return false;
    }
  }

  /** Stores how far receipts went, so that what follows can still be cut off after a restart. */
  void onReceiptsEnded(long heardOf) throws IOException {
    context.store().update(state -> state.setReceiptsEndedAt(lastReceipt(heardOf)));
  }

  void onReceiptsResumed() throws IOException {
    if (context.store().state().getReceiptsEndedAt() > 0) {
      context.store().update(ReplicaState.Builder::clearReceiptsEndedAt);
    }
  }

  /** The last entry that is known to have had a receipt, given the last that leaders told of. */
  long lastReceipt(long heardOf) {
    return Longs.max(heardOf, receiptedThrough(), context.store().state().getReceiptsEndedAt());
  }

  void onLeader(long term, String node) {
    leaders.put(term, node);
    if (leaders.size() > MOST_LEADERS) {
      leaders.pollFirstEntry();
    }
  }

  /**
   * Who can have given a receipt beyond that entry: the leaders of its term and of the later ones
   * in the log, since each commits an entry first. Empty unless this replica gave that entry's
   * receipt in this run, holds the best log, and has seen them all lead.
   */
  Optional<Collection<String>> leadersFrom(long index, Position best) throws IOException {
    SegmentLog log = context.store().log();
    Position end = log.last();
    if (index != receiptedThrough() || !Positions.reaches(end, best)) {
      return Optional.empty();
    }
    Set<String> found = new HashSet<>();
    for (long at = index; at <= end.getIndex(); at++) {
      LogRecord entry = log.read(at);
      String leader = entry == null ? null : leaders.get(entry.term());
      if (leader == null) {
        return Optional.empty();
      }
      found.add(leader);
    }
    return Optional.of(found);
  }

  /** The last entry that was cleared in this run, or 0. */
  long receiptedThrough() {
    return receiptedThrough.get();
  }

  /** Whether the witnesses know of a commit that is not in this log, were it to end there. */
  boolean refutes(Position end) throws IOException {
    return refutes(end, words());
  }

  boolean refutes(Position end, List<Position> words) throws IOException {
    return lodging.isRefuted()
        || words.stream().anyMatch(word -> WitnessRule.lacks(end, word))
        || holdsARivalOf(words);
  }

  /** What the nodes have lodged, by the witnesses heard so far. A closed shard reuses no index. */
  List<Position> words() {
    return context.isClosed() ? List.of() : context.witnesses().heardSoFar();
  }

  private boolean holdsARivalOf(List<Position> words) throws IOException {
    SegmentLog log = context.store().log();
    Position end = log.last(); // Read first: an entry that it holds is never replaced.
    List<Position> held =
        words.stream().filter(word -> word.hasChecksum() && Positions.holds(end, word)).toList();
    for (Position word : held) {
      if (!matched.contains(word)) {
        LogRecord there = log.read(word.getIndex());
        OptionalInt checksum =
            there == null ? OptionalInt.empty() : OptionalInt.of(checksum(there.payload()));
        if (WitnessRule.isRival(end, checksum, word)) {
          return true;
        }
      }
    }
    matched = held;
    return false;
  }
}
