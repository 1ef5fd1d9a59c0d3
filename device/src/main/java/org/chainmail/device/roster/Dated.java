package org.chainmail.device.roster;

import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * What others have shown of when one revoked device's entries were made.
 *
 * @param witnessed the last seq that the witness dates before the revocation
 * @param builtOn the last seq on which a member built who had not heard of the revocation
 * @param presumed the last seq that changed the members, and that this device found in place
 * @param awaited the last seq for which this device has done waiting for the witness
 * @param closed whether the witness will say no more
 */
record Dated(long witnessed, long builtOn, long presumed, long awaited, boolean closed) {
  static final Dated UNKNOWN = new Dated(0, 0, 0, 0, false);

  Dated withBuiltOn(long seq) {
    return new Dated(witnessed, seq, presumed, awaited, closed);
  }

  Dated withWitnessed(long seq) {
    return new Dated(seq, builtOn, presumed, awaited, closed);
  }

  Dated withPresumed(long seq) {
    return new Dated(witnessed, builtOn, seq, awaited, closed);
  }

  Encoder write(Encoder out) {
    return out.u64(witnessed).u64(builtOn).u64(presumed).u64(awaited).bool(closed);
  }

  static Dated read(Decoder in) {
    return new Dated(in.u64(), in.u64(), in.u64(), in.u64(), in.bool());
  }
}
