package org.chainmail.device.keys;

import java.util.Optional;
import org.chainmail.client.crypto.Sealing;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.protocol.Control;

/** Tells a title that a device cannot read from none. */
public final class Titles {
  private Titles() {}

  /** Whether the founding gave a title whose key this device lacks. */
  public static boolean isFirstLocked(ConversationState state) {
    Keyring keyring = state.view().keyring();
    return keyring
        .founding()
        .or(() -> stored(state))
        .filter(first -> !keyring.has(first.epoch()) && Sealing.holdsTitle(first.sealed()))
        .isPresent();
  }

  /** Whether the conversation has a title now, be it one that this device cannot read. */
  public static boolean hasOne(ConversationState state) {
    return !state.view().title().isEmpty() || isLocked(state);
  }

  /** Whether this device lacks the key to the title that it has now. */
  public static boolean isLocked(ConversationState state) {
    View view = state.view();
    return view.rename()
        .map(last -> !view.keyring().has(last.epoch()))
        .orElseGet(() -> view.title().isEmpty() && isFirstLocked(state));
  }

  private static Optional<Keyring.Founding> stored(ConversationState state) {
    return state.entries(0, 0).stream()
        .map(first -> (Control.Found) Control.of(first.entry()))
        .map(found -> new Keyring.Founding(found.commitment(), found.sealed()))
        .findFirst();
  }
}
