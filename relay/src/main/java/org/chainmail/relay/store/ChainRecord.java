package org.chainmail.relay.store;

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

  byte[] encode() {
    Encoder out = new Encoder(128 + smallState.length);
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
