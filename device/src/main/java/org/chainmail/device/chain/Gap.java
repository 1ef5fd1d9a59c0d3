package org.chainmail.device.chain;

import java.util.Set;
import org.chainmail.client.store.Standing;
import org.chainmail.client.store.View;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Limits;

/** What the relay has of a conversation and the device lacks, and how the fetching of it goes. */
public final class Gap {
  public static final int PAGE_ENTRIES = 2048;

  private static final int WIDE_ENTRIES = 100;
  private static final long FIRST_PAUSE_MILLIS = 100;

  /** A lagging replica may deny what another mentioned, so a hint outlives a few empty answers. */
  private static final int FAILURES_PER_HINT = 3;

  /** After this many reads that brought nothing, and twice as many, another node is tried. */
  private static final int FAILURES_PER_NODE = 4;

  /** What the relay's lists of heads have shown. */
  public interface Listings {
    boolean isSynced(int shard);

    /** Whether the shard is synced, or was and the device has been in touch since. */
    boolean isInStep(int shard);

    /** Somebody waits for the shard's sync, if one is under way. */
    void hurry(int shard);

    /** Whether the relay says that the shard takes no more appends. */
    boolean isClosed(int shard);

    /** The conversations of which the relay lacks entries that it gave this device receipts for. */
    Set<ConversationId> rolledBack();
  }

  private final ConversationState state;
  private final Task catchUp;
  private final Listings listings;
  private final Backoff failures;

  /** The highest index that the relay has mentioned. Nobody signed it, so it can be withdrawn. */
  private long hinted = -1;

  private long asked;
  private long answered;
  private long neededBase = Long.MAX_VALUE;
  private int pageEntries = PAGE_ENTRIES;
  private boolean joinAbandoned;

  /** How many of the failures were a join's. It gives up after a few, in favour of reads. */
  private int joinFailures;

  /** Whether asking has failed again and again, and also since somebody last asked afresh. */
  private boolean stuck;

  public Gap(ConversationState state, Task catchUp, Listings listings) {
    this.state = state;
    this.catchUp = catchUp;
    this.listings = listings;
    failures = new Backoff(catchUp, FIRST_PAUSE_MILLIS, 5000);
  }

  /** Whether a chain is better joined at a checkpoint than read from the start. */
  public static boolean isLong(long head) {
    return head > 2 * Limits.CHECKPOINT_INTERVAL;
  }

  public void hint(long index) {
    hinted = Math.max(hinted, index);
  }

  public long hinted() {
    return hinted;
  }

  /**
   * Has the relay asked for its head, whatever is known. Gives a ticket for {@link #isAnswered}.
   */
  public long refresh() {
    catchUp.soon();
    return ++asked;
  }

  public long lastTicket() {
    return asked;
  }

  public void onAnswered(long ticket) {
    stuck &= ticket <= answered;
    answered = Math.max(answered, ticket);
  }

  public boolean isAnswered(long ticket) {
    return answered >= ticket;
  }

  public boolean isLevel() {
    View view = state.view();
    return hinted <= view.head().index() && view.standing().owed() == null;
  }

  /** What a restore lost may never come back. If it does, the relay pushes it. */
  private boolean hasAllThereIs() {
    return hinted <= state.view().head().index() && !awaitsDebt();
  }

  /** Whether a receipt shows entries that the relay must still supply. */
  public boolean awaitsDebt() {
    return state.view().standing().owed() != null && !state.isRestored();
  }

  /** Whether the device lacks enough for its user to notice, and not just a lost push or two. */
  public boolean isWide() {
    return hinted - state.view().head().index() > WIDE_ENTRIES && isOpen();
  }

  /** Whether there is something to ask the relay. */
  public boolean isOpen() {
    Standing standing = state.view().standing();
    return (answered < asked || !hasAllThereIs())
        && state.view().head().index() < standing.lastToFetch()
        && (!standing.isForked() || failures.failures() < FAILURES_PER_HINT);
  }

  /** Whether there is, and little has gone wrong in asking. */
  public boolean isClosing() {
    return isOpen() && !stuck;
  }

