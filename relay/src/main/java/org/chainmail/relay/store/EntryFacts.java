package org.chainmail.relay.store;

import java.util.List;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.UserId;
import org.chainmail.storage.Changes;

/** What an entry adds to the database, by which it can be found or must be acted on. */
final class EntryFacts {
  private EntryFacts() {}

  /** Gives the members whom the entry removes. */
  static List<UserId> put(
      ChainStore store, Entry entry, Access earlier, ChainState after, Changes changes) {
    ConversationId conversation = after.conversation();
    long index = after.head().index();
    if (after.isCheckpoint()) {
      changes.put(Table.CHECKPOINT, Table.CHECKPOINT.key(conversation, index), after.snapshot());
    }
    if (entry.header().kind() == Kind.MESSAGE) {
      return List.of();
    }
    if (entry.header().isLinked()) {
      byte[] roster = earlier.isLinked() ? Changes.NOTHING : earlier.encodeRoster();
      changes.put(Table.ROSTER_LINK, Table.ROSTER_LINK.key(conversation, index), roster);
    }
    switch (Control.of(entry)) {
      case Control.Found found -> seat(conversation, found.members(), index, changes);
      case Control.Members change -> {
        List<UserId> removed =
            change.removed().stream().filter(earlier::isMember).distinct().toList();
        removed.forEach(user -> setReadable(conversation, user, index, changes));
        seat(conversation, change.added(), index, changes);
        return removed;
      }
      case Control.Erase _ ->
          Eraser.order(
              conversation, earlier.erasedBefore(), after.access().erasedBefore(), changes);
      case Control.Revoke revoke ->
          store.keys().endWish(conversation, revoke.revocation().certificate(), changes);
      case Control.Epoch _,
          Control.Voided _,
          Control.Rename _,
          Control.Hold _,
          Control.EraseEarlier _ -> {}
    }
    return List.of();
  }

  private static void seat(
      ConversationId conversation, List<Control.Seat> seats, long index, Changes changes) {
    for (Control.Seat seat : seats) {
      setReadable(conversation, seat.user(), ChainStore.UNBOUNDED, changes);
      Encoder key = Table.SEAT.key(conversation).name(seat.user().name()).u64(index);
      changes.put(Table.SEAT, key.toBytes(), Changes.NOTHING);
    }
  }

  static void setReadable(ConversationId conversation, UserId user, long through, Changes changes) {
    changes.put(Table.READER, Table.readerKey(user, conversation), ChainStore.number(through));
  }
}
