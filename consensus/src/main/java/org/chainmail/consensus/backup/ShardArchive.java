package org.chainmail.consensus.backup;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.chainmail.bucket.Bucket;
import org.chainmail.consensus.backup.format.PartList;
import org.chainmail.consensus.backup.format.StoredBase;
import org.chainmail.consensus.backup.format.StoredPiece;
import org.chainmail.consensus.peer.Position;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.CommittedLog;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.Positions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard's objects in a backup. */
record ShardArchive(Bucket bucket, int shard, AtomicReference<String> lastNote) {
  private static final Logger LOG = LoggerFactory.getLogger(ShardArchive.class);
  private static final Duration LIFE_OF_A_NOTE = Duration.ofMinutes(15);

  ShardArchive(Bucket bucket, int shard) {
    this(bucket, shard, new AtomicReference<>(""));
  }

  Parts parts() {
    return new Parts(bucket, folder("parts"));
  }

  /** Of what was sent before a time. */
  Survey survey(long beforeMillis) throws IOException {
    // First, since it is written after its piece.
    Optional<Piece> last = last();
    Catalogue present = catalogue();
    List<Piece> sent = Stream.concat(present.pieces().stream(), last.stream()).toList();
    return new Survey(
        new Catalogue(sent, present.bases()).before(beforeMillis),
        usable(present.before(beforeMillis)));
  }

  /**
   * No later piece would show the loss of the last. The note keeps changing its name, since a
   * bucket may keep only so many versions of an object.
   */
  void noteLast(Piece piece) throws IOException {
    String key = Groups.name(shard) + "/last-" + piece.atMillis() / LIFE_OF_A_NOTE.toMillis();
    bucket.put(key, piece.name().getBytes(StandardCharsets.UTF_8));
    if (!key.equals(lastNote.getAndSet(key))) {
      for (String other : notesOfTheLast()) {
        if (!other.equals(key)) {
          bucket.delete(other);
        }
      }
    }
  }

  private Optional<Piece> last() throws IOException {
    List<Piece> noted = new ArrayList<>();
    for (String key : notesOfTheLast()) {
      bucket
          .get(key)
          .flatMap(
              name -> Piece.named(new Bucket.Item(new String(name, StandardCharsets.UTF_8), 0, 0)))
          .ifPresent(noted::add);
    }
    return noted.stream().max(Comparator.comparingLong(Piece::atMillis));
  }

  private List<String> notesOfTheLast() throws IOException {
    return bucket.list(Groups.name(shard) + "/").stream()
        .filter(it -> it.name().matches("last(-\\d+)?"))
        .map(Bucket.Item::key)
        .toList();
  }

  Catalogue catalogue() throws IOException {
    List<Piece> pieces = new ArrayList<>();
    bucket.list(folder("log"), item -> Piece.named(item).map(pieces::add).orElse(true));
    return new Catalogue(
        pieces,
        bucket.list(folder("snapshots")).stream().flatMap(it -> Base.named(it).stream()).toList());
  }

  /** The last entry of that log with which a piece ends. Lists no further back than it must. */
  Position furthestOf(CommittedLog log) throws IOException {
    List<Position> found = new ArrayList<>(List.of(Positions.START));
    bucket.list(
        folder("log"),
        item -> {
          Optional<Position> end = Piece.named(item).map(Piece::last);
          if (end.isPresent() && log.holds(end.get())) {
            found.add(end.get());
            return false;
          }
          return end.isEmpty() || end.get().getIndex() >= log.store().log().firstIndex();
        });
    return found.getLast();
  }

  void put(Piece piece, StoredPiece content) throws IOException {
    bucket.put(key(piece), Disk.encode(content));
  }

  void put(Base base, StoredBase content) throws IOException {
    bucket.put(key(base), Disk.encode(content));
  }

  StoredPiece get(Piece piece) throws IOException {
    StoredPiece content = Fetching.message(bucket, key(piece), StoredPiece.parser());
    if (content.getEntriesCount() != piece.last().getIndex() - piece.before().getIndex()) {
      throw Fetching.damaged(bucket, key(piece));
    }
    return content;
  }

  StoredBase get(Base base) throws IOException {
    return Fetching.message(bucket, key(base), StoredBase.parser());
  }

  /** Without the bases that are damaged, or lack a part. */
  private Catalogue usable(Catalogue all) throws IOException {
    Set<String> present = parts().names();
    List<Base> whole = new ArrayList<>();
    for (Base base : all.bases()) {
      try {
        if (get(base).getFilesMap().values().stream().allMatch(it -> Parts.areAmong(it, present))) {
          whole.add(base);
        }
      } catch (BadObject e) {
        LOG.warn("A snapshot cannot be used: {}", e.getMessage());
      }
    }
    return new Catalogue(all.pieces(), whole);
  }

  /**
   * Deletes what is older than a time, except what is needed by the shard's present history, or by
   * any other that was abandoned since.
   */
  void expire(Survey survey, History present, long beforeMillis) throws IOException {
    Catalogue all = survey.all();
    List<History> kept = new ArrayList<>(survey.abandonedSince(beforeMillis, present));
    kept.add(present);
    List<PartList> used = new ArrayList<>();
    for (Base base : all.bases()) {
      if (base.atMillis() < beforeMillis
          && kept.stream().noneMatch(it -> it.base().equals(Optional.of(base)))) {
        bucket.delete(key(base));
      } else if (survey.usable().bases().contains(base)) {
        used.addAll(get(base).getFilesMap().values());
      }
    }
    Set<Piece> needed =
        kept.stream().flatMap(it -> it.pieces().stream()).collect(Collectors.toSet());
    for (Piece piece : survey.usable().pieces()) {
      if (piece.atMillis() < beforeMillis && !needed.contains(piece) && !present.precedes(piece)) {
        bucket.delete(key(piece));
      }
    }
    parts().deleteUnused(used, beforeMillis);
  }

  private String key(Piece piece) {
    return folder("log") + piece.name();
  }

  private String key(Base base) {
    return folder("snapshots") + base.name();
  }

  private String folder(String name) {
    return Groups.name(shard) + "/" + name + "/";
  }
}
