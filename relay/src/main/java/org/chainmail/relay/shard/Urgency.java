package org.chainmail.relay.shard;

import com.google.protobuf.ByteString;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;
import org.chainmail.protocol.ChainState;
import org.chainmail.wire.relay.Append;

/**
 * Which runs should not wait for the {@link Pace}. They are few of the messages and nearly all of
 * the slow deliveries: those in a race, foundings, behind which a first message waits, and those in
 * a wide conversation, where anybody else who posts before the delivery loses a race.
 *
 * <p>It tells them by their frames alone, so that the sequencer is woken for these and sleeps
 * through the rest. It forgets and confuses conversations now and then, which costs only a wait or
 * a waking. Thread-safe.
 */
final class Urgency {
  private static final int WIDE_MEMBERS = 64;
  private static final int MOST_WIDE = 10_000;
  private static final int PLACES = 1 << 14;

  private final Set<ByteString> wide = ConcurrentHashMap.newKeySet();

  /** A conversation's hash code, above the low bits of its first free index. */
  private final AtomicLongArray free = new AtomicLongArray(PLACES);

  static boolean isUrgent(PendingChain chain) {
    return chain.hasRaced() || chain.state().head().index() == 0 || isWide(chain.state());
  }

  private static boolean isWide(ChainState state) {
    return state.access().members().size() >= WIDE_MEMBERS;
  }

  void note(PendingChain chain) {
    if (isWide(chain.state()) && wide.add(chain.id()) && wide.size() > MOST_WIDE) {
      wide.clear();
    }
    int code = chain.id().hashCode();
    // While some hold offers, no position is free.
    int index = chain.isContended() ? -1 : (int) (chain.state().head().index() + 1);
    free.setOpaque(code & (PLACES - 1), ((long) code << 32) | Integer.toUnsignedLong(index));
  }

  boolean isUrgent(Append run) {
    int code = run.getConversation().hashCode();
    long word = free.getOpaque(code & (PLACES - 1));
    boolean loses =
        (int) (word >>> 32) == code
            && Integer.compareUnsigned((int) run.getIndex(), (int) word) < 0;
    return loses || run.getIndex() == 0 || wide.contains(run.getConversation());
  }
}
