package org.chainmail.frames.heads;

import java.util.List;
import java.util.Optional;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.UserId;
import org.chainmail.wire.relay.ProvenEntry;
import org.chainmail.wire.witness.RosterProof;

/**
 * A founding or membership entry that is proved to stand at a head. Whether its sender signed it,
 * and had the right to, is another matter.
 *
 * @param change for a founding, its first members
 */
public record RosterChange(Entry entry, Head previous, Head head, Control.Members change) {
  public RosterChange(Entry entry, Head previous, Control.Members change) {
    this(entry, previous, entry.headAfter(previous), change);
  }

  /**
   * Reads a proof. The caller checks the signature on its receipt, if it has one.
   *
   * @throws MalformedException if the proof does not hold
   */
  public static RosterChange provedBy(RosterProof proof, ConversationId conversation) {
    ProvenEntry proven = proof.getEntry();
    Entry entry = Entry.decode(conversation, proven.getEntry().toByteArray());
    Control control = Control.of(entry);
    if (control instanceof Control.Found found
        && conversation.equals(ConversationId.foundedBy(conversation.shard(), entry.body()))) {
      return new RosterChange(entry, Head.NONE, new Control.Members(List.of(), found.members()));
    }
    if (control instanceof Control.Members members && proven.getIndex() > 0) {
      Head previous = Protos.headBefore(proven.getIndex(), proven.getPrevious());
      Head head = entry.headAfter(previous);
      Statement statement = Receipt.decode(proof.getReceipt().toByteArray()).statement();
      if (statement.conversation().equals(conversation)
          && statement.includes(head, Protos.hashes(proven.getPathList()))) {
        return new RosterChange(entry, previous, head, members);
      }
    }
    throw new MalformedException("the entry is not proved to set this conversation's members");
  }

  public long index() {
    return head.index();
  }

  public List<UserId> removed() {
    return change.removed();
  }

  /** The members whom it seats again, as no admins. */
  public List<UserId> demoted() {
    return change.present().stream().filter(user -> !makesAdmin(user)).toList();
  }

  public List<UserId> added() {
    return change.added().stream().map(Control.Seat::user).toList();
  }

  public boolean seatsAsKeeper(UserId user) {
    return change.warrant().orElse(null) instanceof RecordsPolicy
        || (Control.of(entry) instanceof Control.Found found
            && found.guest().equals(Optional.of(user)));
  }

  public boolean makesAdmin(UserId user) {
    return change.added().reversed().stream()
        .filter(seat -> seat.user().equals(user))
        .findFirst()
        .filter(Control.Seat::admin)
        .isPresent();
  }
}
