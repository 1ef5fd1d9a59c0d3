package org.chainmail.device.chain;

import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Kind;

/** Legal holds that stood in an earlier part, and have yet to follow into its successor. */
public final class LostHolds {
  private static final int SCAN_ENTRIES = 16;

  private LostHolds() {}

  /** Whether a hold stands: in this part, in entries that it has lost, or from a part before it. */
  public static boolean binds(View part, DeviceStore store) {
    return part.access().charter().held()
        || WitnessedLosses.of(part.id(), store).holdIndex() > Math.max(0, part.head().index())
        || isOwedIn(part, store);
  }

  /** Whether a hold stood when the predecessor ended, and the successor has had none. */
  public static boolean isOwedIn(View successor, DeviceStore store) {
    // A joiner cannot see whether one was lifted, and by then others have long since written.
    return !successor.access().charter().held()
        && successor.origin().oldest() == 0
        && successor.origin().predecessor().filter(it -> wasHeld(it, successor, store)).isPresent()
        && !hasHoldEntry(successor, store);
  }

  private static boolean wasHeld(Control.Predecessor cited, View successor, DeviceStore store) {
    View old = store.view(cited.conversation());
    return old != null
        && (cited.notice().isPresent()
            || Continuations.isFoundedByAdmin(successor.id(), old, store))
        && binds(old, store);
  }

  /** Whether a hold has been placed or lifted there. */
  public static boolean hasHoldEntry(View part, DeviceStore store) {
    for (long from = 0; from <= part.head().index(); from += SCAN_ENTRIES) {
      if (store.entries(part.id(), from, from + SCAN_ENTRIES - 1).stream()
          .anyMatch(stored -> stored.entry().header().kind() == Kind.HOLD)) {
        return true;
      }
    }
    return false;
  }
}
