package org.chainmail.device.receiving;

import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryPage;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.LateErasures;
import org.chainmail.device.chain.Seam;
import org.chainmail.device.chain.VerifiedDeliveries;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.keys.Epochs;
import org.chainmail.device.roster.RevocationNews;
import org.chainmail.device.roster.RosterLog;
import org.chainmail.device.step.Task;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Access;
import org.chainmail.protocol.ChainState;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.relay.Delivery;
import org.jspecify.annotations.Nullable;

/** Verifies each delivery, and extends the view with it or records why not. */
public final class Intake {
  /** Time that each entry buys, so that a backlog raises no warning while ten a second arrive. */
  private static final long MILLIS_PER_ENTRY = 100;

  /** How long the relay may owe entries before the user is warned. */
  public static final long OVERDUE_MILLIS = 15_000;

  private static final int MOST_EARLY_PUSHES = 256;

  /** The rest of the conversation. */
  public interface Events {
    /** Whether a delivery after this head is, byte for byte, what the device last signed. */
    boolean isOwnEcho(Delivery delivery, Head previous);

    /** The view now ends with these entries, and the receipt is for the last. */
    void onVerified(List<StoredEntry> entries, Receipt receipt, long previousIndex);

    /** The head's receipt has taken the place of one whose key was revoked. */
    void onReceiptRenewed();
  }

  /** It is not yet verified, and the device may have left its node by the time that it is. */
  public record EarlyPush(Delivery delivery, String node) {}

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Verifier verifier;
  private final @Nullable VerifiedDeliveries shared;
  private final Events events;

  /** Missing bodies are accepted before this index. */
  private long erasedBefore;

  private long orderedErasure;
  private long unexplainedErasure = -1;

  /** The delivery in which {@link #unexplainedErasure} was met, until a scout takes it. */
  private @Nullable EarlyPush heldUp;

  private boolean warnedOverdue;
  private @Nullable ProofDebt proofDebt;

  /** Pushes from further ahead, by first index, so that a busy conversation can be caught. */
  private final NavigableMap<Long, EarlyPush> early = new TreeMap<>();

