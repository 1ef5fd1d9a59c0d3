package org.chainmail.lab.bench.worker;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.zip.CRC32C;
import org.chainmail.lab.bench.preload.Advance;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one copy of the frames that several devices of this process are sent at about one time. A
 * newer one displaces an older. Thread-safe.
 */
final class SharedFrames {
  /** Enough to outlast the stall of a link. A larger table would burden the collector. */
  private static final int PLACES = 1 << 12;

  /** Shorter frames, such as the answers to pings, would only displace pushes. */
  private static final int LEAST_BYTES = 128;

  /** What a frame did on the first device that verified and read it. */
  record Push(Advance advance, List<Shown> messages) {}

  static final class Frame {
    /** They must not be changed. */
    final byte[] bytes;

    final int kind;
    volatile @Nullable Push push;

    Frame(ByteBuffer content) {
      bytes = new byte[content.remaining()];
      content.get(content.position(), bytes);
      kind = FrameCounts.kindOf(bytes);
    }
  }

  private final AtomicReferenceArray<@Nullable Frame> table = new AtomicReferenceArray<>(PLACES);

  Frame share(ByteBuffer content) {
    if (content.remaining() < LEAST_BYTES) {
      return new Frame(content);
    }
    CRC32C sum = new CRC32C();
    sum.update(content.duplicate());
    int place = (int) sum.getValue() & (PLACES - 1);
    Frame known = table.get(place);
    if (known != null && ByteBuffer.wrap(known.bytes).equals(content)) {
      return known;
    }
    Frame added = new Frame(content);
    table.set(place, added);
    return added;
  }
}
