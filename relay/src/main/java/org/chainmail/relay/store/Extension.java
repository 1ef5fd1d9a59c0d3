package org.chainmail.relay.store;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.protocol.ChainRules;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Fault;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.History;
import org.chainmail.protocol.Verdict;

/** What a run of entries would do to a chain. */
public sealed interface Extension {
  /** These very entries extend the chain after this head. There is one step for each. */
  record Fits(Head previous, List<Entry> entries, List<Verdict.Extends> steps)
      implements Extension {
    public ChainState state() {
      return steps.getLast().state();
    }
  }

  record Breaks(Fault fault) implements Extension {}

  /** Runs the chain's rules over entries whose signatures were checked at the gateway. */
  static Extension of(ChainState state, List<Entry> entries, History history) {
    return of(state, entries, history, 0);
  }

  /** Messages before {@code erasedBefore} may lack their bodies. */
  static Extension of(ChainState state, List<Entry> entries, History history, long erasedBefore) {
    List<Verdict.Extends> steps = new ArrayList<>(entries.size());
    long first = state.head().index() + 1;
    History withRun =
        new History() {
          @Override
          public Hash hashAt(long index) {
            return index < first
                ? history.hashAt(index)
                : steps.get((int) (index - first)).link().hash();
          }

          @Override
          public long erasedBefore() {
            return erasedBefore;
          }
        };
    ChainState current = state;
    for (Entry entry : entries) {
      switch (ChainRules.extendUnsigned(current, entry, withRun)) {
        case Verdict.Extends step -> {
          steps.add(step);
          current = step.state();
        }
        case Verdict.BrokenLink broken -> {
          return new Breaks(broken.fault());
        }
      }
    }
    return new Fits(state.head(), entries, steps);
  }
}
