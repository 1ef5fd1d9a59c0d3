package org.chainmail.witness;

import com.google.common.collect.Comparators;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.chainmail.frames.Protos;
import org.chainmail.frames.heads.LastingChange;
import org.chainmail.protocol.Encoder;
import org.chainmail.wire.identity.PrivateFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the changes that nodes have lodged, until both owners of their conversation have stored
 * them. Receipts wait for this, and must not wait for an owner, which may be seconds behind.
 * Thread-safe.
 */
final class LodgedChanges {
  private static final Logger LOG = LoggerFactory.getLogger(LodgedChanges.class);

  /** So that a node cannot fill the disk. Days of changes fit, should both owners be down. */
  private static final int MOST_BYTES = 256 << 20;

  private static final int LEAST_FILE_BYTES = 4096;
  private static final int FILES_AT_ONCE = 32;

  /** By how many of a conversation's owners. */
  enum Stored {
    BY_NONE,
    BY_SOME,
    BY_ALL
  }

  private final Path folder;

  // Guarded by this, which is never held while the disk works.
  private final Map<Path, Long> sizes = new HashMap<>();
  private final Queue<Path> due = new ArrayDeque<>();
  private final Queue<Path> withOneOwner = new ArrayDeque<>();
  private long heldBytes;

  LodgedChanges(Path folder) throws IOException {
    PrivateFiles.createFolder(folder);
    this.folder = folder;
    for (Path file : MoreFiles.listFiles(folder)) {
      note(file, Files.size(file));
    }
  }

  synchronized boolean isFull() {
    return heldBytes > MOST_BYTES;
  }

  /** They survive a loss of power once this returns. */
  void keep(List<LastingChange> changes) throws IOException {
    byte[] all =
        new Encoder()
            .version()
            .list(changes, (it, out) -> out.blob(it.encode().toByteArray()))
            .toBytes();
    Path file = folder.resolve(UUID.randomUUID().toString());
    PrivateFiles.write(file, all);
    note(file, all.length);
  }

  private synchronized void note(Path file, long bytes) {
    long size = Math.max(bytes, LEAST_FILE_BYTES);
    sizes.put(file, size);
    heldBytes += size;
    due.add(file);
  }

  /** Call regularly. */
  void passOn(Function<LastingChange, CompletableFuture<Stored>> owners, Executor disk) {
    takeDue()
        .forEach(
            (file, isSpare) -> {
              var _ =
                  read(file).stream()
                      .map(owners)
                      .reduce(
                          CompletableFuture.completedFuture(Stored.BY_ALL),
                          (all, next) -> all.thenCombine(next, Comparators::min))
                      .thenAcceptAsync(stored -> onTried(file, stored, isSpare), disk);
            });
  }

  /** With whether one owner has it. Only one of those is tried, to see if the other is back. */
  private synchronized Map<Path, Boolean> takeDue() {
    Map<Path, Boolean> some = new LinkedHashMap<>();
    while (!due.isEmpty() && hasRoomToTry()) {
      some.put(due.remove(), false);
    }
    if (!withOneOwner.isEmpty() && hasRoomToTry()) {
      some.put(withOneOwner.remove(), true);
    }
    return some;
  }

  private boolean hasRoomToTry() {
    return sizes.size() - due.size() - withOneOwner.size() < FILES_AT_ONCE;
  }

  private void onTried(Path file, Stored stored, boolean wasSpare) {
    if (mayGo(stored) && (file.toFile().delete() || Files.notExists(file))) {
      onGone(file, wasSpare && stored == Stored.BY_ALL);
    } else {
      requeue(file, stored);
    }
  }

  /** One dead owner must not fill this, since receipts would then stop. */
  private synchronized boolean mayGo(Stored stored) {
    return stored == Stored.BY_ALL || (stored == Stored.BY_SOME && heldBytes > MOST_BYTES / 2);
  }

  private synchronized void onGone(Path file, boolean ownerIsBack) {
    heldBytes -= Objects.requireNonNull(sizes.remove(file));
    if (ownerIsBack) {
      due.addAll(withOneOwner);
      withOneOwner.clear();
    }
  }

  private synchronized void requeue(Path file, Stored stored) {
    (stored == Stored.BY_SOME ? withOneOwner : due).add(file);
  }

  private static List<LastingChange> read(Path file) {
    try {
      return PrivateFiles.read(
          file,
          "lodged changes",
          MOST_BYTES,
          in -> in.list(_ -> LastingChange.decode(Protos.bytes(in.blob()))));
    } catch (IOException e) {
      LOG.error(
          "Leaving some lodged changes to the other witnesses and the members: {}", e.getMessage());
      return List.of();
    }
  }
}
