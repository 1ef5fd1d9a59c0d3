package org.chainmail.protocol.evidence;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;

/**
 * One member's side of the exchange: head, head, proof. Whoever is further ahead proves its hash at
 * the other's index, and both reach the same verdict with no help from the relay.
 *
 * @param own the receipt for this member's verified head
 * @param revoked whether the authority has revoked the certificate with this id
 */
public record HeadExchange(Receipt own, Prover prover, Trust trust, Predicate<Hash> revoked) {
  /** Who signs this side's codes, when, and its roster at its head. */
  public record Author(Signer signer, long nowMillis, Access access) {}

  /** The first code, or any later one of a member who holds evidence. */
  public HeadCode open(Author author, Optional<Evidence> held) {
    HeadCode.Reply reply =
        held.<HeadCode.Reply>map(HeadCode.Accusation::new).orElse(new HeadCode.Nothing());
    return sign(author, edge(), reply, Optional.empty());
  }

  /**
   * Unresolved only if the other side is ahead and has yet to answer. Throws {@link
   * MalformedException} for a code that is forged, or for another conversation.
   */
  public Comparison judge(HeadCode code) {
    if (!code.conversation().equals(own.conversation())) {
      throw new MalformedException("the head code is for another conversation");
    }
    if (!code.isAuthentic(trust)) {
      throw new MalformedException("the head code is altered, or from another organisation");
    }
    if (code.reply() instanceof HeadCode.Accusation(Evidence evidence)
        && evidence.conversation().equals(own.conversation())
        && evidence.flaw(trust, revoked).isEmpty()) {
      return new Comparison.Forked(evidence);
    }
    Receipt theirs = code.head().receipt();
    boolean accusesRevokedKey =
        code.reply() instanceof HeadCode.Accusation(Evidence evidence)
            && evidence.conversation().equals(own.conversation())
            && evidence.flaw(trust).isEmpty();
    if (accusesRevokedKey || revoked.test(theirs.node().id()) || revoked.test(own.node().id())) {
      return new Comparison.Incomparable(Obstacle.REVOKED_NODE);
    }
    Comparison verdict = compare(theirs);
    long index = theirs.head().index();
    if (verdict instanceof Comparison.Unresolved) {
      verdict = byTheirReply(code);
    }
    if (verdict instanceof Comparison.Unresolved && index < own.head().index()) {
      verdict = withoutProof(code);
    }
    if (verdict instanceof Comparison.Forked || index > own.head().index()) {
      return verdict;
    }
    Optional<Obstacle> doubt = prover.doubt(index, code.rest().roster(), code.rest().linked());
    return doubt.isPresent() && (doubt.get().isAlarming() || verdict instanceof Comparison.Agreed)
        ? new Comparison.Incomparable(doubt.get())
        : verdict;
  }

  /** The code that lets the other side reach the same verdict, or help this one to. */
  public HeadCode reply(Author author, HeadCode code, Comparison verdict) {
    Receipt theirs = code.head().receipt();
    HeadCode.Reply reply =
        switch (verdict) {
          case Comparison.Forked(Evidence evidence) -> new HeadCode.Accusation(evidence);
          case Comparison.Incomparable(Obstacle obstacle) -> new HeadCode.Excuse(obstacle);
          case Comparison.Agreed _, Comparison.Unresolved _ ->
              proofFor(theirs)
                  .<HeadCode.Reply>map(proof -> new HeadCode.Proof(theirs, proof))
                  .orElse(new HeadCode.Nothing());
        };
    // Only a question needs the edge, and a shorter code is easier to scan.
    return verdict instanceof Comparison.Unresolved
        ? sign(author, edge(), reply, Optional.empty())
        : sign(author, List.of(), reply, Optional.of(code.head().member().id()));
  }

  /** Compares any receipt with this member's chain. One that is not credible resolves nothing. */
  public Comparison compare(Receipt receipt) {
    return isCredible(receipt) && !revoked.test(own.node().id())
        ? Comparison.of(own, receipt, proofFor(receipt))
        : new Comparison.Unresolved();
  }

  private Comparison byTheirReply(HeadCode code) {
    return switch (code.reply()) {
      case HeadCode.Proof(Receipt asked, PrefixProof proof) -> {
        // Their proof speaks for us only if the receipt that it answers is on our chain.
        Comparison ours = compare(asked);
        yield ours instanceof Comparison.Agreed && asked.head().index() <= own.head().index()
            ? Comparison.of(asked, code.head().receipt(), Optional.of(proof))
            : ours instanceof Comparison.Forked ? ours : new Comparison.Unresolved();
      }
      case HeadCode.Excuse(Obstacle obstacle) -> new Comparison.Incomparable(obstacle);
      case HeadCode.Nothing _, HeadCode.Accusation _ -> new Comparison.Unresolved();
    };
  }

  /** This side is ahead, and cannot prove what it held at the other's index. */
  private Comparison withoutProof(HeadCode code) {
    Receipt theirs = code.head().receipt();
    Optional<Evidence> clash =
        prover
            .earliest()
            .map(proof -> new Evidence(theirs, own, List.of(code.edgeProof(), proof)))
            .filter(Evidence::showsContradiction);
    if (clash.isPresent()) {
      return new Comparison.Forked(clash.get());
    }
    return new Comparison.Incomparable(
        prover.contradicts(theirs.statement())
            ? Obstacle.UNPROVABLE_DIFFERENCE
            : Obstacle.JOINED_LATER);
  }

  private HeadCode sign(
      Author author, List<Hash> edge, HeadCode.Reply reply, Optional<Hash> settledWith) {
    HeadCode.Rest rest =
        new HeadCode.Rest(
            author.access.rosterHash(), author.access.isLinked(), edge, reply, settledWith);
    return HeadCode.sign(own, rest, author.signer, author.nowMillis);
  }

  private List<Hash> edge() {
    return prover.prove(own.head().index()).map(PrefixProof::path).orElse(List.of());
  }

  private boolean isCredible(Receipt receipt) {
    return !revoked.test(receipt.node().id()) && receipt.isAuthentic(trust);
  }

  private Optional<PrefixProof> proofFor(Receipt receipt) {
    long index = receipt.head().index();
    return index < own.head().index() ? prover.prove(index) : Optional.empty();
  }
}
