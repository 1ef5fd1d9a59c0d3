package org.chainmail.protocol.evidence;

import java.util.Optional;
import org.chainmail.protocol.Hash;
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

  /**
   * What stands against agreeing with a member whose roster has this hash at an index. Hashes that
   * link up do not show that a checkpoint between the two heads is true.
   */
  default Optional<Obstacle> doubt(long index, Hash roster, boolean linked) {
    return Optional.empty();
  }

  /** Whether the member knows that this is not its history, even if it cannot prove that. */
  default boolean contradicts(Statement earlier) {
    return false;
  }
}
