package org.chainmail.relay.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;

/** Those who may read a restored conversation because they were seated in a later part. */
public final class LateReaders {
  private LateReaders() {}

  /** The last index that any of them may read, which for a member has no bound. -1 if none may. */
  public static long reachOf(List<UserId> users, ChainStore store, ConversationId old) {
    return users.stream().mapToLong(user -> store.readerBound(old, user)).max().orElse(-1);
  }

  static void admit(
      ChainStore store, ConversationId old, UserId user, List<UserId> sponsors, Changes changes) {
    long through = reachOf(sponsors, store, old);
    if (through > store.readerBound(old, user)) {
      EntryFacts.setReadable(old, user, through, changes);
      if (through == ChainStore.UNBOUNDED) {
        changes.put(
            Table.LATE_READER,
            Table.LATE_READER.key(old).name(user.name()).toBytes(),
            Changes.NOTHING);
      }
    }
  }

  /** They are owed what is handed back, as members are. */
  static List<UserId> of(ChainStore store, ConversationId old) {
    byte[] prefix = Table.LATE_READER.key(old).toBytes();
    List<UserId> users = new ArrayList<>();
    store
        .facts()
        .scan(
            Table.LATE_READER,
            prefix,
            (key, _) ->
                users.add(
                    Decoder.whole(
                        Arrays.copyOfRange(key, prefix.length, key.length),
                        "reader",
                        UserId::read)));
    return users;
  }
}
