package org.chainmail.client.engine;

import java.util.Map;
import java.util.Optional;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Statement;

/** Decrypts the entry of each epoch whose key has arrived, which may bring further keys. */
final class EpochReader {
  private final Room room;
  private boolean asking;

  EpochReader(Room room) {
    this.room = room;
  }

  boolean isAsking() {
    return asking;
  }

  void advance() {
    if (!keyring().unopened().isEmpty()) {
      for (Map.Entry<Hash, Long> epoch : Epochs.newest(keyring().unopened(), Integer.MAX_VALUE)) {
        EpochKey key = keyring().keys().get(epoch.getKey());
        if (key != null) {
          read(key, epoch.getValue());
        }
      }
    }
    if (!keyring().unproved().isEmpty()) {
      put(KeyProof.search(room.view(), room.engine.store));
    }
    keyring().founding().filter(first -> first.sealed().length > 0).ifPresent(this::seekTitle);
  }

  private void read(EpochKey key, long index) {
    Optional<Entry> stored =
        room.engine.store.entries(room.id, index, index).stream()
            .findFirst()
            .map(StoredEntry::entry);
    if (stored.isPresent() || !isWorthFetching(key)) {
      take(key, stored);
    } else if (!asking) {
      fetch(key, index);
    }
  }

  /** A joiner needs one open epoch's entry: to seal under it, and for the founding key. */
  private boolean isWorthFetching(EpochKey key) {
    return room.view().access().openEpochs().containsKey(key.commitment())
        && keyring().openers().isEmpty();
  }

  private void fetch(EpochKey key, long index) {
    asking = true;
    Statement chain = room.view().chain().statement();
    room.ask(
        Proven.request(room.id, index, chain.head().index()),
        reply -> {
          asking = false;
          take(
              key,
              Proven.first(room.id, reply)
                  .filter(proven -> proven.isSignedAndOn(chain, room.engine.trust))
                  .map(Proven::entry));
        });
  }

  private void take(EpochKey key, Optional<Entry> entry) {
    put(
        entry
            .map(opening -> Epochs.afterOpening(room.view(), key, opening))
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
    return room.view().keyring();
  }

  @SuppressWarnings("ReferenceEquality") // A shortcut: a search that finds nothing gives the same.
  private void put(Keyring next) {
    if (next != keyring()) {
      room.put(room.view().with(next));
      room.touch();
    }
  }
}
