package org.chainmail.device.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.store.DeviceStore;
import org.chainmail.client.store.View;
import org.chainmail.protocol.Control;

/**
 * Where a restored part of a ward meets its successor, whose founder knew it through {@code
 * lastAgreed}.
 */
public record Seam(View old, View successor, long lastAgreed, DeviceStore store) {
  /** Empty unless it is a restore's successor. The old part is empty until it has been fetched. */
  public static Optional<Seam> before(View successor, DeviceStore store) {
    return successor
        .access()
        .charter()
        .restored()
        .map(
            restored -> {
              View old = store.view(restored.predecessor());
              return new Seam(
                  old == null ? View.empty(restored.predecessor()) : old,
                  successor,
                  restored.lastAgreed(),
                  store);
            });
  }

  /** The newest first. */
  public static List<Seam> allBefore(View part, DeviceStore store) {
    List<Seam> seams = new ArrayList<>(0);
    for (Optional<Seam> next = before(part, store);
        next.isPresent();
        next = before(next.get().old, store)) {
      seams.add(next.get());
    }
    return seams;
  }

  /** If so, this device is no newcomer to the successor, and doubts what it would have there. */
  public static boolean wasFollowed(Control.Found successor, DeviceStore store) {
    return successor
        .predecessor()
        .filter(cited -> cited.notice().isPresent())
        .map(cited -> store.view(cited.conversation()))
        .filter(old -> old.roster().isFollowing())
        .isPresent();
  }

  /** Whether the device has verified all of the old part that the founder knew. */
  public boolean isKnown() {
    return old.head().index() >= lastAgreed && old.roster().isVerified();
  }

  /** Past this index only the witness can say what the old part held. */
  public long lastHeld() {
    return Math.max(lastAgreed, old.head().index());
  }

  /** Whether the ward goes on in another successor than this one. */
  public boolean goesOnElsewhere() {
    return KnownSuccessor.of(old.id(), store).displaced().contains(successor.id());
  }
}
