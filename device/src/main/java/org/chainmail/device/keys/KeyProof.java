package org.chainmail.device.keys;

import java.util.List;
import java.util.Map;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.crypto.MessageBody;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.Keyring.Unproved;
import org.chainmail.client.store.StoredEntry;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Limits;

/**
 * Shows that a key is no newer than this device's chain. A commitment cannot: anyone can copy one
 * into an epoch on a branch from before their removal, and wait for the key to be handed over. But
 * a box names the device that sealed it, and that device's entry names the history that it had
 * verified. So a key is proved by an entry that opens under it and shares this device's history.
 */
final class KeyProof {
  /** A key that nobody used for this long is left unproved. */
  private static final int SEARCHED_ENTRIES = 2 * Limits.CHECKPOINT_INTERVAL;

  private static final int STEP_ENTRIES = 64;

  private KeyProof() {}

  /** A base before a joiner's checkpoint says nothing of what came between the two. */
  static boolean sharesHistory(View view, Entry entry) {
    return entry.header().base().index() >= firstVerifiedBase(view);
  }

  private static long firstVerifiedBase(View view) {
    return Math.max(0, view.origin().joined().size() - 1);
  }

  /** Adds a key that came in a wrap, or in the entry of an epoch that is itself unproved. */
  static Keyring withUnproved(Keyring keyring, EpochKey key) {
    Hash epoch = key.commitment();
    long from = keyring.unopened().getOrDefault(epoch, Unproved.NOWHERE);
    return keyring.has(epoch) ? keyring : keyring.withUnproved(key, new Unproved(from, List.of()));
  }

  /** Looks for a message under each key whose own entry did not prove it. */
  static Keyring search(ConversationState state) {
    View view = state.view();
    Keyring keyring = view.keyring();
    for (Map.Entry<Hash, Unproved> each : view.keyring().unproved().entrySet()) {
      EpochKey key = keyring.keys().get(each.getKey());
      long from = Math.max(each.getValue().searchFrom(), firstVerifiedBase(view));
      if (key == null || from > view.head().index() || keyring.proved(each.getKey()) != null) {
        continue;
      }
      long through = Math.min(view.head().index(), from + SEARCHED_ENTRIES - 1);
      boolean open = view.access().openEpochs().containsKey(each.getKey());
      keyring =
          isUsed(key, state, from, through)
              ? keyring.with(key)
              : keyring.withUnproved(
                  key,
                  new Unproved(open ? through + 1 : Unproved.NOWHERE, each.getValue().leadsTo()));
    }
    return keyring;
  }

  private static boolean isUsed(EpochKey key, ConversationState state, long from, long through) {
    for (long next = from; next <= through; next += STEP_ENTRIES) {
      for (StoredEntry stored : state.entries(next, Math.min(through, next + STEP_ENTRIES - 1))) {
        Entry entry = stored.entry();
        if (entry.header().epoch().equals(key.commitment())
            && sharesHistory(state.view(), entry)
            && MessageBody.open(key, entry).isPresent()) {
          return true;
        }
      }
    }
    return false;
  }
}
