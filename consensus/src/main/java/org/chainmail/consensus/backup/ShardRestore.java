package org.chainmail.consensus.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongConsumer;
import org.chainmail.consensus.admin.BackupVerdict;
import org.chainmail.consensus.backup.format.StoredBase;
import org.chainmail.consensus.backup.format.StoredPiece;
import org.chainmail.consensus.peer.ReplicaState;
import org.chainmail.consensus.peer.SnapshotFile;
import org.chainmail.consensus.placement.Groups;
import org.chainmail.consensus.storage.DamageException;
import org.chainmail.consensus.storage.Disk;
import org.chainmail.consensus.storage.LogRecord;
import org.chainmail.consensus.storage.Positions;
import org.chainmail.consensus.storage.ReplicaStore;
import org.chainmail.consensus.storage.SegmentLog;
import org.chainmail.consensus.storage.Snapshot;
import org.chainmail.consensus.storage.SnapshotStore;

/** One shard of a backup, as far as it is to be restored. */
public final class ShardRestore {
  private static final String DRAFT_SUFFIX = ".restoring";

  public record Ending(long index, Instant writtenAt) {}

  private final ShardArchive archive;
  private final History history;
  private final StoredBase base;
  private final BackupVerdict verdict;
  private final List<Ending> others;
  private final boolean isOfAnEarlierTime;

  ShardRestore(ShardArchive archive, StoredBackup.Choice choice) throws IOException {
    this.archive = archive;
    isOfAnEarlierTime = choice.beforeMillis() != Long.MAX_VALUE;
    Survey survey = archive.survey(choice.beforeMillis());
    history = survey.taken(choice.take());
    verdict = survey.verdict(choice.take());
    others =
        survey.endsBeside(history).stream()
            .map(
                end ->
                    new Ending(
                        end.getIndex(), Instant.ofEpochMilli(survey.all().sentAtMillis(end))))
            .toList();
    base =
        history.base().isPresent()
            ? archive.get(history.base().get())
            : StoredBase.getDefaultInstance();
  }

  public int shard() {
    return archive.shard();
  }

  public long lastIndex() {
    return history.end().getIndex();
  }

  /** When its last entries were sent. */
  public Instant writtenAt() {
    return Instant.ofEpochMilli(history.atMillis());
  }

  public long bytes() {
    return history.logBytes()
        + base.getManifest().getFilesList().stream().mapToLong(SnapshotFile::getSize).sum();
  }

  public BackupVerdict verdict() {
    return verdict;
  }

  /** Where the entries end that are left out: of another history, or beyond a gap. */
  public List<Ending> others() {
    return others;
  }

  /**
   * Whether the replica that a stopped node already has can stand for this one. One that outlived
   * the loss may lag, so it is compared only if the operator has chosen among histories or times.
   */
  public boolean agreesWithReplicaIn(Path data) throws IOException {
    Path folder = data.resolve(Groups.name(shard()));
    boolean isChosen = isOfAnEarlierTime || (verdict == BackupVerdict.WHOLE && !others.isEmpty());
    try {
      if (!isChosen && !ReplicaStore.readState(folder).getRefilling()) {
        return true;
      }
      try (ReplicaStore store = open(folder)) {
        if (isOfAnEarlierTime) {
          return store.last().equals(history.end());
        }
        return isChosen ? holdsTheEnd(store) : Positions.holds(store.last(), history.end());
      }
    } catch (DamageException _) {
      return false;
    }
  }

  private boolean holdsTheEnd(ReplicaStore store) throws IOException {
    if (store.snapshotIndex() >= lastIndex()) {
      return store.snapshots().manifest().getPosition().getTerm() == history.end().getTerm();
    }
    LogRecord entry = store.log().read(lastIndex());
    return entry != null && entry.term() == history.end().getTerm();
  }

  /** Reads all that a restore would, and checks each object's hash or checksum. */
  public void verify(LongConsumer onBytes) {
    List<ByteString> parts =
        base.getFilesMap().values().stream().flatMap(it -> it.getDigestsList().stream()).toList();
    Fetching.inOrder(parts, archive.parts()::get).forEachRemaining(it -> onBytes.accept(it.length));
    Fetching.inOrder(history.pieces(), (Piece piece) -> archive.get(piece))
        .forEachRemaining(it -> onBytes.accept(it.getSerializedSize()));
  }

