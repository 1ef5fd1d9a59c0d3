package org.chainmail.relay.store;

import java.util.Objects;
import java.util.Optional;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;

/**
 * Lets one successor of each conversation be founded. Anyone can cite a predecessor without a
 * notice, or claim to replace a false successor, so such a founding shuts out only those of its
 * members who name its founder as an admin.
 */
public final class SuccessorClaims {
  private SuccessorClaims() {}

  /** False if a new chain is the successor of a conversation that has one already. */
  static boolean claim(ChainStore store, Entry founding, Changes changes) {
    if (comesTooLate(store, founding)) {
      return false;
    }
    claiming(founding)
        .ifPresent(
            found ->
                changes.put(
                    Table.SUCCESSOR,
                    keyOf(found, founding.sender().subject()),
                    founding.header().conversation().encode()));
    return true;
  }

  /** Whether this founds the successor of a conversation that has one already. */
  public static boolean comesTooLate(ChainStore store, Entry entry) {
    Control.Found found = claiming(entry).orElse(null);
    if (found == null) {
      return false;
    }
    UserId founder = entry.sender().subject();
    if (found.isOpenToAnyMember()) {
      return store.facts().get(Table.SUCCESSOR, keyOf(found, founder)) != null;
    }
    return found.members().stream()
        .filter(Control.Seat::admin)
        .map(admin -> store.facts().get(Table.SUCCESSOR, keyOf(found, admin.user())))
        .filter(Objects::nonNull)
        .anyMatch(
            first ->
                store.readerBound(Decoder.whole(first, "successor", ConversationId::read), founder)
                    >= 0);
  }

  private static Optional<Control.Found> claiming(Entry entry) {
    return entry.header().kind() == Kind.FOUND
            && Control.of(entry) instanceof Control.Found found
            && (found.notice().isPresent() || found.terms().isSole())
        ? Optional.of(found)
        : Optional.empty();
  }

  private static byte[] keyOf(Control.Found found, UserId founder) {
    Encoder key = Table.SUCCESSOR.key(found.predecessor().orElseThrow().conversation());
    return (found.isOpenToAnyMember() ? key : key.name(founder.name())).toBytes();
  }
}
