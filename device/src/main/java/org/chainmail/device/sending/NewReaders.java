package org.chainmail.device.sending;

import com.google.common.collect.Sets;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.Seats;
import org.chainmail.device.keys.KeyFinder;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.Limits;
import org.jspecify.annotations.Nullable;

/** Tells who is owed a key once this device's entry has added them, or opened an epoch. */
final class NewReaders {
  private final ConversationState state;
  private final KeyFinder keys;
  private final Outbox.Events events;

  /** The last run that opens an epoch. Its flight ends at a removal, which is delivered first. */
  private @Nullable Run opening;

  NewReaders(ConversationState state, KeyFinder keys, Outbox.Events events) {
    this.state = state;
    this.keys = keys;
    this.events = events;
  }

  void onLaunched(Run run) {
    opening = run.opens == null && !run.isShortOfWraps ? opening : run;
  }

  void onOwnEntry(StoredEntry stored) {
    Kind kind = stored.entry().header().kind();
    if (kind == Kind.MEMBERS && stored.index() > state.view().head().index() - Limits.BASE_REACH) {
      events.onAdded(Seats.usersAddedBy(Control.of(stored.entry())));
    }
    if (kind == Kind.FOUND && opening != null) {
      events.onAdded(Sets.difference(state.view().access().members().keySet(), opening.keyed));
      opening = null;
    }
    EpochKey key = opening == null || kind != Kind.EPOCH ? null : opening.opens;
    if (opening != null
        && key != null
        && state.view().keyring().unopened().containsKey(key.commitment())) {
      keys.add(key);
      events.onAdded(Sets.difference(state.view().access().members().keySet(), opening.keyed));
      opening = null;
    }
  }

  /** Only {@link #opening} knows whom that epoch's wraps left out. */
  boolean awaitsOwnEpoch() {
    Run run = opening;
    long head = state.view().head().index();
    return run != null
        && state.view().access().openEpochs().isEmpty()
        && state.entries(head, head).stream().anyMatch(stored -> run.holds(stored.entry()));
  }
}
