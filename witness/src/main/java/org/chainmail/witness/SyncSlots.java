package org.chainmail.witness;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.chainmail.wire.identity.PrivateFiles;
import org.jspecify.annotations.Nullable;

/**
 * Files that each take a whole edition of the {@link JointWords}, so that several can be synced at
 * once. The one with the last synced edition is never written over. For one thread.
 */
final class SyncSlots {
  private static final int COUNT = 8;

  private final Queue<Path> free;
  private @Nullable Path held;
  private long heldEdition;

  /** What they hold must be safe elsewhere. */
  SyncSlots(Path folder) {
    free = new ArrayDeque<>(paths(folder));
  }

  static List<Path> paths(Path folder) {
    return IntStream.range(0, COUNT)
        .mapToObj(it -> folder.resolve(JointWords.NAME + "." + it))
        .toList();
  }

  boolean areAllTaken() {
    return free.isEmpty();
  }

  Path take() {
    return free.remove();
  }

  /** On any thread. */
  static void writeAndSync(Path slot, ByteString copy) throws IOException {
    boolean isNew = Files.notExists(slot);
    try (FileChannel file = FileChannel.open(slot, CREATE, WRITE)) {
      for (ByteBuffer rest = copy.asReadOnlyByteBuffer().slice(); rest.hasRemaining(); ) {
        file.write(rest, rest.position());
      }
      file.force(false);
    }
    if (isNew) {
      PrivateFiles.syncFolder(slot.toAbsolutePath().resolveSibling("."));
    }
  }

  void onSynced(Path slot, long edition) {
    if (edition < heldEdition) {
      free.add(slot);
      return;
    }
    if (held != null) {
      free.add(held);
    }
    held = slot;
    heldEdition = edition;
  }
}