  /**
   * Adds the replica to a node's data folder, whole or not at all. It knows that it may lack later
   * entries. A second try keeps the snapshot's files that the first had fetched.
   */
  public void writeTo(Path data, long placementVersion, LongConsumer onBytes) throws IOException {
    Path draft = data.resolve(Groups.name(shard()) + DRAFT_SUFFIX);
    if (holdsAnotherSnapshot(draft)) {
      Disk.delete(draft);
    }
    try (ReplicaStore store = open(draft)) {
      if (!store.snapshots().manifest().equals(base.getManifest())) {
        // The node checks each record as it loads the snapshot.
        store.snapshots().download(base.getManifest(), new BaseFiles(onBytes), (_, _, _) -> {});
      }
      store.log().restartAt(store.snapshotIndex() + 1);
      ReplicaState last = appendPieces(store, onBytes);
      store.update(
          _ ->
              last.toBuilder()
                  .setTerm(history.end().getTerm())
                  .setPlacementVersion(placementVersion)
                  .setRefilling(true));
    }
    Disk.rename(draft, data.resolve(Groups.name(shard())));
  }

  private boolean holdsAnotherSnapshot(Path draft) throws IOException {
    try (ReplicaStore store = open(draft)) {
      return store.snapshotIndex() > 0 && !store.snapshots().manifest().equals(base.getManifest());
    }
  }

  private static ReplicaStore open(Path draft) throws IOException {
    return new ReplicaStore(
        draft, ReplicaState.getDefaultInstance(), SegmentLog.SEGMENT_BYTES, Runnable::run);
  }

  /** Gives the shard's state at the end. */
  private ReplicaState appendPieces(ReplicaStore store, LongConsumer onBytes) throws IOException {
    ReplicaState state = base.getState();
    Iterator<StoredPiece> contents =
        Fetching.inOrder(history.pieces(), (Piece piece) -> archive.get(piece));
    List<LogRecord> unsynced = new ArrayList<>();
    long unsyncedBytes = 0;
    long next = store.snapshotIndex() + 1;
    for (int place = 0; place < history.pieces().size(); place++) {
      Piece piece = history.pieces().get(place);
      boolean isLast = place + 1 == history.pieces().size();
      // The next piece may be of a branch that left this one midway.
      long until = (isLast ? history.end() : history.pieces().get(place + 1).before()).getIndex();
      StoredPiece content = contents.next();
      for (; next <= until; next++) {
        StoredPiece.Entry entry = content.getEntries((int) (next - piece.before().getIndex() - 1));
        unsynced.add(
            new LogRecord(
                piece.last().getTerm(),
                next,
                entry.getIsVoters(),
                entry.getPayload().asReadOnlyByteBuffer()));
      }
      state = content.getState();
      unsyncedBytes += piece.bytes();
      if (!unsynced.isEmpty() && (isLast || unsyncedBytes >= Parts.MOST_BYTES)) {
        store.log().append(List.copyOf(unsynced));
        onBytes.accept(unsyncedBytes);
        unsynced.clear();
        unsyncedBytes = 0;
      }
    }
    return state;
  }

  /** Each file is asked for from its start to its end. */
  private final class BaseFiles implements SnapshotStore.Source {
    private final LongConsumer onBytes;
    private Iterator<byte[]> parts = Collections.emptyIterator();
    private ByteString rest = ByteString.EMPTY;

    BaseFiles(LongConsumer onBytes) {
      this.onBytes = onBytes;
    }

    @Override
    public ByteString readChunk(String name, long offset) {
      if (offset == 0) {
        parts = Fetching.inOrder(base.getFilesOrThrow(name).getDigestsList(), archive.parts()::get);
      }
      while (rest.size() < Snapshot.CHUNK_BYTES && parts.hasNext()) {
        rest = rest.concat(UnsafeByteOperations.unsafeWrap(parts.next()));
      }
      ByteString chunk = rest.substring(0, Math.min(rest.size(), Snapshot.CHUNK_BYTES));
      rest = rest.substring(chunk.size());
      onBytes.accept(chunk.size());
      return chunk;
    }

    @Override
    public RuntimeException onDamage(String problem) {
      return new UncheckedIOException(problem, new IOException(problem));
    }
  }
}
