package org.chainmail.protocol.evidence;

import java.util.Optional;
import org.chainmail.protocol.Statement;

/**
 * What a member can show of its own chain, under the receipt for its head. A member who joined at a
 * checkpoint cannot show all of it.
 */
public interface Prover {
  /** What the chain held at an index up to its head. */
  Optional<PrefixProof> prove(long index);

  /** The proof for the first entry after the checkpoint. Its path holds the checkpoint's peaks. */
  default Optional<PrefixProof> earliest() {
    return Optional.empty();
  }

  /** Whether the member knows that this is not its history, even if it cannot prove that. */
  default boolean contradicts(Statement earlier) {
    return false;
  }
}
