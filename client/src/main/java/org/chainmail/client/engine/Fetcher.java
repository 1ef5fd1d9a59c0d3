package org.chainmail.client.engine;

import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.chainmail.client.store.View;
import org.chainmail.protocol.ConversationId;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.DeviceFrame;
import org.chainmail.wire.relay.Failure;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/** Reads whatever the pushes skipped, until the view is level with all that the relay has. */
final class Fetcher {
  private static final int PAGE_ENTRIES = 2048;
  private static final int MOST_EARLY_PUSHES = 256;

  /** A lagging replica may deny what another mentioned, so a hint outlives a few empty answers. */
  private static final int FAILURES_PER_HINT = 3;

  /** After this many reads that brought nothing, and twice as many, another node is tried. */
  private static final int FAILURES_PER_NODE = 4;

  private final Room room;
  private final Backoff failures = new Backoff(100, 5000);

  /** Pushes from further ahead, by first index, so that a busy conversation can be caught. */
  private final NavigableMap<Long, Delivery> early = new TreeMap<>();

  /** The highest index that the relay has mentioned. Nobody signed it, so it can be withdrawn. */
  private long hinted = -1;

  private Requests.@Nullable Request reading;
  private int pageEntries = PAGE_ENTRIES;
  private long asked;
  private long answered;
  private long neededBase = Long.MAX_VALUE;
  private @Nullable ErasureScout scout;
  private @Nullable Join join;
  private boolean joinAbandoned;

  Fetcher(Room room) {
    this.room = room;
  }

  void hint(long index) {
    hinted = Math.max(hinted, index);
  }

  /** Asks the relay for its head, whatever is known. Gives a ticket for {@link #isAnswered}. */
  long refresh() {
    room.touch();
    return ++asked;
  }

  boolean isAnswered(long ticket) {
    return answered >= ticket;
  }

  boolean isLevel() {
    View view = room.view();
    return hinted <= view.head().index() && view.standing().owed() == null;
  }

  /** Whether there is more to fetch, and little has gone wrong in fetching it. */
  boolean isProgressing() {
    return hasWork() && failures.failures() < FAILURES_PER_NODE;
  }

  /** Whether new entries wait for history, because their bases lie before all that is stored. */
  boolean needsOlder() {
    return neededBase < room.view().origin().oldest();
  }

  boolean shouldJoin() {
    return room.view().chain().isEmpty() && Join.isWorthwhile(hinted) && !joinAbandoned;
  }

  void keepForLater(Delivery push) {
    if (early.size() < MOST_EARLY_PUSHES) {
      early.put(push.getIndex(), push);
    }
  }

  void fetchBase(long index) {
    neededBase = index;
  }

  void scoutFor(long erased) {
    scout = scout == null ? new ErasureScout(room, erased) : scout;
  }

  void onAccepted() {
    room.engine.rolledBack.remove(room.id);
    pageEntries = PAGE_ENTRIES;
    failures.reset();
  }

  /** The entries before a break may be sound, and a shorter read brings a receipt for them. */
  void onBroken(long index) {
    pageEntries = Math.clamp(index - room.view().head().index() - 1, 1, PAGE_ENTRIES);
    hint(index);
  }

  void onScoutEnded() {
    scout = null;
  }

  /** Unless the join is abandoned for a read from the start, it is tried again if need be. */
  void onJoinEnded(boolean abandoned) {
    join = null;
    joinAbandoned = abandoned;
    room.touch();
  }

  /** A read, a scout or a join got nowhere. */
  void fail() {
    failures.fail();
    if (failures.failures() == FAILURES_PER_NODE || failures.failures() == 2 * FAILURES_PER_NODE) {
      room.engine.uplink.tryAnotherNode();
    }
  }

  boolean advance() {
    while (!early.isEmpty() && early.firstKey() <= room.view().head().index() + 1) {
      room.intake.onPush(early.pollFirstEntry().getValue());
    }
    room.intake.reviewDebt();
    if (!hasWork()) {
      rest();
      return false;
    }
    if (reading == null && (failures.failures() == 0 || failures.isReady(room.wakeup()))) {
      fetch();
    }
    hurryIfAwaited();
    return true;
  }

  void hurryIfAwaited() {
    if (reading != null && (isAwaited() || (!early.isEmpty() && !mustYield()))) {
      reading.hurry();
    }
  }

  private boolean isAwaited() {
    return room.hasChores() || room.outbox.awaitsRelay();
  }

  /** Whether this is a first download that nobody waits for, while somebody waits for another. */
  private boolean mustYield() {
    return room.engine.foreground.isTaken() && room.view().chain().isEmpty() && !isAwaited();
  }

  private boolean hasWork() {
    return (answered < asked || !isLevel()) && !room.view().standing().isForked();
  }

  private void rest() {
    if (reading != null) {
      reading.cancel();
      reading = null;
    }
    early.clear();
    failures.reset();
    join = null;
  }

  private void fetch() {
    if (needsOlder()) {
      room.backfill().want(neededBase);
    } else if (scout != null) {
      scout.advance();
    } else if (shouldJoin()) {
      if (join != null || !mustYield()) {
        join = join == null ? new Join(room, hinted) : join;
        join.advance();
      }
    } else {
      join = null;
      long ticket = asked;
      long held = room.view().head().index();
      // A device that knows nothing first learns how long the chain is, in case it should join.
      int limit = room.view().chain().isEmpty() && hinted < 0 ? 1 : pageEntries;
      DeviceFrame.Builder read = Range.read(room.id, room.view().head().index() + 1, limit);
      reading =
          room.engine.requests.askInBackground(
              room.id.slot(), read, room.touching(reply -> onRead(reply, ticket, held)));
    }
  }

  /** The relay answers only after a quorum read, so it cannot honestly have less than before. */
  private void noteRollback(RelayFrame reply, long heldWhenAsked) {
    boolean lacks =
        reply.hasDelivery()
            ? reply.getDelivery().getHead() < heldWhenAsked
            : reply.getFailure().getReason() == Failure.Reason.NOT_FOUND;
    Set<ConversationId> rolledBack = room.engine.rolledBack;
    if ((lacks && room.isMember()) ? rolledBack.add(room.id) : rolledBack.remove(room.id)) {
      room.markChanged();
    }
  }

  private void onRead(RelayFrame reply, long ticket, long heldWhenAsked) {
    noteRollback(reply, heldWhenAsked);
    reading = null;
    answered = Math.max(answered, ticket);
    long before = room.view().head().index();
    if (reply.hasDelivery()) {
      room.intake.onAnswer(reply.getDelivery());
    } else {
      room.showReceipt();
    }
    boolean diverted = scout != null || needsOlder() || shouldJoin();
    if (room.view().head().index() == before && !isLevel() && !diverted) {
      fail();
      if (failures.failures() >= FAILURES_PER_HINT) {
        hinted = reply.getDelivery().getHead() - (reply.hasDelivery() ? 0 : 1);
      }
    }
  }
}
