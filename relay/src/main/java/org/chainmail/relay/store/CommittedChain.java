package org.chainmail.relay.store;

import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.storage.Changes;

/** A conversation as committed. Its state is empty if it does not exist. */
public record CommittedChain(
    ChainState state, boolean frozen, boolean keysWanted, EntryAddresses latest) {
  /** Past this many members and devices, encoding the state costs more than an entry does. */
  private static final int SMALL_STATE_ITEMS = 32;

  ChainSummary summary() {
    return new ChainSummary(state.head().index() + 1, frozen, keysWanted);
  }

  ChainRecord record() {
    boolean inline = isSmall() && !state.isEmpty();
    return new ChainRecord(summary(), latest, inline ? state.encode() : Changes.NOTHING);
  }

  boolean isSmall() {
    return items(state) <= SMALL_STATE_ITEMS;
  }

  static int heapBytes(ChainState state) {
    return 700 + 130 * items(state);
  }

  private static int items(ChainState state) {
    Access access = state.access();
    return access.members().size()
        + access.openEpochs().size()
        + access.rosterHashes().size()
        + state.seqs().size();
  }
}
