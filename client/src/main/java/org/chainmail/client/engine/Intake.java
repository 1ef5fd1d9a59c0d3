package org.chainmail.client.engine;

import org.chainmail.client.roster.RevocationNews;
import org.chainmail.client.roster.RosterLog;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Header;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.Protos;
import org.chainmail.wire.relay.Delivery;
import org.jspecify.annotations.Nullable;

/** Verifies each delivery, and extends the view with it or records why not. */
final class Intake {
  /** Time that each entry buys, so that a backlog raises no warning while ten a second arrive. */
  private static final long MILLIS_PER_ENTRY = 100;

  private final Room room;

  /** Missing bodies are accepted before this index. */
  private long erasedBefore;

  private long orderedErasure;
  private boolean warnedOverdue;

  Intake(Room room) {
    this.room = room;
  }

  void onPush(Delivery delivery) {
    take(delivery, false);
  }

  void onAnswer(Delivery delivery) {
    take(delivery, true);
  }

  /** The index before which a verified order, perhaps still ahead of the view, erases bodies. */
  long orderedErasure() {
    return Math.max(orderedErasure, room.view().access().erasedBefore());
  }

  void allowErasure(long before, boolean ordered) {
    erasedBefore = Math.max(erasedBefore, before);
    orderedErasure = ordered ? before : orderedErasure;
  }

  /** An authentic receipt shows entries through an index. */
  void owe(Receipt receipt, long through) {
    View view = room.view();
    // The first debt stands until it is paid, so that a stream of receipts cannot reset its age.
    if (through > view.head().index() && view.standing().owed() == null) {
      setDebt(new Standing.Owed(receipt, through, room.engine.wallMillis()));
    }
    room.fetcher.hint(through);
  }

  void reviewDebt() {
    Standing.Owed owed = room.view().standing().owed();
    if (owed == null) {
      return;
    }
    Receipt receipt = owed.receipt();
    long head = room.view().head().index();
    long untilOverdue = owed.sinceMillis() + Summaries.OVERDUE_MILLIS - room.engine.wallMillis();
    if (room.engine.revocations.isRevoked(receipt.node().id())) {
      setDebt(null);
    } else if (head >= owed.through()) {
      setDebt(null);
      if (receipt.head().index() <= head && !Receipts.fits(room, receipt)) {
        Receipts.seekEvidence(room, receipt);
      }
    } else if (untilOverdue > 0) {
      room.wakeup().in(untilOverdue);
    } else if (!warnedOverdue) {
      warnedOverdue = true;
      room.markChanged();
    }
  }

  private void payOff(int entries) {
    Standing.Owed owed = room.view().standing().owed();
    if (owed != null) {
      long now = room.engine.wallMillis();
      long since = Math.max(owed.sinceMillis(), now - Summaries.OVERDUE_MILLIS);
      long credited = Math.min(now, since + entries * MILLIS_PER_ENTRY);
      setDebt(new Standing.Owed(owed.receipt(), owed.through(), credited));
    }
  }

  private void setDebt(Standing.@Nullable Owed owed) {
    warnedOverdue = false;
    room.put(room.view().with(room.view().standing().withOwed(owed)));
  }

  private void take(Delivery delivery, boolean answersRead) {
    if (room.view().standing().isForked()) {
      return;
    }
    Receipt receipt = null;
    try {
      room.fetcher.hint(Protos.index(delivery.getHead()));
      if (acceptShared(delivery)) {
        return;
      }
      receipt = Receipts.of(room, delivery);
      if (receipt != null) {
        take(delivery, receipt, answersRead);
      }
    } catch (Broken broken) {
      room.fetcher.onBroken(broken.index());
      if (receipt != null) {
        Receipts.seekEvidence(room, receipt);
        owe(receipt, receipt.head().index());
      }
      room.brokenLink(broken);
    }
  }

  private void take(Delivery delivery, Receipt receipt, boolean answersRead) throws Broken {
    long head = room.view().head().index();
    long covered = receipt.head().index();
    if (covered <= head) {
      if (!Receipts.fits(room, receipt)) {
        throw Broken.receiptAt(covered);
      }
      if (answersRead && covered < head) {
        room.showReceipt();
      }
    } else if (delivery.getIndex() <= head + 1) {
      extend(
          Page.of(room.id, delivery).after(room.view().head()).through(covered), receipt, delivery);
    } else if (answersRead && delivery.getEntriesCount() > 0) {
      throw Broken.holeAt(head + 1);
    } else {
      if (!answersRead) {
        room.fetcher.keepForLater(delivery);
      }
      owe(receipt, covered);
    }
  }

