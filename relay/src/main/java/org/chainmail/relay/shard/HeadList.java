package org.chainmail.relay.shard;

import java.util.ArrayList;
import java.util.List;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.ChainSummary;
import org.chainmail.wire.HeadDigests;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.RelayFrame;
import org.chainmail.wire.relay.Sync;

/** Answers a sync: the heads of a user's conversations, less those that the device has. */
final class HeadList {
  private static final int PAGE_HEADS = 16_384;

  private record Row(ConversationId conversation, long index, boolean keysWanted) {}

  private HeadList() {}

  /** The request holds the digests of this shard at most. */
  static RelayFrame page(ChainStore store, UserId user, int shard, Sync request) {
    List<Long> held = request.getHeldCount() == 0 ? List.of() : request.getHeld(0).getDigestsList();
    int mostListed =
        request.getLimit() == 0
            ? Integer.MAX_VALUE - 1
            : Math.clamp(request.getLimit(), 1, PAGE_HEADS);
    int mostRead = held.isEmpty() ? mostListed : Math.max(mostListed, PAGE_HEADS);
    Hash from = request.getFrom().isEmpty() ? Hash.ZERO : Protos.hash(request.getFrom());
    List<ChainStore.Membership> memberships = store.conversationsOf(user, from, mostRead + 1);

    Heads.Builder page = Heads.newBuilder().setShard(shard);
    if (memberships.size() > mostRead) {
      page.setNext(Protos.bytes(memberships.removeLast().conversation().founding()));
    }
    for (Row row : news(rows(store, memberships), held)) {
      if (page.getHeadsCount() == mostListed) {
        page.setNext(Protos.bytes(row.conversation.founding()));
        break;
      }
      page.addHeads(
          ConversationHead.newBuilder()
              .setConversation(Protos.bytes(row.conversation))
              .setIndex(row.index)
              .setKeysWanted(row.keysWanted)
              .setAge(held.isEmpty() ? store.age(row.conversation, row.index) : 0));
    }
    return RelayFrame.newBuilder().setHeads(page).build();
  }

  private static List<Row> rows(ChainStore store, List<ChainStore.Membership> memberships) {
    List<Row> rows = new ArrayList<>(memberships.size());
    for (ChainStore.Membership membership : memberships) {
      ChainSummary summary = store.summary(membership.conversation());
      long head = summary.length() - 1;
      if (head >= 0) { // Else it is being founded just now, and will be pushed.
        rows.add(
            new Row(
                membership.conversation(),
                Math.min(head, membership.through()),
                summary.keysWanted() && membership.through() > head));
      }
    }
    return rows;
  }

  /** A range that a page cuts in two agrees only if the device has just this part of it. */
  private static List<Row> news(List<Row> rows, List<Long> held) {
    if (held.isEmpty()) {
      return rows;
    }
    HeadDigests own = new HeadDigests(held.size());
    rows.forEach(row -> own.add(row.conversation, row.index));
    return rows.stream()
        .filter(row -> row.keysWanted || !own.agreesOn(row.conversation, held))
        .toList();
  }
}
