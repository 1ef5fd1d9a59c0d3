package org.chainmail.relay.store;

import java.util.HashSet;
import java.util.Set;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Charter;
import org.chainmail.protocol.ConversationId;
import org.chainmail.storage.Changes;

/** Lets one successor of each restored conversation be founded. For one transaction. */
final class Successions {
  private final ChainStore store;
  private final Set<ConversationId> claimed = new HashSet<>(0);

  Successions(ChainStore store) {
    this.store = store;
  }

  /** False if a new chain is the successor of a conversation that has one already. */
  boolean claim(ChainState founded, Changes changes) {
    Charter.Restored restored = founded.access().charter().restored().orElse(null);
    if (restored == null) {
      return true;
    }
    byte[] key = Table.SUCCESSOR.key(restored.predecessor()).toBytes();
    if (store.database().get(Table.SUCCESSOR, key) != null
        || !claimed.add(restored.predecessor())) {
      return false;
    }
    changes.put(Table.SUCCESSOR, key, founded.conversation().encode());
    return true;
  }
}
