package org.chainmail.protocol.evidence;

import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;

/** Whether two receipts lie on one chain. */
public sealed interface Comparison {
  /** They do, and so their holders have the same history through the lower of them. */
  record Agreed(Head through) implements Comparison {}

  record Forked(Evidence evidence) implements Comparison {}

  /** Not known yet. An absent or bad proof leads here, and is held against nobody. */
  record Unresolved() implements Comparison {}

  /** Two members cannot settle it between them. Only a direct exchange gives this. */
  record Incomparable(Obstacle obstacle) implements Comparison {}

  /**
   * Compares two receipts, in either order. It checks no signature.
   *
   * @param proof what the longer chain held at the shorter one's index, if that is known
   */
  static Comparison of(Receipt one, Receipt other, Optional<PrefixProof> proof) {
    if (one.head().index() > other.head().index()) {
      return of(other, one, proof);
    }
    Statement shorter = one.statement();
    Statement longer = other.statement();
    if (!shorter.conversation().equals(longer.conversation())) {
      return new Unresolved();
    }
    if (shorter.equals(longer)) {
      return new Agreed(shorter.head());
    }
    long index = shorter.head().index();
    boolean checkpointsClash =
        ChainState.checkpointIndex(index) == ChainState.checkpointIndex(longer.head().index())
            && !shorter.checkpoint().equals(longer.checkpoint());
    if (index == longer.head().index() || checkpointsClash) {
      return new Forked(new Evidence(one, other, List.of()));
    }
    Optional<Hash> root =
        proof.filter(p -> p.earlier().index() == index).flatMap(p -> p.earlierRoot(longer));
    if (root.isEmpty()) {
      return new Unresolved();
    }
    return root.get().equals(shorter.root()) && proof.orElseThrow().earlier().equals(shorter.head())
        ? new Agreed(shorter.head())
        : new Forked(new Evidence(one, other, List.of(proof.orElseThrow())));
  }
}
