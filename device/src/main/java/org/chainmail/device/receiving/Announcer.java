package org.chainmail.device.receiving;

import java.util.List;
import java.util.function.Consumer;
import org.chainmail.client.Arrival;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.ConversationState.Stretch;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.device.step.HeldNews;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Shows verified entries to readers and tells listeners of them, in order, holding back those whose
 * key is on its way. After a join, readers get the newest entries at once, while listeners wait for
 * the {@link JoinBacklog} that come before them. After a restore they wait for the earlier parts.
 */
public final class Announcer {
  private static final int ENTRIES_PER_STEP = 4096;

  /** The rest of the conversation. */
  public interface Events {
    /** For whatever is announced at this moment. */
    Arrival now();

    JoinBacklog newBacklog(long untold, long checkpoint);

    /** {@code begun} says whether listeners have heard of this part already. */
    boolean awaitsEarlierPart(boolean begun);

    /** No later than listeners are told of it. */
    void onMessage(Message message);

    /** Each item as listeners are told of it, and a message again if its key comes later. */
    void onTold(Item item);

    /** There is more to announce than fits in a step. Call {@link #resume} in the next. */
    void onPaused();
  }

  private final ConversationState state;
  private final Intake intake;
  private final KeyFinder keys;
  private final Events events;
  private List<StoredEntry> justVerified = List.of();
  private @Nullable JoinBacklog skipped;
  private @Nullable LockedMessages locked;
  private boolean paused;

  public Announcer(ConversationState state, Intake intake, KeyFinder keys, Events events) {
    this.state = state;
    this.intake = intake;
    this.keys = keys;
    this.events = events;
  }

  /** Saves reading them back from the store. */
  public void onVerified(List<StoredEntry> entries) {
    justVerified = entries;
    for (StoredEntry stored : entries) {
      if (LockedMessages.isLocked(stored.entry(), state.view().keyring())) {
        keys.onUsedBy(stored.entry().sender().subject());
      } else if (stored.entry().header().kind() == Kind.ERASE) {
        ErasureNotices.onOrder(stored, state);
      }
    }
  }

  /** Call before keys are sought. While none is missing, no message can be waiting for one. */
  public void recallLocked() {
    if (!state.view().keyring().unopened().isEmpty()) {
      var _ = locked();
    }
  }

  private LockedMessages locked() {
    if (locked == null) {
      locked = LockedMessages.ofListeners(state);
    }
    return locked;
  }

  public boolean isPaused() {
    return paused;
  }

  /** Whether listeners are still owed something that it could tell them. */
  public boolean isBusy() {
    return paused || skipped != null || state.listeners().held.covers(state.id());
  }

  /** Whether listeners wait for older entries. A first key or first screen may never come. */
  public boolean isAboutToTell() {
    return ((skipped != null && skipped.hasBegun()) || state.listeners().held.covers(state.id()))
        && !awaitsFirstKey(state.view().keyring());
  }

  public void resume() {
    paused = false;
  }

  public ItemReader newReader() {
    return new ItemReader(state, intake.orderedErasure(), events.now());
  }

  public void announce() {
    if (paused) {
      return;
    }
    if (locked != null) {
      paused = !locked.release(ENTRIES_PER_STEP, this::tellReadable);
    }
    if (!paused) {
      announceNew();
    }
    if (locked != null) {
      locked.save();
    }
    if (paused) {
      events.onPaused();
    }
  }

  private void tellReadable(StoredEntry stored) {
    if (newReader().of(stored) instanceof Message message) {
      events.onTold(message);
      state.listeners().tell(listener -> listener.onUnlocked(message));
    }
  }

