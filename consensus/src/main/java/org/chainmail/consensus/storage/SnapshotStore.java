package org.chainmail.consensus.storage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.chainmail.consensus.peer.Manifest;
import org.chainmail.consensus.peer.SnapshotFile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's newest snapshot, and older ones for as long as somebody reads them. Thread-safe, but
 * only one snapshot may be saved or downloaded at a time.
 */
public final class SnapshotStore {
  private static final String SAVING = "saving";
  private static final String DOWNLOADING = "downloading";
  private static final Logger log = LoggerFactory.getLogger(SnapshotStore.class);

  /** Fills a folder that does not exist yet. */
  public interface Saver {
    void save(Path newFolder) throws IOException;
  }

  /** Another node's snapshot. Its failures are unchecked, to tell them from our own disk's. */
  public interface Source {
    ByteString readChunk(String name, long offset);

    /** From how many threads it may be read, each with a file of its own. */
    default int filesAtOnce() {
      return 1;
    }

    /** Throws unless the disk has room for so much more. */
    default void requireRoom(long bytes) {}

    /** What arrived is not sound. */
    RuntimeException onDamage(String problem);
  }

  private final Path folder;
  private final Executor deletions;
  private final Multiset<Snapshot> holds = HashMultiset.create();
  private volatile @Nullable Snapshot newest;
  private boolean closed;

  SnapshotStore(Path folder, Executor background) throws IOException {
    this.folder = folder;
    this.deletions = MoreExecutors.newSequentialExecutor(background);
    Disk.createFolder(folder);
    Disk.sweep(folder);
    for (Path found : Disk.list(folder).reversed()) {
      if (newest == null && Disk.name(found).matches("\\d+")) {
        newest =
            new Snapshot(found, Disk.read(found.resolve(Snapshot.MANIFEST), Manifest.parser()));
        holds.add(newest);
      } else if (!Disk.name(found).equals(DOWNLOADING)) {
        Disk.delete(found);
      }
    }
  }

  /** Of the newest snapshot, and empty if there is none. */
  public Manifest manifest() {
    Snapshot current = newest;
    return current == null ? Manifest.getDefaultInstance() : current.manifest();
  }

  /** Keeps the newest snapshot, if any, on the disk until it is released. */
  public synchronized @Nullable Snapshot hold() {
    if (newest != null) {
      holds.add(newest);
    }
    return newest;
  }

  /** Likewise for the one with this index, if it is still there. */
  public synchronized @Nullable Snapshot hold(long index) {
    Snapshot found = holds.stream().filter(held -> held.index() == index).findAny().orElse(null);
    if (found != null) {
      holds.add(found);
    }
    return found;
  }

  public synchronized void release(Snapshot snapshot) {
    if (holds.remove(snapshot, 1) == 1 && !closed) {
      deletions.execute(
          () -> {
            try {
              Disk.delete(snapshot.folder());
            } catch (IOException e) {
              log.warn("Could not delete {}: {}", snapshot.folder(), e.toString());
            }
          });
    }
  }

  /** Waits for the deletions under way. Whatever is released later is deleted at the next start. */
  void close() {
    synchronized (this) {
      closed = true;
    }
    CompletableFuture.runAsync(() -> {}, deletions).join();
  }

  /** The size of the newest snapshot. */
  long bytes() {
    return manifest().getFilesList().stream().mapToLong(SnapshotFile::getSize).sum();
  }

  /** Adds the saver's files to the manifest, and makes the result the newest snapshot. */
  public void save(Manifest withoutFiles, Saver saver, Snapshot.Check contents) throws IOException {
    Path draft = folder.resolve(SAVING);
    Disk.delete(draft);
    dropDownload();
    Files.createDirectory(draft);
    Path files = draft.resolve(Snapshot.FILES);
    saver.save(files);
    Snapshot saved =
        new Snapshot(
            draft,
            withoutFiles.toBuilder().addAllFiles(Snapshot.describeAll(files, newest)).build());
    // After the manifest's checksums are taken, so that one or the other covers any moment.
    saved.checkNewerThan(newest, contents);
    commit(saved);
  }

  /** Fetches only the files that neither an interrupted download nor the last snapshot holds. */
  public void download(Manifest manifest, Source source, Snapshot.Check contents)
      throws IOException {
    Snapshot draft = new Snapshot(folder.resolve(DOWNLOADING), manifest);
    Path earlier = draft.folder().resolve("earlier");
    if (Files.exists(draft.files())) {
      Disk.delete(earlier);
      Disk.rename(draft.files(), earlier);
    }
    Files.createDirectories(draft.files());
    Snapshot last = newest;
    List<Path> atHand = last == null ? List.of(earlier) : List.of(earlier, last.files());
    List<SnapshotFile> missing = new ArrayList<>();
    for (SnapshotFile file : manifest.getFilesList()) {
      if (!linkFromAny(atHand, file, Snapshot.placeFor(draft.files(), file))) {
        missing.add(file);
      }
    }
    Disk.delete(earlier);
    source.requireRoom(missing.stream().mapToLong(SnapshotFile::getSize).sum());
    new FileFetcher(source, draft.files(), missing).fetchAll();
    try {
      draft.checkNewerThan(null, contents);
    } catch (DamageException e) {
      throw source.onDamage(String.valueOf(e.getMessage()));
    }
    commit(draft);
  }

  /** Gives back the room that an unfinished download takes. */
  public void dropDownload() throws IOException {
    Disk.delete(folder.resolve(DOWNLOADING));
  }

  private static boolean linkFromAny(List<Path> folders, SnapshotFile file, Path link)
      throws IOException {
    for (Path files : folders) {
      if (Snapshot.holdsIntact(files, file)) {
        Disk.sync(Files.createLink(link, files.resolve(file.getName())));
        return true;
      }
    }
    return false;
  }

  private void commit(Snapshot draft) throws IOException {
    if (draft.index() <= manifest().getPosition().getIndex()) {
      Disk.delete(draft.folder());
      return;
    }
    draft.seal();
    Snapshot committed = new Snapshot(folderOf(folder, draft.index()), draft.manifest());
    Disk.rename(draft.folder(), committed.folder());
    synchronized (this) {
      Snapshot replaced = newest;
      newest = committed;
      holds.add(committed);
      if (replaced != null) {
        release(replaced);
      }
    }
  }

  static Path folderOf(Path snapshots, long index) {
    return snapshots.resolve(String.format(Locale.ROOT, "%020d", index));
  }
}
