package org.chainmail.device.heads;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.chainmail.device.chain.Chain;
import org.chainmail.device.step.Countdown;
import org.chainmail.frames.heads.PostLimits;
import org.chainmail.frames.heads.RosterChange;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Comparison;
import org.chainmail.protocol.evidence.Evidence;
import org.chainmail.protocol.evidence.HeadExchange;
import org.chainmail.protocol.evidence.Prover;
import org.chainmail.protocol.evidence.SignedHead;
import org.chainmail.wire.witness.Dossier;
import org.chainmail.wire.witness.RosterProof;

/**
 * Checks what the witness or another member shows, and tells the device what it proves. Nothing
 * that is unsigned has any effect. The witness takes nothing from a revoked key, so the evidence
 * and removals that it holds are from before.
 */
final class Examiner {
  private static final int REMEMBERED_OLD_HEADS = 1024;

  private final Chains chains;
  private final Certificate self;
  private final Trust trust;

  /** Heads from before this device's checkpoint that the relay has proved to be on its chain. */
  private final Set<Statement> provedOld = new HashSet<>();

  Examiner(Chains chains, Certificate self, Trust trust) {
    this.chains = chains;
    this.self = self;
    this.trust = trust;
  }

  HeadExchange exchange(Chain chain) {
    return exchange(chain.receipt(), index -> Reports.prove(chain, index));
  }

  HeadExchange exchange(Receipt own, Prover prover) {
    return new HeadExchange(own, prover, trust, chains::isRevoked);
  }

  void onEvidence(ConversationId conversation, ByteString encoded) {
    Evidence evidence = Evidence.decode(encoded.toByteArray());
    Optional<Chain> chain = chains.chain(conversation);
    if (chain.isEmpty() || chain.get().evidence().isPresent()) {
      return;
    }
    if (evidence.conversation().equals(conversation) && evidence.flaw(trust).isEmpty()) {
      chains.forked(evidence);
    }
  }

  /**
   * Asks the relay to prove the dossier's heads that lie before this device's checkpoint. They
   * cannot be passed over: they may be the true members', on a branch that the relay has stopped.
   */
  void proveOldHeads(ConversationId conversation, Dossier dossier, Runnable then) {
    Chain chain = chains.chain(conversation).orElse(null);
    if (chain == null || chain.firstIndex() == 0) {
      then.run();
      return;
    }
    if (provedOld.size() > REMEMBERED_OLD_HEADS) {
      provedOld.clear();
    }
    List<Receipt> unproved =
        dossier.getReceiptsList().stream()
            .limit(PostLimits.HEADS)
            .map(encoded -> Receipt.decode(encoded.toByteArray()))
            .filter(old -> old.conversation().equals(conversation))
            .filter(old -> old.head().index() < chain.firstIndex())
            .filter(old -> !provedOld.contains(old.statement()) && isCredible(old))
            .toList();
    Countdown.forEach(unproved, (old, done) -> proveOld(old, chain.receipt(), done), then);
  }

  /** A refusal leaves it unresolved. */
  private void proveOld(Receipt old, Receipt own, Runnable then) {
    chains.askRelayForProof(
        old.conversation(),
        old.head().index(),
        own.head().index(),
        proof -> {
          switch (proof.isEmpty()
              ? new Comparison.Unresolved()
              : exchange(own, _ -> proof).compare(old)) {
            case Comparison.Agreed _ -> provedOld.add(old.statement());
            case Comparison.Forked(Evidence evidence) -> chains.forked(evidence);
            case Comparison.Unresolved _, Comparison.Incomparable _ -> {}
          }
          then.run();
        });
  }

  /**
   * The heads in the dossiers that other devices of members signed, if every head in them is on
   * this device's chain. Otherwise none.
   */
  List<SignedHead> onDossiers(ConversationId conversation, List<Dossier> dossiers) {
    boolean settled = true;
    for (Dossier dossier : dossiers) {
      settled &= onDossier(conversation, dossier);
    }
    Optional<Chain> chain = chains.chain(conversation);
    if (!settled || chain.isEmpty()) {
      return List.of();
    }
    return dossiers.stream()
        .flatMap(dossier -> dossier.getSignedHeadsList().stream())
        .distinct()
        .map(encoded -> SignedHead.decode(encoded.toByteArray()))
        .filter(head -> isVoucher(head, chain.get()))
        .toList();
  }

  /** Returns whether all that it shows is on this device's chain. */
  private boolean onDossier(ConversationId conversation, Dossier dossier) {
    if (dossier.getReceiptsCount() > PostLimits.HEADS || dossier.getSignedHeadsCount() > 2) {
      throw new MalformedException("a dossier is past a limit");
    }
    Optional<RosterChange> seat = seatIn(conversation, dossier);
    boolean admitted = seat.filter(change -> change.added().contains(self.subject())).isPresent();
    if (seat.isPresent() && !admitted) {
      Receipt receipt = Receipt.decode(dossier.getSeat().getReceipt().toByteArray());
      onReceipt(receipt, seat.get().index(), false);
      return false;
    }
    boolean unseenAdmission = admitted && seat.get().index() > chains.headIndex(conversation);
    boolean settled = true;
    for (ByteString encoded : dossier.getReceiptsList()) {
      Receipt receipt = Receipt.decode(encoded.toByteArray());
      settled &=
          receipt.conversation().equals(conversation)
              && (provedOld.contains(receipt.statement())
                  || onReceipt(receipt, receipt.head().index(), unseenAdmission));
    }
    Optional<Chain> chain = chains.chain(conversation);
    return chain.isPresent() && !exposesFalseRoster(dossier, chain.get()) && settled;
  }

