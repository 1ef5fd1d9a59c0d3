package org.chainmail.device.sending;

import org.chainmail.client.SendId;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a removal stops bringing its own epoch. Each rival's removal voids that epoch, so
 * such runs land one at a time, and all that wait wrap again each time. Nothing voids a removal
 * that goes alone. Any number of those land together, and one epoch then follows them all.
 */
final class RemovalTries {
  /** Not at once, since nobody can send between a lone removal and that epoch. */
  private static final int WITH_AN_EPOCH = 2;

  private @Nullable SendId removal;
  private int tries;

  void onTriedWithEpoch(SendId send) {
    tries = send.equals(removal) ? tries + 1 : 1;
    removal = send;
  }

  boolean goesAlone(SendId send) {
    return send.equals(removal) && tries >= WITH_AN_EPOCH;
  }
}
