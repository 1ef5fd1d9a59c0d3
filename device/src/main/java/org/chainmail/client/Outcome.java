package org.chainmail.client;

import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Receipt;

/** Where a send stands. Saved and refused are final. */
public sealed interface Outcome {
  Outcome PENDING = new Pending();

  /**
   * Not known yet. It may already be saved, so typing it again could post it twice. If it can never
   * be known, the device stops trying and leaves a {@link Notice}.
   */
  record Pending() implements Outcome {}

  /** It is at this index for good. The receipt is for a chain that passes through it. */
  record Saved(long index, Hash hash, Receipt receipt) implements Outcome {}

  /** It is not on the chain, and never can be. */
  record Refused(Refusal reason) implements Outcome {}
}
