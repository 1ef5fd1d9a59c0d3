package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Keeps the newest frames that a node's shards have pushed, as many as fit. Thread-safe. */
final class PushMemory {
  private static final int OVERHEAD_BYTES = 256;

  /** A frame, until newer ones need its room. */
  static class Kept {
    volatile @Nullable ByteString frame;
  }

  private final Queue<Kept> oldestFirst = new ArrayDeque<>();
  private long freeBytes;

  PushMemory(long bytes) {
    freeBytes = bytes;
  }

  synchronized void keep(Kept place, ByteString frame) {
    place.frame = frame;
    oldestFirst.add(place);
    freeBytes -= weight(frame);
    while (freeBytes < 0) {
      Kept oldest = oldestFirst.remove();
      freeBytes += weight(oldest.frame);
      oldest.frame = null;
    }
  }

  private static int weight(@Nullable ByteString frame) {
    return frame == null ? 0 : frame.size() + OVERHEAD_BYTES;
  }
}
