package org.chainmail.device.heads;

import java.util.Optional;
import org.chainmail.client.heads.Compared;
import org.chainmail.device.chain.Chain;
import org.chainmail.device.step.Steps;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Frontier;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.HeadCode;
import org.chainmail.protocol.evidence.HeadExchange;
import org.chainmail.protocol.evidence.Obstacle;
import org.chainmail.protocol.evidence.PrefixProof;
import org.chainmail.protocol.evidence.SignedHead;

/** A device's side of the direct exchange: it makes codes, and acts on those of others. */
record Comparer(
    Signer self, Chains chains, Examiner examiner, Confirmations confirmations, Steps steps) {
  HeadCode open(Chain chain) {
    return examiner
        .exchange(chain.receipt(), new JoinedProver(chain))
        .open(author(chain), chain.evidence());
  }

  /** Whether the code's head lies where only the relay is sure to have the proof. */
  static boolean needsRelay(Chain chain, HeadCode code) {
    return code.head().head().index() < chain.firstIndex()
        && chain.evidence().isEmpty()
        && code.reply() instanceof HeadCode.Nothing
        && prover(chain, code, Optional.empty()).prove(code.head().head().index()).isEmpty();
  }

  void requireAnothers(HeadCode code) {
    if (code.head().member().equals(self.certificate())) {
      throw new MalformedException("that is this device's own code: enter your colleague's");
    }
  }

  void catchUpWith(HeadCode code) {
    examiner.onReceipt(code.head().receipt(), code.head().head().index(), false);
  }

  Compared answer(Chain chain, HeadCode code, Optional<PrefixProof> fromRelay) {
    SignedHead theirs = code.head();
    HeadExchange exchange = examiner.exchange(chain.receipt(), prover(chain, code, fromRelay));
    Comparison verdict = exchange.judge(code);
    if (chain.evidence().isPresent()) {
      verdict = new Comparison.Forked(chain.evidence().get());
    } else {
      requireConsistent(verdict, theirs, exchange, chain);
      act(verdict, theirs, chain);
    }
    // A side that was told of agreement must still hear of a fork.
    boolean theyKnow =
        verdict instanceof Comparison.Forked
            ? code.reply() instanceof HeadCode.Accusation
            : !(verdict instanceof Comparison.Unresolved)
                && code.rest().settledWith().equals(Optional.of(self.certificate().id()));
    return new Compared(
        verdict,
        exchange.reply(author(chain), code, verdict),
        theyKnow,
        theirs.member(),
        relationOf(theirs.member(), chain),
        chain.receipt().head().index(),
        theirs.head().index());
  }

  /** Whether it accuses the relay, from a head that this device has yet to check. */
  static boolean accusesFromAhead(Chain chain, HeadCode code) {
    return code.head().head().index() > chain.receipt().head().index()
        && chain.evidence().isEmpty()
        && code.reply() instanceof HeadCode.Excuse(Obstacle obstacle)
        && obstacle.isAlarming();
  }

  /**
   * A receipt names a chain and its checkpoint, and those fix the roster. So no relay can have
   * shown other members to someone whose receipt is for this device's own history.
   */
  private static void requireConsistent(
      Comparison verdict, SignedHead theirs, HeadExchange exchange, Chain chain) {
    if (verdict.equals(new Comparison.Incomparable(Obstacle.DIFFERENT_MEMBERS))
        && knowsStateAt(theirs.head().index(), chain)
        && !chain.contradicts(theirs.statement())
        && exchange.compare(theirs.receipt()) instanceof Comparison.Agreed) {
      throw new MalformedException(
          "the code names other members than its own receipt does, so that device of %s is faulty or modified"
              .formatted(theirs.member().subject()));
    }
  }

  /**
   * Just past a joiner's checkpoint, entries may name an earlier one, and so fit a false one too.
   */
  private static boolean knowsStateAt(long index, Chain chain) {
    long first = chain.firstIndex();
    return index >= first
        && chain.roster().hashAt(index).isPresent()
        && (first == 0
            || index - first >= Limits.BASE_REACH
            || chain.receipt().head().index() - index < Limits.BASE_REACH);
  }

  private static JoinedProver prover(Chain chain, HeadCode code, Optional<PrefixProof> fromRelay) {
    Frontier borrowed = code.edgeProof().before(code.head().statement()).orElse(Frontier.EMPTY);
    return new JoinedProver(chain, borrowed, fromRelay);
  }

  private void act(Comparison verdict, SignedHead theirs, Chain chain) {
    ConversationId conversation = chain.receipt().conversation();
    long index = theirs.head().index();
    switch (verdict) {
      case Comparison.Forked(Evidence evidence) -> chains.forked(evidence);
      case Comparison.Agreed(Head through) -> confirm(theirs, through, chain);
      case Comparison.Unresolved _ -> confirmations.withdraw(conversation);
      case Comparison.Incomparable(Obstacle obstacle) -> {
        confirmations.withdraw(conversation);
        alarm(obstacle, theirs, chain);
        if (obstacle == Obstacle.JOINED_LATER && index < chain.firstIndex()) {
          chains.unproved(theirs.receipt());
        }
      }
    }
    if (index > chain.receipt().head().index()) {
      examiner.onReceipt(theirs.receipt(), index, false);
    }
  }

  /** On the device's own finding, or on the signed word of a member. An outsider's is worthless. */
  private void alarm(Obstacle obstacle, SignedHead theirs, Chain chain) {
    ConversationId conversation = chain.receipt().conversation();
    long index = Math.min(theirs.head().index(), chain.receipt().head().index());
    if (obstacle != Obstacle.REVOKED_NODE && chain.contradicts(theirs.statement())) {
      chains.contradicted(conversation, index, "a receipt for it is for another history");
    } else if (obstacle.isAlarming() && examiner.isOtherMember(theirs.member(), chain)) {
      chains.contradicted(
          conversation,
          index,
          "a device of %s has other members or messages there"
              .formatted(theirs.member().subject()));
    }
  }

  private void confirm(SignedHead theirs, Head through, Chain chain) {
    if (examiner.isOtherMember(theirs.member(), chain)) {
      if (through.equals(theirs.head())) {
        chains.corroborated(theirs);
      }
      confirmations.put(theirs, through.index(), steps.nowMillis());
    }
  }

  private Compared.Relation relationOf(Certificate device, Chain chain) {
    if (device.subject().equals(self.certificate().subject())) {
      return Compared.Relation.OWN_DEVICE;
    }
    return examiner.isOtherMember(device, chain)
        ? Compared.Relation.COLLEAGUE
        : Compared.Relation.OUTSIDER;
  }

  private HeadExchange.Author author(Chain chain) {
    return new HeadExchange.Author(self, steps.wallMillis(), chain.access());
  }
}