  public Intake(
      ConversationState state,
      Task task,
      Gap gap,
      Verifier verifier,
      @Nullable VerifiedDeliveries shared,
      Events events) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.verifier = verifier;
    this.shared = shared;
    this.events = events;
  }

  public void onPush(Delivery delivery) {
    take(delivery, false, state.node());
  }

  public void onAnswer(Delivery delivery) {
    take(delivery, true, state.node());
  }

  /** Takes the pushes that the view has now reached, and drops all if nothing is being fetched. */
  public void takeEarlyPushes() {
    while (!early.isEmpty() && early.firstKey() <= state.view().head().index() + 1) {
      EarlyPush next = early.pollFirstEntry().getValue();
      take(next.delivery, false, next.node);
    }
    reviewDebt();
    if (!gap.isOpen()) {
      early.clear();
    }
  }

  public boolean hasEarlyPushes() {
    return !early.isEmpty();
  }

  /** The index of a missing body that holds up the rest until its order is found, or -1. */
  public long unexplainedErasure() {
    return unexplainedErasure;
  }

  public Optional<EarlyPush> takeHeldUp() {
    Optional<EarlyPush> taken = Optional.ofNullable(heldUp);
    heldUp = null;
    return taken;
  }

  /** For pages that were read in the search for an order, and can now be judged. */
  public void retake(List<EarlyPush> pages) {
    pages.forEach(page -> early.put(page.delivery.getIndex(), page));
    task.soon();
  }

  public void endSearchForOrder() {
    unexplainedErasure = -1;
    heldUp = null;
  }

  /** The index before which a verified order, perhaps still ahead of the view, erases bodies. */
  long orderedErasure() {
    return Math.max(
        orderedErasure,
        mayHaveLostOrders() ? state.erasedBefore() : state.view().access().erasedBefore());
  }

  private boolean mayHaveLostOrders() {
    return state.isRestored() || gap.isClosed();
  }

  /** Keeps the order to erase that a reply proves. {@code old} is the chain at the relay's head. */
  public void learnLateErasure(Delivery reply, ChainState old) {
    LateErasure order = LateErasures.provedBy(reply, old, verifier, state.store()).orElse(null);
    if (order != null && (order.provesRestore() || mayHaveLostOrders())) {
      LateErasures.note(order, state.store());
      if (!order.provesRestore()) {
        // If the relay only pretends to be closed, this receipt will prove a fork.
        owe(order.receipt(), order.receipt().head().index());
      }
    }
  }

  public void allowErasure(long before, boolean ordered) {
    erasedBefore = Math.max(erasedBefore, before);
    orderedErasure = ordered ? before : orderedErasure;
  }

  /** An authentic receipt shows entries through an index. */
  public void owe(Receipt receipt, long through) {
    View view = state.view();
    // The first debt stands until it is paid, so that a stream of receipts cannot reset its age.
    if (through > view.head().index() && view.standing().owed() == null) {
      setDebt(new Standing.Owed(receipt, through, state.steps().wallMillis()));
    } else if (state.isRestored() && !gap.isOpen()) {
      return; // The witness goes on showing what a restore lost, and asking again would not help.
    }
    gap.hint(through);
  }

  /**
   * An authentic receipt lies before the checkpoint. Nobody would show it again, so it goes first.
   */
  public void oweProof(Receipt receipt) {
    Standing.Owed owed = state.view().standing().owed();
    if (ProofDebt.arisesFor(receipt, state)
        && (owed == null || !ProofDebt.arisesFor(owed.receipt(), state))) {
      long since = owed == null ? state.steps().wallMillis() : owed.sinceMillis();
      setDebt(new Standing.Owed(receipt, receipt.head().index(), since));
      task.soon();
    } else {
      verifier.seekEvidence(state, receipt);
    }
  }

  private void reviewDebt() {
    Standing.Owed owed = state.view().standing().owed();
    if (owed == null) {
      return;
    }
    Receipt receipt = owed.receipt();
    long head = state.view().head().index();
    long untilOverdue = owed.sinceMillis() + OVERDUE_MILLIS - state.steps().wallMillis();
    if (!verifier.canOwe(state, receipt)) {
      setDebt(null);
    } else if (head >= owed.through() && !lacksProofOf(receipt)) {
      setDebt(null);
      if (receipt.head().index() <= head && !Verifier.fits(state, receipt)) {
        verifier.seekEvidence(state, receipt);
      }
    } else if (untilOverdue > OVERDUE_MILLIS) { // The clock has been set back.
      setDebt(new Standing.Owed(receipt, owed.through(), state.steps().wallMillis()));
      task.in(OVERDUE_MILLIS);
    } else if (untilOverdue > 0) {
      task.in(untilOverdue);
    } else if (!warnedOverdue) {
      warnedOverdue = true;
      state.markChanged();
    }
  }

  private boolean lacksProofOf(Receipt receipt) {
    if (!ProofDebt.arisesFor(receipt, state) || state.view().standing().isForked()) {
      return false;
    }
    proofDebt = proofDebt == null ? new ProofDebt(state, task, verifier) : proofDebt;
    return !proofDebt.isPaid(receipt);
  }

  private void payOff(int entries) {
    Standing.Owed owed = state.view().standing().owed();
    if (owed != null && owed.through() > state.view().head().index() - entries) {
      long now = state.steps().wallMillis();
      long since = Math.max(owed.sinceMillis(), now - OVERDUE_MILLIS);
      long credited = Math.min(now, since + entries * MILLIS_PER_ENTRY);
      setDebt(new Standing.Owed(owed.receipt(), owed.through(), credited));
    }
  }

  private void setDebt(Standing.@Nullable Owed owed) {
    warnedOverdue = false;
    state.put(state.view().with(state.view().standing().withOwed(owed)));
  }

  private void take(Delivery delivery, boolean answersRead, String node) {
    long lastWanted = state.view().standing().lastToFetch();
    if (state.view().head().index() >= lastWanted) {
      return;
    }
    Receipt receipt = null;
    try {
      gap.hint(Protos.index(delivery.getHead()));
      learnLateErasure(delivery, state.view().chain());
      if (!state.view().standing().isForked() && acceptShared(delivery)) {
        return;
      }
      receipt = verifier.receiptOf(state.id(), delivery);
      if (receipt != null && receipt.head().index() <= lastWanted) {
        boolean wasHeldUp = unexplainedErasure >= 0;
        take(delivery, receipt, answersRead);
        if (!wasHeldUp && unexplainedErasure >= 0) {
          heldUp = new EarlyPush(delivery, node);
        }
      }
    } catch (BrokenChain broken) {
      gap.onBroken(broken.index());
      if (receipt != null) {
        verifier.seekEvidence(state, receipt);
        owe(receipt, receipt.head().index());
      }
      state.brokenLink(broken, node);
    }
  }

  private void take(Delivery delivery, Receipt receipt, boolean answersRead) throws BrokenChain {
    long head = state.view().head().index();
    long covered = receipt.head().index();
    if (covered <= head) {
      if (!Verifier.fits(state, receipt)) {
        throw BrokenChain.receiptAt(covered);
      }
      if (answersRead && covered < head) {
        state.showReceipt();
      } else if (covered == head && hasRevokedReceipt()) {
        state.put(state.view().withChain(state.view().chain(), receipt));
        events.onReceiptRenewed();
      }
    } else if (delivery.getIndex() <= head + 1) {
      extend(
          EntryPage.of(state.id(), delivery).after(state.view().head()).through(covered),
          receipt,
          delivery);
    } else if (answersRead && delivery.getEntriesCount() > 0) {
      throw BrokenChain.holeAt(head + 1);
    } else {
      if (!answersRead && early.size() < MOST_EARLY_PUSHES) {
        early.put(delivery.getIndex(), new EarlyPush(delivery, state.node()));
      }
      owe(receipt, covered);
    }
  }

  private boolean hasRevokedReceipt() {
    Receipt held = state.view().receipt();
    return held != null && verifier.isRevoked(held.node().id());
  }

  private void extend(EntryPage page, Receipt receipt, Delivery delivery) throws BrokenChain {
    long covered = receipt.head().index();
    if (!canJudge(page)) {
      owe(receipt, covered);
      return;
    }
    EntryPage.Verified verified =
        events.isOwnEcho(delivery, page.previous())
            ? page.extendSigned(state.view().chain(), state::hashAt, erasedBefore)
            : page.extend(state.view().chain(), state::hashAt, erasedBefore, verifier);
    if (page.last() < covered) {
      owe(receipt, covered); // A withheld tail cannot be told from an outage.
    } else if (!receipt.statement().equals(verified.state().statement())) {
      throw BrokenChain.receiptAt(covered);
    } else {
      VerifiedDeliveries sharing = sharing();
      if (sharing != null) {
        sharing.put(new VerifiedDeliveries.Result(page.previous(), delivery, receipt, verified));
      }
      accept(verified, receipt);
    }
  }

  private boolean acceptShared(Delivery delivery) {
    VerifiedDeliveries sharing = sharing();
    VerifiedDeliveries.Result result =
        sharing == null ? null : sharing.find(state.view().head(), delivery);
    if (result == null || !result.receipt().conversation().equals(state.id())) {
      return false;
    }
    if (verifier.admit(result.receipt())) {
      accept(result.verified(), result.receipt());
    }
    return true;
  }

  /** Null also where the verdict rests on more than the head: a checkpoint, or an order ahead. */
  private @Nullable VerifiedDeliveries sharing() {
    return state.view().standing().provisional() || erasedBefore > 0 || gap.shouldJoin()
        ? null
        : shared;
  }

  /** If not, what is needed first has been set in motion. */
  private boolean canJudge(EntryPage page) {
    if (gap.shouldJoin()) {
      return false;
    }
    long base = page.oldestBase();
    if (base >= 0 && base < state.view().origin().oldest() && state.hashAt(base) == null) {
      gap.needBase(base);
      return false;
    }
    long erased = page.lastErased();
    if (erased >= erasedBefore) {
      unexplainedErasure = unexplainedErasure < 0 ? erased : unexplainedErasure;
      return false;
    }
    return true;
  }

  /** Makes verified entries part of the view. The receipt is for the last of them. */
  public void accept(EntryPage.Verified verified, Receipt receipt) {
    accept(state.view().access(), verified, receipt);
  }

  /** {@code start} is the access before the first of them, which a joiner's view lacks. */
  public void accept(Access start, EntryPage.Verified verified, Receipt receipt) {
    state.put(rosterAfter(start, verified));
    View before = state.view();
    state.store(verified.entries());
    state.put(before.withChain(verified.state(), receipt));
    payOff(verified.entries().size());
    for (StoredEntry stored : verified.entries()) {
      if (stored.entry().header().kind() != Kind.MESSAGE) {
        onControl(Control.of(stored.entry()), stored.index());
      }
    }
    gap.onAccepted();
    events.onVerified(verified.entries(), receipt, before.head().index());
  }

  private RosterLog rosterAfter(Access start, EntryPage.Verified verified) {
    RevocationNews news = state.revocationNews();
    RosterLog roster = state.view().roster().reviewed(news);
    Access access = start;
    for (StoredEntry stored : verified.entries()) {
      Entry entry = stored.entry();
      Access before = access;
      if (stored.index() == 0 || entry.header().kind().changesRoster()) {
        access = access.after(entry.header(), Control.of(entry), stored.head());
      }
      if (stored.index() == 0
          && Seam.wasFollowed((Control.Found) Control.of(entry), state.store())) {
        roster = roster.following();
      }
      roster = roster.after(entry, stored.index(), before, access, verified.state(), news);
      if (entry.header().kind() == Kind.REVOKE && entry.header().device().equals(state.device())) {
        roster =
            roster.afterOwnClaim(((Control.Revoke) Control.of(entry)).revocation().certificate());
      }
    }
    return roster;
  }

  private void onControl(Control control, long index) {
    View view = state.view();
    if (control instanceof Control.Found found) {
      view = view.with(view.origin().withPredecessor(found.predecessor()));
      state.onFounded(found);
    }
    state.put(
        view.with(Epochs.afterNewest(view.keyring(), control, index, state.steps().wallMillis())));
    if (control instanceof Control.Members change
        && change.removed().contains(state.user())
        && !state.isMember()) {
      setDebt(null); // A former member is owed nothing past their removal.
    }
  }
}
