package org.chainmail.device.heads;

import java.util.NoSuchElementException;
import java.util.Optional;
import org.chainmail.device.chain.Chain;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Merkle;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.evidence.Obstacle;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.Prover;

/**
 * Proves what a chain held, as far back as the device can. Before the checkpoint that it joined at
 * it has no Merkle tree. It rebuilds what its older entries give, borrows the rest from the other
 * member, and believes the result only if that leads to its own receipt.
 *
 * @param borrowed the other member's tree just before its head, or the empty one
 * @param relays what the relay gave as a proof, if it was asked
 */
record JoinedProver(Chain chain, Frontier borrowed, Optional<PrefixProof> relays)
    implements Prover {
  /** Larger subtrees would hold the device's thread for many seconds. */
  private static final int HIGHEST_REBUILT_LEVEL = 16;

  JoinedProver(Chain chain) {
    this(chain, Frontier.EMPTY, Optional.empty());
  }

  @Override
  public Optional<PrefixProof> prove(long index) {
    if (index >= chain.firstIndex()) {
      return build(index, chain.tree());
    }
    return relays
        .filter(proof -> proof.earlier().index() == index && holds(proof))
        .or(() -> build(index, this::subtree).filter(this::holds));
  }

  @Override
  public Optional<PrefixProof> earliest() {
    return prove(chain.firstIndex());
  }

  @Override
  public Optional<Obstacle> doubt(long index, Hash roster, boolean linked) {
    Optional<Hash> own = chain.roster().hashAt(index);
    if (own.isEmpty() && linked && chain.roster().isVerified()) {
      // A verified roster holds every link, and this one has none so early.
      return Optional.of(Obstacle.DIFFERENT_MEMBERS);
    }
    if (own.isEmpty()) {
      return Optional.of(Obstacle.JOINED_LATER).filter(_ -> index < chain.firstIndex());
    }
    return Optional.of(Obstacle.DIFFERENT_MEMBERS).filter(_ -> !own.get().equals(roster));
  }

  @Override
  public boolean contradicts(Statement earlier) {
    return chain.contradicts(earlier);
  }

  private Optional<PrefixProof> build(long index, Merkle.Subtrees tree) {
    Head head = chain.receipt().head();
    if (index > head.index()) {
      return Optional.empty();
    }
    try {
      return Optional.of(PrefixProof.of(new Head(index, chain.link(index).hash()), head, tree));
    } catch (NoSuchElementException e) {
      return Optional.empty(); // The device lacks an entry that the path needs.
    }
  }

  private boolean holds(PrefixProof proof) {
    return chain.receipt().statement().includes(proof.earlier(), proof.path());
  }

  private Hash subtree(int level, long end) {
    if (end > chain.firstIndex() || Frontier.isPeak(chain.firstIndex(), level, end)) {
      return chain.tree().root(level, end);
    }
    long start = end - (1L << level);
    if (start < chain.oldestIndex() || level > HIGHEST_REBUILT_LEVEL) {
      return borrowed.peak(level, end);
    }
    Frontier rebuilt = Frontier.EMPTY;
    for (long index = start; index < end; index++) {
      rebuilt = rebuilt.plus(chain.link(index).hash());
    }
    return rebuilt.root();
  }
}
