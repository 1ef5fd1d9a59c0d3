package org.chainmail.relay.store;

import java.util.Arrays;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * What can be told of a conversation without decoding its state.
 *
 * @param length how many entries it has
 * @param frozen whether the relay was shown a receipt for it that it lacks
 * @param keysWanted whether a device waits for its keys
 */
public record ChainSummary(long length, boolean frozen, boolean keysWanted) {
  static final int BYTES = 10;
  static final ChainSummary NONE = new ChainSummary(0, false, false);

  Encoder write(Encoder out) {
    return out.u64(length).bool(frozen).bool(keysWanted);
  }

  static ChainSummary read(Decoder in) {
    return new ChainSummary(in.u64(), in.bool(), in.bool());
  }

  /** Reads the start of a {@link ChainRecord}. */
  static ChainSummary of(byte[] record) {
    return Decoder.whole(Arrays.copyOf(record, BYTES), "summary", ChainSummary::read);
  }
}