  /** As {@link #isClosing}, but a join that fails says nothing of whether entries can be read. */
  public boolean mayYetClose() {
    return isClosing() || (isOpen() && failures.failures() - joinFailures < FAILURES_PER_NODE);
  }

  /** Whether this connection has told the device what it missed. */
  public boolean isSynced() {
    return listings.isSynced(state.id().shard());
  }

  /** Whether the device has verified all that it has reason to think the relay has. */
  public boolean isCurrent() {
    return isSynced() && hasAllThereIs() && !state.view().standing().isForked();
  }

  /**
   * Whether the device may wrap keys on the strength of its view. A removal that a restore lost
   * does not matter here, since nothing after it is sealed under a key from before.
   */
  public boolean mayAct() {
    return isCurrent()
        && !state.view().awaitsDating()
        && state.view().isTrusted()
        && state.unexaminedPart().isEmpty();
  }

  /** As {@link #mayAct}, but a device that has only changed nodes need not wait for its sync. */
  public boolean maySeal() {
    return listings.isInStep(state.id().shard())
        && isLevel()
        && !state.view().awaitsDating()
        && !state.view().standing().isForked()
        && state.view().isTrusted()
        && state.unexaminedPart().isEmpty();
  }

  /** Whether a sync is under way that is likely to bring the missed pushes themselves. */
  public boolean awaitsReplay() {
    return listings.isInStep(state.id().shard()) && !isSynced();
  }

  public void hurrySync() {
    listings.hurry(state.id().shard());
  }

  public boolean isClosed() {
    return isClosed(state.id().shard());
  }

  public boolean isClosed(int shard) {
    return listings.isClosed(shard);
  }

  public boolean isRolledBack() {
    return listings.rolledBack().contains(state.id());
  }

  public void setRolledBack(boolean lacks) {
    if (lacks ? listings.rolledBack().add(state.id()) : listings.rolledBack().remove(state.id())) {
      state.markChanged();
    }
  }

  /** New entries must wait for history, because a base lies before all that is stored. */
  public void needBase(long index) {
    neededBase = index;
  }

  public long neededBase() {
    return neededBase;
  }

  public boolean needsOlder() {
    return neededBase < state.view().origin().oldest();
  }

  public boolean shouldJoin() {
    return state.view().chain().isEmpty() && isLong(hinted) && !joinAbandoned;
  }

  /** In favour of a read from the start. */
  public void abandonJoin() {
    joinAbandoned = true;
    catchUp.soon();
  }

  public int pageEntries() {
    long head = state.view().head().index();
    return (int) (Math.min(head + pageEntries, state.view().standing().lastToFetch()) - head);
  }

  public void onAccepted() {
    setRolledBack(false);
    pageEntries = PAGE_ENTRIES;
    forgetFailures();
  }

  /** The entries before a break may be sound, and a shorter read brings a receipt for them. */
  public void onBroken(long index) {
    pageEntries = Math.clamp(index - state.view().head().index() - 1, 1, PAGE_ENTRIES);
    hint(index);
  }

  /** A read brought nothing, and says that the relay's head is this. */
  public void onEmptyRead(long head) {
    fail();
    hinted = failures.failures() >= FAILURES_PER_HINT ? head : hinted;
  }

  public void onJoinFailed() {
    joinFailures++;
    fail();
  }

  /** A read, a scout or a join got nowhere. */
  public void fail() {
    failures.fail();
    stuck = failures.failures() >= FAILURES_PER_NODE;
    if (failures.failures() == FAILURES_PER_NODE || failures.failures() == 2 * FAILURES_PER_NODE) {
      state.relay().tryAnotherNode();
    }
  }

  /** If not, it is tried again when the wait after the last failure is over. */
  public boolean mayTry() {
    return failures.isReady();
  }

  /** For somebody who begins to wait now, and must not be turned away by earlier failures. */
  public void tryAfresh() {
    if (stuck) {
      stuck = false;
      failures.shorten(FIRST_PAUSE_MILLIS);
      catchUp.soon();
    }
  }

  public void forgetFailures() {
    stuck = false;
    joinFailures = 0;
    failures.reset();
  }
}
