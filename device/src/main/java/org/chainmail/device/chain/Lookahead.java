package org.chainmail.device.chain;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** Verifies a stretch of chain to learn its outcome, keeping only the hashes that bases need. */
public final class Lookahead {

  private final LongFunction<@Nullable Hash> earlier;
  private final NavigableMap<Long, Hash> recent = new TreeMap<>();
  private ChainState state;

  /** {@code earlier} gives the hashes through the start, or null for those that it lacks. */
  public Lookahead(ChainState start, LongFunction<@Nullable Hash> earlier) {
    this.state = start;
    this.earlier = earlier;
  }

  public ChainState state() {
    return state;
  }

  /** Missing bodies pass, since the order to erase them may lie further on. */
  public EntryPage.Verified extend(EntryPage page, Verifier verifier) throws BrokenChain {
    EntryPage.Verified verified = page.extend(state, this::hashAt, Long.MAX_VALUE, verifier);
    state = verified.state();
    verified.entries().forEach(entry -> recent.put(entry.index(), entry.hash()));
    recent.headMap(state.head().index() - Limits.BASE_REACH).clear();
    return verified;
  }

  public @Nullable Hash hashAt(long index) {
    Hash seen = recent.get(index);
    return seen == null ? earlier.apply(index) : seen;
  }
}
