package org.chainmail.device.chain;

import java.util.List;
import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.frames.heads.Ruling;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Kind;
import org.chainmail.protocol.LateErasure;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.UserId;

/** Legal holds that stood in an earlier part, and have yet to follow into its successor. */
public final class LostHolds {
  private static final String LIFTING = "lifting/";
  private static final int SCAN_ENTRIES = 16;

  private LostHolds() {}

  /** Whether a hold stands: in this part, in entries that it has lost, or from a part before it. */
  public static boolean binds(View part, DeviceStore store) {
    return !endsLifted(part, store)
        && (part.access().charter().held()
            || WitnessedLosses.of(part.id(), store).holdIndex() > Math.max(0, part.head().index())
            || isOwedIn(part, store));
  }

  /** Whether the last that is known of the part's holds is a lifting that only the witness has. */
  public static boolean endsLifted(View part, DeviceStore store) {
    return witnessedLifting(part.id(), store)
        .filter(it -> it.index() > part.head().index())
        .isPresent();
  }

  /** Empty if the witness has shown a later hold. */
  public static Optional<LateErasure.Placed> witnessedLifting(
      ConversationId old, DeviceStore store) {
    return Optional.ofNullable(store.note(LIFTING + old))
        .flatMap(note -> LateErasure.Grounds.decode(note).release())
        .filter(it -> it.index() > WitnessedLosses.of(old, store).holdIndex());
  }

  /** No chain shows who was the keeper then, so it counts only from one who could lift it now. */
  public static void onWitnessed(Ruling lifting, ConversationState old) {
    Optional<UserId> keeper = old.parts().decrees().policy().flatMap(RecordsPolicy::keeper);
    if (keeper.equals(Optional.of(lifting.entry().sender().subject()))
        && !old.revocationNews().isRevoked().test(lifting.entry().header().device())) {
      LateErasure.Placed signed =
          new LateErasure.Placed(lifting.previous(), lifting.entry(), List.of());
      old.store()
          .putNote(
              LIFTING + old.id(), new LateErasure.Grounds(List.of(), Optional.of(signed)).encode());
    }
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