  private void extend(Page page, Receipt receipt, Delivery delivery) throws Broken {
    long covered = receipt.head().index();
    if (!canJudge(page)) {
      owe(receipt, covered);
      return;
    }
    Page.Verified verified =
        room.outbox.isEchoedBy(delivery, page.previous())
            ? page.extendSigned(room.view().chain(), room::hashAt, erasedBefore)
            : page.extend(room.view().chain(), room::hashAt, erasedBefore, room.engine.trust);
    if (page.last() < covered) {
      owe(receipt, covered); // A withheld tail cannot be told from an outage.
    } else if (!receipt.statement().equals(verified.state().statement())) {
      throw Broken.receiptAt(covered);
    } else {
      SharedChecks shared = sharedChecks();
      if (shared != null) {
        shared.put(new SharedChecks.Result(page.previous(), delivery, receipt, verified));
      }
      accept(verified, receipt);
    }
  }

  private boolean acceptShared(Delivery delivery) {
    SharedChecks shared = sharedChecks();
    SharedChecks.Result result = shared == null ? null : shared.find(room.view().head(), delivery);
    if (result == null || !result.receipt().conversation().equals(room.id)) {
      return false;
    }
    if (Receipts.admit(room, result.receipt())) {
      accept(result.verified(), result.receipt());
    }
    return true;
  }

  /** Null also where the verdict rests on more than the head: a checkpoint, or an order ahead. */
  private @Nullable SharedChecks sharedChecks() {
    return room.view().standing().provisional() || erasedBefore > 0 || room.fetcher.shouldJoin()
        ? null
        : room.engine.setup.host().sharedChecks().orElse(null);
  }

  /** If not, what is needed first has been set in motion. */
  private boolean canJudge(Page page) {
    if (room.fetcher.shouldJoin()) {
      return false;
    }
    long base = page.oldestBase();
    if (base >= 0 && base < room.view().origin().oldest() && room.hashAt(base) == null) {
      room.fetcher.fetchBase(base);
      return false;
    }
    long erased = page.lastErased();
    if (erased >= erasedBefore) {
      room.fetcher.scoutFor(erased);
      return false;
    }
    return true;
  }

  /** Makes verified entries part of the view. The receipt is for the last of them. */
  void accept(Page.Verified verified, Receipt receipt) {
    accept(room.view().access(), verified, receipt);
  }

  /** {@code start} is the access before the first of them, which a joiner's view lacks. */
  void accept(Access start, Page.Verified verified, Receipt receipt) {
    room.put(rosterAfter(start, verified));
    View before = room.view();
    room.engine.store.put(room.id, verified.entries());
    room.put(before.withChain(verified.state(), receipt));
    payOff(verified.entries().size());
    for (StoredEntry stored : verified.entries()) {
      Header header = stored.entry().header();
      if (header.kind() != Kind.MESSAGE) {
        onControl(Control.of(stored.entry()), stored.index());
      }
      if (header.device().equals(room.engine.device())) {
        room.outbox.onOwnEntry(stored, receipt);
      }
    }
    room.announcer.onVerified(verified.entries());
    room.engine.exchange.onAdvanced(room.id, before.head().index(), receipt.head().index());
    room.engine.exchange.watchIfProvisional(room);
    room.fetcher.onAccepted();
    room.outbox.considerUpkeep();
  }

  private RosterLog rosterAfter(Access start, Page.Verified verified) {
    RevocationNews news = room.revocationNews();
    RosterLog roster = room.view().roster().reviewed(news);
    Access access = start;
    for (StoredEntry stored : verified.entries()) {
      Entry entry = stored.entry();
      Access before = access;
      if (stored.index() == 0 || entry.header().kind().changesRoster()) {
        access = access.after(entry.header(), Control.of(entry), stored.head());
      }
      roster = roster.after(entry, stored.index(), before, access, verified.state(), news);
    }
    return roster;
  }

  private void onControl(Control control, long index) {
    View view = room.view();
    if (control instanceof Control.Found found) {
      view = view.with(view.origin().withPredecessor(found.predecessor()));
      found.predecessor().ifPresent(predecessor -> Succession.review(room, predecessor));
    }
    room.put(
        view.with(Epochs.afterNewest(view.keyring(), control, index, room.engine.wallMillis())));
    if (control instanceof Control.Members change
        && change.removed().contains(room.engine.user())
        && !room.isMember()) {
      setDebt(null); // A former member is owed nothing past their removal.
    }
  }
}
