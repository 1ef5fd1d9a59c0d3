package org.chainmail.device.keys;

import java.util.Optional;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.OldChain;
import org.chainmail.protocol.Control;

/** Tells a title that a device cannot read from none. */
public final class Titles {
  private Titles() {}

  /** Whether the founding gave a title whose key this device lacks. */
  public static boolean isFirstLocked(ConversationState state) {
    return isFirstLocked(state.view(), state.store());
  }

  private static boolean isFirstLocked(View view, DeviceStore store) {
    Keyring keyring = view.keyring();
    return keyring
        .founding()
        .or(() -> stored(view, store))
        .filter(first -> !keyring.has(first.epoch()) && holdsTitle(first.sealed(), view, store))
        .isPresent();
  }

  /** A successor has its predecessor's, which decides where the length of the box does not. */
  private static boolean holdsTitle(byte[] sealed, View view, DeviceStore store) {
    return Sealing.holdsTitle(sealed)
        && OldChain.of(view, store)
            .filter(_ -> Sealing.mayHoldOnlyKeys(sealed))
            .map(chain -> hasOne(chain.old(), store))
            .orElse(true);
  }

  /** Whether the conversation has a title now, be it one that this device cannot read. */
  public static boolean hasOne(ConversationState state) {
    return hasOne(state.view(), state.store());
  }

  private static boolean hasOne(View view, DeviceStore store) {
    return !view.title().isEmpty() || isLocked(view, store);
  }

  /** Whether this device lacks the key to the title that it has now. */
  public static boolean isLocked(ConversationState state) {
    return isLocked(state.view(), state.store());
  }

  private static boolean isLocked(View view, DeviceStore store) {
    return view.rename()
        .map(last -> !view.keyring().has(last.epoch()))
        .orElseGet(() -> view.title().isEmpty() && isFirstLocked(view, store));
  }

  private static Optional<Keyring.Founding> stored(View view, DeviceStore store) {
    return store.entries(view.id(), 0, 0).stream()
        .map(first -> (Control.Found) Control.of(first.entry()))
        .map(found -> new Keyring.Founding(found.commitment(), found.sealed()))
        .findFirst();
  }
}
