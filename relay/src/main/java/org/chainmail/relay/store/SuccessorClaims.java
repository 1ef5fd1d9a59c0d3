package org.chainmail.relay.store;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;

/**
 * Lets one successor of each conversation be founded. Anyone can cite a predecessor without a
 * notice, so such a founding shuts out only those that have the same admins.
 */
public final class SuccessorClaims {
  private SuccessorClaims() {}

  /** False if a new chain is the successor of a conversation that has one already. */
  static boolean claim(ChainStore store, Entry founding, Changes changes) {
    if (comesTooLate(store, founding)) {
      return false;
    }
    keyOf(founding)
        .ifPresent(
            key -> changes.put(Table.SUCCESSOR, key, founding.header().conversation().encode()));
    return true;
  }

  /** Whether this founds the successor of a conversation that has one already. */
  public static boolean comesTooLate(ChainStore store, Entry entry) {
    return keyOf(entry).filter(key -> store.facts().get(Table.SUCCESSOR, key) != null).isPresent();
  }

  private static Optional<byte[]> keyOf(Entry entry) {
    if (entry.header().kind() != Kind.FOUND
        || !(Control.of(entry) instanceof Control.Found found)
        || (found.notice().isEmpty() && !found.terms().isSole())) {
      return Optional.empty();
    }
    Encoder key = Table.SUCCESSOR.key(found.predecessor().orElseThrow().conversation());
    if (found.notice().isEmpty()) {
      Map<UserId, Boolean> rights = new TreeMap<>();
      found.members().forEach(seat -> rights.put(seat.user(), seat.admin()));
      rights.values().removeIf(admin -> !admin);
      key.hash(Hash.digest(new Encoder().list(rights.keySet(), UserId::write).toBytes()));
    }
    return Optional.of(key.toBytes());
  }
}