  /**
   * A former admin and the relay can extend the true chain with a checkpoint whose roster leaves
   * out her removal, and no head conflicts with that. But such a roster lacks every true change
   * from there on, and a receipt for the newest shows it. So no member or witness can cause this
   * alarm.
   */
  private boolean exposesFalseRoster(Dossier dossier, Chain chain) {
    long index = dossier.getNewestChange().getEntry().getIndex();
    if (index <= 0 || index >= chain.firstIndex() || !chain.roster().isVerified()) {
      return false;
    }
    ConversationId conversation = chain.receipt().conversation();
    RosterChange change = RosterChange.provedBy(dossier.getNewestChange(), conversation);
    Optional<Hash> own = chain.roster().hashAt(change.index());
    boolean held =
        own.isPresent()
            && own.equals(
                chain
                    .roster()
                    .hashAt(change.index() - 1)
                    .map(before -> Access.rosterHashAfter(before, change.head())));
    if (held
        || !change.entry().header().isLinked()
        || !isCredible(Receipt.decode(dossier.getNewestChange().getReceipt().toByteArray()))) {
      return false;
    }
    chains.contradicted(
        conversation, index, "it changed the members, and this device's checkpoint leaves it out");
    return true;
  }

  /**
   * Returns whether the receipt is on this device's chain.
   *
   * @param through how far this user may read, at most
   * @param admitted whether an entry that the device lacks is proved to admit its user
   */
  boolean onReceipt(Receipt receipt, long through, boolean admitted) {
    Chain chain = chains.chain(receipt.conversation()).orElse(null);
    Comparison comparison =
        chain == null ? new Comparison.Unresolved() : exchange(chain).compare(receipt);
    if (comparison instanceof Comparison.Forked(Evidence evidence)) {
      chains.forked(evidence);
    } else if (through > chains.headIndex(receipt.conversation())) {
      // An honest relay refuses an outsider, so only a member is owed the entries.
      boolean owed =
          admitted
              || (chain != null
                  && (chain.access().isMember(self.subject())
                      || chains.wasJoinedLater(receipt.conversation())));
      if (owed && receipt.isAuthentic(trust)) {
        chains.behind(receipt, through);
      }
    }
    return comparison instanceof Comparison.Agreed;
  }

  /** Whether another device, which belongs there, signed this head of the device's chain. */
  boolean isVoucher(SignedHead head, Chain chain) {
    return isOtherMember(head.member(), chain)
        && exchange(chain).compare(head.receipt()) instanceof Comparison.Agreed
        && head.endorsement().covers(head.statement(), trust);
  }

  boolean isOtherMember(Certificate device, Chain chain) {
    return !device.equals(self)
        && chain.access().isMember(device.subject())
        && !chain.roster().cutoffs().isUnconfirmed(device.subject())
        && !chain.access().revoked().contains(device.id())
        && !chains.isRevoked(device.id());
  }

  /** The removals in a dossier that a relay node has placed on some branch of the conversation. */
  List<RosterChange> removalsIn(ConversationId conversation, Dossier dossier) {
    return dossier.getRemovalsList().stream()
        .limit(PostLimits.REMOVALS)
        .flatMap(proof -> changeProvedBy(proof, conversation).stream())
        .toList();
  }

  /** Without those that the other owner's make needless. */
  List<Ruling> rulingsIn(ConversationId conversation, List<Dossier> dossiers) {
    List<Ruling> merged = new ArrayList<>();
    for (Dossier dossier : dossiers) {
      for (Ruling ruling : rulingsIn(conversation, dossier)) {
        if (merged.stream().noneMatch(ruling::isNeedlessBeside)) {
          merged.removeIf(ruling::displaces);
          merged.add(ruling);
        }
      }
    }
    return merged;
  }

  private List<Ruling> rulingsIn(ConversationId conversation, Dossier dossier) {
    return dossier.getRulingsList().stream()
        .limit(2 * PostLimits.SUCCESSORS + PostLimits.RULINGS)
        .flatMap(
            proof ->
                MalformedException.orEmpty(() -> Optional.of(Ruling.provedBy(proof, conversation)))
                    .stream())
        .filter(ruling -> ruling.isAuthentic(trust))
        .toList();
  }

  private Optional<RosterChange> changeProvedBy(RosterProof proof, ConversationId conversation) {
    // As if withheld: a witness must not be able to block a successor.
    return MalformedException.orEmpty(
        () ->
            Receipt.decode(proof.getReceipt().toByteArray()).isAuthentic(trust)
                ? Optional.of(RosterChange.provedBy(proof, conversation))
                : Optional.empty());
  }

  private Optional<RosterChange> seatIn(ConversationId conversation, Dossier dossier) {
    if (!dossier.hasSeat()) {
      return Optional.empty();
    }
    RosterChange change = RosterChange.provedBy(dossier.getSeat(), conversation);
    UserId user = self.subject();
    boolean sound =
        change.index() == 0
            || Receipt.decode(dossier.getSeat().getReceipt().toByteArray()).isAuthentic(trust);
    return Optional.of(change)
        .filter(_ -> sound && (change.added().contains(user) || change.removed().contains(user)));
  }

  private boolean isCredible(Receipt receipt) {
    return !chains.isRevoked(receipt.node().id()) && receipt.isAuthentic(trust);
  }
}
