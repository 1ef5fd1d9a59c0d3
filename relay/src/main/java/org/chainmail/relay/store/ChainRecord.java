package org.chainmail.relay.store;

import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.storage.Changes;
import org.jspecify.annotations.Nullable;

/**
 * What is rewritten whenever a conversation changes.
 *
 * @param smallState its encoded state, or no bytes if that is empty or large
 */
@SuppressWarnings("ArrayRecordComponent")
record ChainRecord(ChainSummary summary, EntryAddresses latest, byte[] smallState) {
  static final ChainRecord NONE =
      new ChainRecord(ChainSummary.NONE, EntryAddresses.NONE, Changes.NOTHING);

  /** Past this many members and devices, encoding the state costs more than an entry does. */
  private static final int SMALL_STATE_ITEMS = 32;

  static boolean canHold(ChainState state) {
    return items(state) <= SMALL_STATE_ITEMS;
  }

  static int items(ChainState state) {
    Access access = state.access();
    return access.members().size()
        + access.openEpochs().size()
        + access.rosterHashes().size()
        + state.seqs().size();
  }

  boolean isLarge() {
    return smallState.length == 0 && summary.length() > 0;
  }

  byte[] encode() {
    Encoder out = new Encoder(ChainSummary.BYTES + latest.bytes() + Integer.BYTES + smallState.length);
    return latest.write(summary.write(out)).blob(smallState).toBytes();
  }

  static ChainRecord decode(byte @Nullable [] record) {
    return record == null
        ? NONE
        : Decoder.whole(
            record,
            "conversation's record",
            in -> new ChainRecord(ChainSummary.read(in), EntryAddresses.read(in), in.blob()));
  }
}
