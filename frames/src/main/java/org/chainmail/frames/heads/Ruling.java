package org.chainmail.frames.heads;

import java.util.List;
import java.util.Optional;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Trust;
import org.chainmail.wire.relay.ProvenEntry;
import org.chainmail.wire.witness.RosterProof;

/**
 * A saved entry that must outlast a restore, other than a change of members: a legal hold, its
 * lifting (at level 3), an order to erase, or the founding of a successor.
 *
 * @param path from the entry to the receipt's root
 * @param grounds of an order to erase, which only the shard that is to obey it checks
 */
public record Ruling(
    Head previous, Entry entry, List<Hash> path, Receipt receipt, LateErasure.Grounds grounds) {
  /** The conversation that it rules on, which for a founding is the predecessor. */
  public static Optional<ConversationId> subjectOf(Entry entry) {
    if (entry.header().kind() == Kind.MESSAGE) {
      return Optional.empty();
    }
    return switch (Control.of(entry)) {
      case Control.Hold _ -> Optional.of(entry.header().conversation());
      case Control.Erase _ -> Optional.of(entry.header().conversation());
      case Control.EraseEarlier _ -> Optional.of(entry.header().conversation());
      case Control.Found found when entry.isFounding() ->
          found.predecessor().map(Control.Predecessor::conversation);
      default -> Optional.empty();
    };
  }

  /**
   * Checks no signature.
   *
   * @throws MalformedException unless it is a ruling on the conversation, under its receipt
   */
  public static Ruling provedBy(RosterProof proof, ConversationId subject) {
    Receipt receipt = Receipt.decode(proof.getReceipt().toByteArray());
    ProvenEntry proven = proof.getEntry();
    Ruling ruling =
        new Ruling(
            Protos.headBefore(proven.getIndex(), proven.getPrevious()),
            Entry.decode(receipt.conversation(), proven.getEntry().toByteArray()),
            Protos.hashes(proven.getPathList()),
            receipt,
            groundsIn(proof));
    if (!subjectOf(ruling.entry).equals(Optional.of(subject))
        || !receipt.statement().includes(ruling.head(), ruling.path)) {
      throw new MalformedException("the entry is not proved to rule on this conversation");
    }
    return ruling;
  }

  private static LateErasure.Grounds groundsIn(RosterProof proof) {
    if (proof.getGrounds().size() > PostLimits.GROUNDS_BYTES) {
      throw new MalformedException("the grounds of an order are past their limit");
    }
    return proof.getGrounds().isEmpty()
        ? LateErasure.Grounds.NONE
        : LateErasure.Grounds.decode(proof.getGrounds().toByteArray());
  }

  /** Whether it adds nothing to one that is kept. */
  public boolean isNeedlessBeside(Ruling kept) {
    return kept.displaces(this) && !completes(kept);
  }

  /** A lodged order has no grounds, so a restored shard may obey only a shorter one that has. */
  public boolean displaces(Ruling other) {
    return covers(other) && (hasGrounds() || !other.hasGrounds());
  }

  private boolean hasGrounds() {
    return !grounds.appointments().isEmpty() || grounds.release().isPresent();
  }

  /** A device that joined late may have given the witness the same order with less. */
  private boolean completes(Ruling other) {
    return head().equals(other.head()) && grounds.encode().length > other.grounds.encode().length;
  }

  public boolean isAuthentic(Trust trust) {
    return receipt.isAuthentic(trust) && entry.isAuthentic(head(), trust);
  }

  public Head head() {
    return entry.headAfter(previous);
  }

  public Kind kind() {
    return entry.header().kind();
  }

  /** Whether it founds a successor without a restore notice, as anyone can. */
  public boolean isByHand() {
    return Control.of(entry) instanceof Control.Found found && found.notice().isEmpty();
  }

  public boolean isLifting() {
    return Control.of(entry).equals(new Control.Hold(false));
  }

  /** Whether both count towards one limit. */
  public boolean isLike(Ruling other) {
    return kind() == other.kind() && isByHand() == other.isByHand();
  }

  /** Whether it rules all that the other does. */
  public boolean covers(Ruling other) {
    return kind() == other.kind()
        && switch (Control.of(entry)) {
          case Control.Erase(long before) ->
              Control.of(other.entry) instanceof Control.Erase rival && before >= rival.before();
          case Control.EraseEarlier(ConversationId part, long before) ->
              Control.of(other.entry) instanceof Control.EraseEarlier rival
                  && rival.part().equals(part)
                  && before >= rival.before();
          // A witness cannot tell who may lift a hold, so it keeps both.
          case Control.Hold hold ->
              hold.equals(Control.of(other.entry)) && previous.index() >= other.previous.index();
          default -> receipt.conversation().equals(other.receipt.conversation());
        };
  }
}
