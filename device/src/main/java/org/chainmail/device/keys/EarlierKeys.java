package org.chainmail.device.keys;

import java.util.List;
import java.util.Objects;
import org.chainmail.client.crypto.EpochKey;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.Keyring;
import org.chainmail.client.store.View;
import org.chainmail.device.chain.ConversationState;
import org.chainmail.device.chain.KnownSuccessor;

/**
 * A successor passes on the keys of the part before it as it does those of its own earlier epochs,
 * so whoever is added later can read all the history.
 */
public final class EarlierKeys {
  private EarlierKeys() {}

  /** Those that lead to all that the device may pass on. */
  public static List<EpochKey> of(View part) {
    Keyring keyring = part.keyring();
    return keyring.roots().epochs().stream().map(keyring::proved).filter(Objects::nonNull).toList();
  }

  /**
   * Takes in those that the founder lacked. They become roots, so an epoch opens to pass them on.
   * True if there were any.
   *
   * @param later the parts after the old one, from the successor back
   */
  public static boolean adopt(ConversationState successor, List<View> later, View old) {
    Keyring keyring = successor.view().keyring();
    List<EpochKey> lacked =
        of(old).stream()
            .filter(key -> later.stream().noneMatch(part -> part.keyring().has(key.commitment())))
            .toList();
    if (lacked.isEmpty()
        || !keyring.lacksNone()
        || !Epochs.isFullyRead(keyring)
        || !Epochs.isFullyRead(old.keyring())
        || !hasNewcomers(successor.view())
        || !leadsOn(old, later, successor.store())) {
      return false;
    }
    lacked.forEach(
        key -> successor.put(successor.view().with(successor.view().keyring().with(key))));
    return true;
  }

  private static boolean hasNewcomers(View successor) {
    return successor.access().members().values().stream().anyMatch(it -> it.admittedAt() > 0);
  }

  private static boolean leadsOn(View old, List<View> later, DeviceStore store) {
    return later.isEmpty()
        || (KnownSuccessor.isChosen(later.getLast(), old, store)
            && leadsOn(later.getLast(), later.subList(0, later.size() - 1), store));
  }

  /** Those that the old part lacks, and its successor has brought. */
  public static List<EpochKey> brought(View old, View successor) {
    return old.keyring().unopened().keySet().stream()
        .filter(epoch -> !old.keyring().has(epoch))
        .map(successor.keyring().keys()::get)
        .filter(Objects::nonNull)
        .toList();
  }
}
