package org.chainmail.device.history;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.chainmail.client.store.Outgoing;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.BrokenChain;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Gap;
import org.chainmail.device.chain.Verifier;
import org.chainmail.device.chain.Waiters;
import org.chainmail.device.keys.Epochs;
import org.chainmail.device.step.Backoff;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Fault;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Loads history from before the checkpoint that the device joined at, backward by hash links and
 * with every signature checked. Several pages travel at once.
 */
public final class Backfill {
  private static final int LONGEST_PAGE = 1024;
  private static final int SHORTEST_PAGE = 16;
  private static final int WINDOW = 4;

  /** Whatever else the device asks for, such as a receipt, waits behind the pages on their way. */
  private static final long QUEUE_MILLIS = 1000;

  private final ConversationState state;
  private final Task task;
  private final Gap gap;
  private final Waiters waiters;
  private final Verifier verifier;
  private final Backoff failures;

  /** Pages that have arrived, by last index. */
  private final Map<Long, List<StoredEntry>> arrived = new HashMap<>();

  private long wanted = Long.MAX_VALUE;
  private long requestedFrom = Long.MAX_VALUE;
  private int pageEntries = 64;
  private int pending;
  private boolean failed;

  public Backfill(ConversationState state, Task task, Gap gap, Waiters waiters, Verifier verifier) {
    this.state = state;
    this.task = task;
    this.gap = gap;
    this.waiters = waiters;
    this.verifier = verifier;
    failures = new Backoff(task, 200, 5000);
  }

  public void want(long index) {
    if (Math.max(0, index) < wanted) {
      wanted = Math.max(0, index);
      task.soon();
    }
  }

  /** Whether the relay has been given a fair chance to supply what is wanted. */
  public boolean isStuck() {
    return isRefused() || !state.relay().isOnline();
  }

  /** Whether it is stuck although there is a relay to ask. */
  public boolean isRefused() {
    return failures.failures() > 3 && state.relay().isOnline();
  }

  /** Stores what has arrived, and asks for more. False if no more is wanted. */
  public boolean load() {
    try {
      storeArrived();
    } catch (BrokenChain broken) {
      state.brokenLink(broken);
      failed = true;
    }
    if (pending == 0 && (failed || !arrived.isEmpty())) {
      failed = false;
      arrived.clear();
      failures.fail();
    }
    long oldest = state.view().origin().oldest();
    if (pending == 0) {
      requestedFrom = oldest;
      if (wanted >= oldest || (isStuck() && !waiters.hasAny() && !gap.needsOlder())) {
        wanted = Long.MAX_VALUE;
        failures.reset();
        return false;
      }
    }
    boolean yields = isSending();
    while (!failed
        && requestedFrom > wanted
        && pending + arrived.size() < (yields ? 1 : WINDOW)
        && failures.isReady()) {
      request(Math.max(wanted, requestedFrom - pageEntries), requestedFrom - 1);
    }
    return true;
  }

  /** In a busy conversation, an offer that waits behind a full window has always run out. */
  private boolean isSending() {
    return state.store().pending(state.id(), 1).stream().anyMatch(Outgoing::exposed);
  }

  private void request(long from, long through) {
    requestedFrom = from;
    pending++;
    int asked = pageEntries;
    long askedAtMillis = state.steps().nowMillis();
    RangeFetch.fetch(
        state,
        task,
        verifier,
        from,
        through,
        asked,
        whole -> {
          pending--;
          fitPages(asked, state.steps().nowMillis() - askedAtMillis);
          failed |= whole.isEmpty();
          whole.ifPresent(range -> arrived.put(through, range.entries()));
        });
  }

  private void fitPages(int asked, long tookMillis) {
    long queuedMillis = Math.max(1, tookMillis - state.relay().roundTripMillis());
    long fitting = Math.min(2L * asked, asked * QUEUE_MILLIS / queuedMillis);
    pageEntries = Math.clamp(fitting, SHORTEST_PAGE, LONGEST_PAGE);
  }

  private void storeArrived() throws BrokenChain {
    List<StoredEntry> entries;
    while ((entries = arrived.remove(state.view().origin().oldest() - 1)) != null) {
      View view = state.view();
      if (!entries.getLast().hash().equals(hashBefore(view))) {
        throw new BrokenChain(entries.getLast().index(), "the next entry does not link to it");
      }
      if (!explainsErasures(entries)) {
        failed = true;
        return;
      }
      state.store(entries);
      state.put(
          view.with(view.origin().withOldest(entries.getFirst().index()))
              .with(Epochs.afterOlder(view.keyring(), entries)));
      failures.reset();
      task.soon();
    }
  }

  private @Nullable Hash hashBefore(View view) {
    long oldest = view.origin().oldest();
    List<StoredEntry> first = state.entries(oldest, oldest);
    return first.isEmpty() ? state.hashAt(oldest - 1) : first.getFirst().previous();
  }

  /** False if the order may be among entries that the device has yet to verify. */
  private boolean explainsErasures(List<StoredEntry> entries) throws BrokenChain {
    long erasedBefore = state.erasedBefore();
    for (StoredEntry stored : entries) {
      if (!stored.entry().isErased()) {
        continue;
      }
      boolean unordered = stored.index() >= erasedBefore && state.readsAll();
      if (stored.entry().header().kind() != Kind.MESSAGE
          || (unordered && gap.isCurrent() && failures.failures() > 2)) {
        throw new BrokenChain(stored.index(), Fault.MISSING_BODY);
      }
      if (unordered && !gap.needsOlder()) {
        gap.refresh();
        return false;
      }
    }
    return true;
  }
}
