package org.chainmail.device.keys;

import java.util.Map;
import java.util.Optional;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.EntryProof;
import org.chainmail.device.roster.RosterStep;
import org.chainmail.device.step.Task;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.Trust;

/** Decrypts the entry of each epoch whose key has arrived, which may bring further keys. */
final class EpochReader {
  private static final int TRACED_PER_STEP = 1024;

  private final ConversationState state;
  private final Task task;
  private final Trust trust;
  private boolean asking;

  EpochReader(ConversationState state, Task task, Trust trust) {
    this.state = state;
    this.task = task;
    this.trust = trust;
  }

  boolean isAsking() {
    return asking || !keyring().roots().isTraced();
  }

  void openEpochs() {
    if (!keyring().roots().isTraced()) {
      trace();
    }
    if (!keyring().unopened().isEmpty()) {
      for (Map.Entry<Hash, Long> epoch : Epochs.newest(keyring().unopened(), Integer.MAX_VALUE)) {
        EpochKey key = keyring().keys().get(epoch.getKey());
        if (key != null) {
          read(key, epoch.getValue());
        }
      }
    }
    if (!keyring().unproved().isEmpty()) {
      put(KeyProof.search(state));
    }
    keyring().founding().filter(first -> first.sealed().length > 0).ifPresent(this::seekTitle);
    state.view().roster().lastRename().ifPresent(this::seekKeyOf);
  }

  /** Reads one page further back, until a single key is known to lead to all. */
  private void trace() {
    Keyring keyring = keyring();
    long end = Math.min(keyring.roots().untraced(), state.view().head().index() + 1);
    long from = Math.max(0, end - TRACED_PER_STEP);
    for (StoredEntry stored : state.entries(from, end - 1)) {
      keyring = Epochs.afterTracing(keyring, stored.entry());
    }
    boolean isDone = keyring.roots().epochs().size() < 2 || from <= state.view().origin().oldest();
    state.put(state.view().with(keyring.with(keyring.roots().withUntraced(isDone ? 0 : from))));
    task.in(0);
  }

  /** Each epoch passes it on, so it is asked for only if none has. */
  private void seekKeyOf(RosterStep rename) {
    Hash epoch = ((Control.Rename) rename.control()).epoch();
    if (!keyring().has(epoch) && keyring().unopened().isEmpty()) {
      put(keyring().withUnopened(epoch, rename.index()));
    }
  }

  private void read(EpochKey key, long index) {
    Optional<Entry> stored =
        state.entries(index, index).stream().findFirst().map(StoredEntry::entry);
    if (stored.isPresent() || !isWorthFetching(key)) {
      take(key, stored);
    } else if (!asking) {
      fetch(key, index);
    }
  }

  /** A joiner needs one open epoch's entry: to seal under it, and for the founding key. */
  private boolean isWorthFetching(EpochKey key) {
    return state.view().access().openEpochs().containsKey(key.commitment())
        && keyring().openers().isEmpty();
  }

  private void fetch(EpochKey key, long index) {
    asking = true;
    Statement chain = state.view().chain().statement();
    state.ask(
        task,
        EntryProof.request(state.id(), index, chain.head().index()),
        reply -> {
          asking = false;
          take(
              key,
              EntryProof.first(state.id(), reply)
                  .filter(proven -> proven.isSignedAndOn(chain, trust))
                  .map(EntryProof::entry));
        });
  }

  private void take(EpochKey key, Optional<Entry> entry) {
    put(
        entry
            .map(opening -> Epochs.afterOpening(state.view(), key, opening))
            .orElseGet(() -> keyring().afterOpening(key.commitment())));
  }

  private void seekTitle(Keyring.Founding founding) {
    EpochKey key = keyring().keys().get(founding.epoch());
    if (key != null) {
      put(Epochs.afterFoundingKey(keyring(), founding, key));
    } else if (keyring().unopened().isEmpty()) {
      put(keyring().withUnopened(founding.epoch(), 0)); // No epoch gave it, so it is asked for.
    }
  }

  private Keyring keyring() {
    return state.view().keyring();
  }

  @SuppressWarnings("ReferenceEquality") // A shortcut: a search that finds nothing gives the same.
  private void put(Keyring next) {
    if (next != keyring()) {
      state.put(state.view().with(next));
      task.soon();
    }
  }
}
