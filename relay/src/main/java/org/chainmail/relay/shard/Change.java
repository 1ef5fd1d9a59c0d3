package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.util.List;
import org.chainmail.frames.HeadDigests;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.store.Saved;
import org.jspecify.annotations.Nullable;

/** One item of a {@link ShardStream}. It stands for one push. */
final class Change {
  private static final int OWN_BYTES = 192;

  /** A receipt, certificates and framing. */
  private static final int BYTES_AROUND_ENTRIES = 768;

  /** Its place in the stream of this replica. Others may count differently. */
  final long number;

  final long position;
  final long atNanos;
  final ConversationId conversation;
  final long first;
  final long last;
  final List<UserId> removed;
  private final int bytes;

  /** What it does to each recipient's digest. */
  final long digestChange;

  /** For {@link Trails}: each recipient's number, and how far back their previous change lies. */
  final long[] links;

  /** For {@link PushFrames}. */
  volatile @Nullable ByteString frame;

  Change(long number, long position, long atNanos, Saved saved, int recipients) {
    this.number = number;
    this.position = position;
    this.atNanos = atNanos;
    conversation = saved.conversation();
    first = saved.first();
    last = saved.last();
    removed = saved.removed();
    bytes = saved.bytes();
    digestChange =
        HeadDigests.of(conversation, last)
            ^ (first == 0 ? 0 : HeadDigests.of(conversation, first - 1));
    links = new long[recipients];
  }

  /** Roughly. */
  int pushBytes() {
    return bytes + BYTES_AROUND_ENTRIES;
  }

  /** Without the frame. */
  long memoryBytes() {
    return OWN_BYTES + (long) Long.BYTES * links.length;
  }
}
