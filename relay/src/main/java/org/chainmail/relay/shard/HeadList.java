package org.chainmail.relay.shard;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.frames.HeadDigests;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.UserId;
import org.chainmail.relay.store.ChainStore;
import org.chainmail.relay.store.ChainSummary;
import org.chainmail.wire.relay.ConversationHead;
import org.chainmail.wire.relay.Heads;
import org.chainmail.wire.relay.Sync;

/**
 * Answers a sync: with the pushes that the device missed if they are at hand, and otherwise with
 * the heads of the user's conversations, less those that the device has. Thread-safe.
 */
final class HeadList {
  private static final int PAGE_HEADS = 16_384;

  /** The frames go first. */
  record Answer(List<ByteString> missed, Heads heads) {}

  private record Row(ConversationId conversation, long index, boolean keysWanted) {}

  private final int shard;
  private final ChainStore store;
  private final Recent recent;
  private final Trails trails;
  private final Counter fromMemory;
  private final Counter afterScan;
  private final Counter listed;

  HeadList(int shard, ChainStore store, Recent recent, MeterRegistry meters) {
    this.shard = shard;
    this.store = store;
    this.recent = recent;
    trails = recent.trails();
    fromMemory = meters.counter("chainmail.syncs", "answer", "replayed");
    afterScan = meters.counter("chainmail.syncs", "answer", "scanned");
    listed = meters.counter("chainmail.syncs", "answer", "listed");
  }

  /** The request holds the digests of this shard at most. */
  Answer answer(UserId user, Sync request) {
    List<Long> held = request.getHeldCount() == 0 ? List.of() : request.getHeld(0).getDigestsList();
    boolean resumes = !held.isEmpty() && request.getFrom().isEmpty();
    Heads.Builder page = Heads.newBuilder().setShard(shard);
    Optional<List<Change>> missed =
        resumes ? trails.missed(user, HeadDigests.whole(held)) : Optional.empty();
    if (missed.isPresent()) {
      fromMemory.increment();
      return new Answer(recent.frames().of(missed.get(), store), page.build());
    }

    int mostListed =
        request.getLimit() == 0
            ? Integer.MAX_VALUE - 1
            : Math.clamp(request.getLimit(), 1, PAGE_HEADS);
    Trails.Scan scan = trails.beginScan(user);
    List<Row> rows =
        rows(
            user,
            request.getFrom(),
            held.isEmpty() ? mostListed : Math.max(mostListed, PAGE_HEADS),
            page);
    HeadDigests own = digestsOf(rows, Math.max(1, held.size()));
    if (request.getFrom().isEmpty() && saysAll(rows, page)) {
      long present = HeadDigests.whole(own.digests());
      scan.found(present);
      missed = resumes ? trails.between(user, HeadDigests.whole(held), present) : missed;
    }
    if (missed.isPresent()) {
      afterScan.increment();
      return new Answer(recent.frames().of(missed.get(), store), page.build());
    }

    listed.increment();
    // A range that a page cuts in two agrees only if the device has just this part of it.
    rows.removeIf(
        row -> !held.isEmpty() && !row.keysWanted && own.agreesOn(row.conversation, held));
    return new Answer(List.of(), list(rows, mostListed, held.isEmpty(), page));
  }

  /** All of them, from the store alone. */
  List<ConversationHead> stored(UserId user) {
    Heads.Builder page = Heads.newBuilder();
    List<Row> rows = rows(user, ByteString.EMPTY, Integer.MAX_VALUE - 1, page);
    return list(rows, rows.size(), false, page).getHeadsList();
  }

  /** Finds a user's digest ahead of need. Gives how many heads that took. */
  int learn(UserId user) {
    Trails.Scan scan = trails.beginScan(user);
    Heads.Builder page = Heads.newBuilder();
    List<Row> rows = rows(user, ByteString.EMPTY, PAGE_HEADS, page);
    if (saysAll(rows, page)) {
      scan.found(HeadDigests.whole(digestsOf(rows, 1).digests()));
    }
    return rows.size();
  }

  private static HeadDigests digestsOf(List<Row> rows, int ranges) {
    HeadDigests digests = new HeadDigests(ranges);
    rows.forEach(row -> digests.add(row.conversation, row.index));
    return digests;
  }

  /** Whether a device whose digest is that of these rows needs to be told nothing. */
  private static boolean saysAll(List<Row> rows, Heads.Builder page) {
    return page.getNext().isEmpty() && rows.stream().noneMatch(Row::keysWanted);
  }

  /** If there are more, the page is told where they begin. */
  private List<Row> rows(UserId user, ByteString from, int most, Heads.Builder page) {
    List<ChainStore.Membership> memberships =
        store.conversationsOf(user, from.isEmpty() ? Hash.ZERO : Protos.hash(from), most + 1);
    if (memberships.size() > most) {
      page.setNext(Protos.bytes(memberships.removeLast().conversation().founding()));
    }
    store.prefetch(Lists.transform(memberships, ChainStore.Membership::conversation));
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

  private Heads list(List<Row> rows, int most, boolean withAges, Heads.Builder page) {
    for (Row row : rows) {
      if (page.getHeadsCount() == most) {
        page.setNext(Protos.bytes(row.conversation.founding()));
        break;
      }
      page.addHeads(
          ConversationHead.newBuilder()
              .setConversation(Protos.bytes(row.conversation))
              .setIndex(row.index)
              .setKeysWanted(row.keysWanted)
              .setAge(withAges ? store.age(row.conversation, row.index) : 0));
    }
    return page.build();
  }
}
