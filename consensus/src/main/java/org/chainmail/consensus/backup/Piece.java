package org.chainmail.consensus.backup;

import java.util.Optional;
import org.chainmail.bucket.Bucket;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;

/** Names a backed-up stretch of a shard's log: the entries after one position, all of one term. */
record Piece(Position before, Position last, long atMillis, long bytes) {
  static Optional<Piece> named(Bucket.Item item) {
    return Names.numbersIn(item, 5)
        .map(
            n -> new Piece(Positions.of(n[3], n[2]), Positions.of(n[1], n[0]), n[4], item.bytes()));
  }

  String name() {
    return Names.of(last.getIndex(), last.getTerm(), before.getIndex(), before.getTerm(), atMillis);
  }

  /** Whether it has another entry at that index. */
  boolean contradicts(Position entry) {
    return entry.getTerm() != last.getTerm()
        && holds(Positions.of(last.getTerm(), entry.getIndex()));
  }

  boolean holds(Position entry) {
    return entry.getTerm() == last.getTerm()
        && entry.getIndex() > before.getIndex()
        && entry.getIndex() <= last.getIndex();
  }
}
