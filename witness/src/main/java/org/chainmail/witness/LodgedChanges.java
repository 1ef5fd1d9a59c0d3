package org.chainmail.witness;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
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
 * Holds the changes that nodes have lodged, until an owner of their conversation has stored them.
 * Receipts wait for this, and must not wait for an owner, which may be seconds behind. Thread-safe.
 */
final class LodgedChanges {
  private static final Logger LOG = LoggerFactory.getLogger(LodgedChanges.class);

  /** So that a node cannot fill the disk. Days of changes fit, should both owners be down. */
  private static final int MOST_BYTES = 256 << 20;

  private static final int LEAST_FILE_BYTES = 4096;
  private static final int FILES_AT_ONCE = 32;

  private final Path folder;

  // Guarded by this, which is never held while the disk works.
  private final Map<Path, Long> sizes = new HashMap<>();
  private final Queue<Path> due = new ArrayDeque<>();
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

  /**
   * Call regularly.
   *
   * @param owners gives whether one of them has stored a change
   */
  void passOn(Function<LastingChange, CompletableFuture<Boolean>> owners, Executor disk) {
    for (Path file : takeDue()) {
      var _ =
          read(file).stream()
              .map(owners)
              .reduce(
                  CompletableFuture.completedFuture(true),
                  (all, next) -> all.thenCombine(next, Boolean::logicalAnd))
              .thenAcceptAsync(
                  stored ->
                      onTried(file, stored && (file.toFile().delete() || Files.notExists(file))),
                  disk);
    }
  }

  private synchronized List<Path> takeDue() {
    List<Path> some = new ArrayList<>();
    while (!due.isEmpty() && sizes.size() - due.size() < FILES_AT_ONCE) {
      some.add(due.remove());
    }
    return some;
  }

  private synchronized void onTried(Path file, boolean isGone) {
    if (isGone) {
      heldBytes -= Objects.requireNonNull(sizes.remove(file));
    } else {
      due.add(file);
    }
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
