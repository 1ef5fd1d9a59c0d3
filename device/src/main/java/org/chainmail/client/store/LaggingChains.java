package org.chainmail.client.store;

import java.util.List;
import java.util.function.LongFunction;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.MalformedException;

/**
 * A ward's state is some 50 KB, so a store does not write it with every message. What it has
 * written may lag, and is brought up to date from the entries after it.
 */
public final class LaggingChains {
  /** One with no more members and senders than this never lags. */
  private static final int SMALL_CHAIN = 32;

  private static final int LONGEST_LAG = 32;

  private LaggingChains() {}

  /**
   * Whether the stored state, with the entries after it, will give the new one as it did the old.
   */
  @SuppressWarnings("ReferenceEquality") // Each is the same object until it changes.
  public static boolean mayStay(ChainState before, ChainState after) {
    return before == after
        || (isLarge(before)
            && before.access() == after.access()
            && before.head().index() / LONGEST_LAG == after.head().index() / LONGEST_LAG);
  }

  /** {@code entriesFrom} gives the stored entries from an index through the head. */
  public static ChainState upToDate(
      ChainState stored, long head, LongFunction<List<StoredEntry>> entriesFrom) {
    if (!isLarge(stored)) {
      return stored;
    }
    ChainState chain = stored;
    for (StoredEntry later : entriesFrom.apply(stored.head().index() + 1)) {
      chain = chain.afterVerified(later.entry().header(), later.link());
    }
    if (chain.head().index() != head) {
      throw new MalformedException("a view lacks some of its newest entries");
    }
    return chain;
  }

  private static boolean isLarge(ChainState chain) {
    return chain.access().members().size() + chain.seqs().size() > SMALL_CHAIN;
  }
}
