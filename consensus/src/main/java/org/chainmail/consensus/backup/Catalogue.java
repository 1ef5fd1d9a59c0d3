package org.chainmail.consensus.backup;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.storage.Positions;

/**
 * The histories that a shard's objects make. In Raft a term and an index stand for the whole log up
 * to there, so names alone say which pieces follow each other, whichever replica sent them. A shard
 * that was restored or created again adds a branch, and overwrites nothing.
 */
final class Catalogue {
  private static final Comparator<Position> LONGEST_FIRST =
      Comparator.comparingLong(Position::getIndex).thenComparingLong(Position::getTerm).reversed();

  private final List<Piece> pieces;
  private final List<Base> bases;
  private final NavigableMap<Long, List<Piece>> byLastIndex = new TreeMap<>();

  Catalogue(List<Piece> pieces, List<Base> bases) {
    this.pieces = pieces.stream().sorted(Comparator.comparingLong(Piece::atMillis)).toList();
    this.bases =
        bases.stream().sorted(Comparator.comparingLong(Base::atMillis).reversed()).toList();
    for (Piece piece : this.pieces) {
      byLastIndex.computeIfAbsent(piece.last().getIndex(), _ -> new ArrayList<>(1)).add(piece);
    }
  }

  List<Piece> pieces() {
    return pieces;
  }

  /** Newest first. */
  List<Base> bases() {
    return bases;
  }

  Catalogue before(long millis) {
    return new Catalogue(
        pieces.stream().filter(piece -> piece.atMillis() < millis).toList(),
        bases.stream().filter(base -> base.atMillis() < millis).toList());
  }

  /** Whether the shard's first entry was sent at that time or later. */
  boolean beginsAfter(long millis) {
    return pieces.stream()
        .limit(1)
        .anyMatch(first -> first.before().getIndex() == 0 && first.atMillis() >= millis);
  }

  /** The ends that nothing follows. The one that was last written to comes first. */
  List<Position> tips() {
    Map<Long, Position> endOfTerm = new HashMap<>();
    Map<Long, Long> writtenAt = new HashMap<>();
    ends().forEach(end -> endOfTerm.merge(end.getTerm(), end, Positions::max));
    pieces.forEach(it -> writtenAt.merge(it.last().getTerm(), it.atMillis(), Math::max));
    bases.forEach(it -> writtenAt.putIfAbsent(it.position().getTerm(), it.atMillis()));
    pieces.forEach(it -> endOfTerm.remove(it.before().getTerm(), it.before()));
    return endOfTerm.values().stream()
        .sorted(Comparator.comparingLong(tip -> -writtenAt.getOrDefault(tip.getTerm(), 0L)))
        .toList();
  }

  /** When an end was first sent. */
  long sentAtMillis(Position end) {
    return LongStream.concat(
            pieces.stream().filter(it -> it.last().equals(end)).mapToLong(Piece::atMillis),
            bases.stream().filter(it -> it.position().equals(end)).mapToLong(Base::atMillis))
        .min()
        .orElse(0);
  }

  /** The longest that is whole. It is empty if none is. */
  History longest() {
    return firstWhole(ends().sorted(LONGEST_FIRST).toList()).orElse(History.NONE);
  }

  Optional<History> firstWhole(List<Position> ends) {
    Set<Position> tried = new HashSet<>();
    return ends.stream().flatMap(end -> walkBack(end, tried).stream()).findFirst();
  }

  /** Empty if something before that entry is missing. */
  Optional<History> endingAt(Position end) {
    return walkBack(end, new HashSet<>());
  }

  private Optional<History> walkBack(Position end, Set<Position> tried) {
    List<Piece> path = new ArrayList<>();
    for (Position at = end; tried.add(at); at = path.getLast().before()) {
      Position here = at;
      Optional<Base> base = newestBase(here::equals);
      if (base.isEmpty() && here.getIndex() > 0) {
        Optional<Piece> holder = holderOf(here);
        if (holder.isEmpty()) {
          break;
        }
        path.add(holder.get());
        base = newestBase(it -> holder.get().holds(it) && it.getIndex() <= here.getIndex());
      }
      if (base.isPresent() || here.getIndex() == 0) {
        return Optional.of(new History(base, path.reversed(), end));
      }
    }
    return Optional.empty();
  }

  private Optional<Base> newestBase(Predicate<Position> where) {
    return bases.stream().filter(base -> where.test(base.position())).findFirst();
  }

  private Optional<Piece> holderOf(Position entry) {
    for (List<Piece> alike : byLastIndex.tailMap(entry.getIndex()).values()) {
      for (Piece piece : alike) {
        if (piece.holds(entry)) {
          return Optional.of(piece);
        }
      }
    }
    return Optional.empty();
  }

  private Stream<Position> ends() {
    return Stream.concat(pieces.stream().map(Piece::last), bases.stream().map(Base::position));
  }
}
