package org.chainmail.relay.lodging;

import org.chainmail.consensus.keeping.Keepers.Needs;
import org.chainmail.consensus.peer.Panel;

/** Something that enough of a panel must keep. For one event loop. */
abstract class Errand {
  private final Panel panel;
  private final Needs needs;

  Errand(Panel panel, Needs needs) {
    this.panel = panel;
    this.needs = needs;
  }

  final Panel panel() {
    return panel;
  }

  final Needs needs() {
    return needs;
  }

  /** Unless it was sent there already, or the link has no room. */
  abstract void sendTo(WitnessLink link);

  abstract boolean isKeptBy(WitnessLink link);

  boolean isRefusedBy(WitnessLink link) {
    return false;
  }

  abstract void finish(boolean kept);
}
