package org.chainmail.consensus.backup;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;

/**
 * What rebuilds a shard as far as an entry.
 *
 * @param base absent if the log is whole from its start
 * @param pieces oldest first. They may overlap.
 */
record History(Optional<Base> base, List<Piece> pieces, Position end) {
  static final History NONE = new History(Optional.empty(), List.of(), Positions.START);

  long atMillis() {
    return pieces.isEmpty() ? base.map(Base::atMillis).orElse(0L) : pieces.getLast().atMillis();
  }

  long logBytes() {
    return pieces.stream().mapToLong(Piece::bytes).sum();
  }

  /** Whether it is seen to pass through an entry. */
  boolean holds(Position entry) {
    return Stream.concat(
            pieces.stream().map(Piece::before),
            Stream.concat(base.stream().map(Base::position), Stream.of(end)))
        .anyMatch(it -> it.getTerm() == entry.getTerm() && it.getIndex() >= entry.getIndex());
  }

  boolean precedes(Piece piece) {
    return piece.last().getTerm() == end.getTerm() && piece.last().getIndex() > end.getIndex();
  }
}