  private void announceNew() {
    long told = state.listeners().toldThrough(state.id(), state.view().shown());
    long checkpoint = state.view().origin().joined().size() - 1;
    HeldNews held = state.listeners().held;
    boolean wasHeld = held.covers(state.id());
    long untold = wasHeld ? held.firstUntold(state.id()) : told + 1;
    boolean waits = untold <= state.view().head().index() && events.awaitsEarlierPart(untold > 0);
    if (waits && !wasHeld) {
      held.holdFrom(state.id(), untold);
    }
    if (untold <= checkpoint && skipped == null) {
      skipped = events.newBacklog(untold, checkpoint);
      told = Math.max(told, checkpoint);
      if (state.view().shown() < checkpoint) {
        ArrivalTimes arrivals = new ArrivalTimes(state);
        arrivals.add(0, checkpoint, events.now());
        arrivals.save();
        ErasureNotices.onJoined(checkpoint, state);
      }
    }
    long shown = state.view().shown();
    // The device's own duties, such as calling a role's backup, wait for no earlier part.
    Consumer<Item> taker =
        skipped != null ? _ -> {} : waits || wasHeld ? this::heed : this::heedAndTell;
    long through = pass(told + 1, state.view().head().index(), shown, taker);
    justVerified = List.of();
    state.listeners().setToldThrough(state.id(), through);
    if (through > shown) {
      state.put(state.view().withShown(through));
    } else if (through > told) {
      state.markChanged();
    }
    if (wasHeld && !waits) {
      long reached = skipped == null ? pass(untold, through, through, this::tell) : through;
      if (reached < through) {
        held.holdFrom(state.id(), reached + 1);
      } else {
        held.release(state.id());
        state.markChanged();
      }
    }
    if (skipped != null && !waits && skipped.areAtHand(awaitsFirstKey(state.view().keyring()))) {
      skipped.onToldThrough(pass(skipped.next(), through, -1, this::heedAndTell));
      skipped = skipped.next() > through ? null : skipped;
    }
    if (skipped == null) {
      held.endBacklog(state.id());
    } else {
      held.keepBacklog(state.id(), skipped.firstOwed());
    }
  }

  /**
   * Goes through a step's worth of entries, and gives the last that it got past.
   *
   * @param released the last index that has already been let through without its key
   */
  private long pass(long from, long last, long released, Consumer<Item> taker) {
    if (last < from) {
      return from - 1;
    }
    Stretch stretch = stretch(from, Math.min(last, from + ENTRIES_PER_STEP - 1));
    ItemReader items = newReader();
    for (StoredEntry stored : stretch.entries()) {
      if (stored.index() > released && awaitsKey(stored.entry(), state.view().keyring())) {
        items.saveArrivals();
        return stored.index() - 1;
      }
      Item item = items.of(stored);
      if (item != null && item.index() <= state.view().standing().lastToAnnounce()) {
        taker.accept(item);
      }
    }
    items.saveArrivals();
    paused |= stretch.through() < last;
    return stretch.through();
  }

  private void heedAndTell(Item item) {
    heed(item);
    tell(item);
  }

  private void heed(Item item) {
    if (item instanceof Message message) {
      events.onMessage(message);
    }
  }

  private void tell(Item item) {
    events.onTold(item);
    switch (item) {
      case Message message -> {
        state.listeners().tell(listener -> listener.onMessage(message));
        if (message.legibility() == Message.Legibility.AWAITING_KEY) {
          state.entries(message.index(), message.index()).forEach(locked()::addIfLocked);
        }
      }
      case MembershipChange change ->
          state.listeners().tell(listener -> listener.onMembershipChange(change));
    }
  }

  /** A device with no key to the ward has nothing to show, so it waits as long as that takes. */
  private boolean awaitsKey(Entry entry, Keyring keyring) {
    return LockedMessages.isLocked(entry, keyring)
        && (keys.isWorthAwaiting(entry.header().epoch()) || awaitsFirstKey(keyring));
  }

  private boolean awaitsFirstKey(Keyring keyring) {
    return keyring.keys().isEmpty() && state.isMember() && !state.parts().hasKeyAfter(state.id());
  }

  private Stretch stretch(long from, long through) {
    boolean atHand =
        justVerified.size() == through - from + 1 && justVerified.getFirst().index() == from;
    return atHand ? new Stretch(justVerified, through) : state.stretch(from, through);
  }
}
