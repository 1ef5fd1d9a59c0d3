package org.chainmail.device.roster;

import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * What this device can say of another's entries in one conversation, given that the other is or may
 * be revoked.
 *
 * @param lastSeq of the other's newest entry
 * @param lastIndex where that entry stands
 * @param revoked false while this device lacks a current revocation list to tell by
 * @param firstHand whether this device had been following the conversation before those entries
 */
record Sighting(
    Control.Cutoff cutoff, long lastSeq, long lastIndex, boolean revoked, boolean firstHand) {

  /** The other device's entries through a seq came before any doubt. */
  static Sighting through(long seq, long index, boolean revoked, boolean firstHand) {
    return new Sighting(
        new Control.Cutoff(seq, firstHand ? seq : 0, index), seq, index, revoked, firstHand);
  }

  Sighting withEntry(long seq, long index) {
    return new Sighting(cutoff, seq, index, revoked, firstHand);
  }

  /** On somebody else's word, which this device does not pass off as its own. */
  Sighting allStanding() {
    return new Sighting(
        new Control.Cutoff(lastSeq, cutoff.seen(), lastIndex + 1),
        lastSeq,
        lastIndex,
        revoked,
        firstHand);
  }

  Sighting asRevoked() {
    return new Sighting(cutoff, lastSeq, lastIndex, true, firstHand);
  }

  void write(Encoder out) {
    cutoff.write(out).u64(lastSeq).u64(lastIndex);
    out.bool(revoked).bool(firstHand);
  }

  static Sighting read(Decoder in) {
    return new Sighting(Control.Cutoff.read(in), in.u64(), in.u64(), in.bool(), in.bool());
  }
}
