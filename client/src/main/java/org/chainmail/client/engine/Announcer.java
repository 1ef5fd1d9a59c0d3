package org.chainmail.client.engine;

import java.util.List;
import org.chainmail.client.Arrival;
import org.chainmail.client.Item;
import org.chainmail.client.MembershipChange;
import org.chainmail.client.Message;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Kind;
import org.jspecify.annotations.Nullable;

/**
 * Shows verified entries to readers and tells listeners of them, in order, holding back those whose
 * key is on its way. After a join, readers get the newest entries at once, while listeners wait for
 * the {@link Arrears} that come before them.
 */
final class Announcer {
  private static final int ENTRIES_PER_STEP = 4096;

  private final Room room;
  private List<StoredEntry> justVerified = List.of();
  private @Nullable Arrears arrears;
  private boolean backlog;

  Announcer(Room room) {
    this.room = room;
  }

  /** Saves reading them back from the store. */
  void onVerified(List<StoredEntry> entries) {
    justVerified = entries;
  }

  boolean hasBacklog() {
    return backlog;
  }

  boolean advance() {
    backlog = false;
    long told = room.engine.listeners.toldThrough(room.id, room.view().shown());
    long checkpoint = room.view().origin().joined().size() - 1;
    if (told < checkpoint) {
      arrears = new Arrears(room, checkpoint);
      told = checkpoint;
      if (room.view().shown() < checkpoint) {
        Arrivals arrivals = new Arrivals(room.engine.store, room.id);
        arrivals.add(0, checkpoint, arrivalNow());
        arrivals.save();
      }
    }
    long shown = room.view().shown();
    long through = pass(told + 1, room.view().head().index(), shown, arrears == null);
    justVerified = List.of();
    room.engine.listeners.setToldThrough(room.id, through);
    if (through > shown) {
      room.put(room.view().withShown(through));
    } else if (through > told) {
      room.markChanged();
    }
    if (arrears != null && arrears.areAtHand()) {
      arrears.onToldThrough(pass(arrears.next(), through, -1, true));
      arrears = arrears.next() > through ? null : arrears;
    }
    if (backlog) {
      room.wakeup().in(0);
    }
    return backlog || arrears != null;
  }

  /**
   * Goes through a step's worth of entries, and gives the last that it got past.
   *
   * @param released the last index that has already been let through without its key
   */
  private long pass(long from, long last, long released, boolean telling) {
    long through = Math.min(last, from + ENTRIES_PER_STEP - 1);
    if (through < from) {
      return from - 1;
    }
    Items items = new Items(room);
    for (StoredEntry stored : entries(from, through)) {
      if (stored.index() > released && awaitsKey(stored.entry(), room.view().keyring())) {
        items.saveArrivals();
        return stored.index() - 1;
      }
      Item item = items.of(stored);
      if (telling && item != null) {
        tell(item);
      }
    }
    items.saveArrivals();
    backlog |= through < last;
    return through;
  }

  private void tell(Item item) {
    switch (item) {
      case Message message -> room.engine.listeners.tell(listener -> listener.onMessage(message));
      case MembershipChange change ->
          room.engine.listeners.tell(listener -> listener.onMembershipChange(change));
    }
  }

  Arrival arrivalNow() {
    Engine engine = room.engine;
    return new Arrival(
        engine.time.now().hospitalMillis(), engine.hasCaughtUp() && room.view().shown() >= 0);
  }

  /** A device with no key at all has nothing to show, so it waits for as long as that takes. */
  private boolean awaitsKey(Entry entry, Keyring keyring) {
    Hash epoch = entry.header().epoch();
    return entry.header().kind() == Kind.MESSAGE
        && !entry.isErased()
        && !keyring.has(epoch)
        && (room.keys.isWorthAwaiting(epoch) || (keyring.keys().isEmpty() && room.isMember()));
  }

  private List<StoredEntry> entries(long from, long through) {
    boolean atHand =
        justVerified.size() == through - from + 1 && justVerified.getFirst().index() == from;
    return atHand ? justVerified : room.engine.store.entries(room.id, from, through);
  }
}
