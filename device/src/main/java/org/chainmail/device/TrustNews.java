package org.chainmail.device;

import org.chainmail.client.DeviceListener;
import org.chainmail.protocol.evidence.Evidence;

/** Passes a change in what the device may believe to the parts that it concerns. */
final class TrustNews {
  private final DeviceParts parts;

  TrustNews(DeviceParts parts) {
    this.parts = parts;
  }

  void onFork(Evidence evidence) {
    parts.findings.forked(evidence);
  }

  /** What it went on to hear it might misread. Offline, it keeps all that it has yet to send. */
  void onOutdated() {
    parts.suspend("this release of Chainmail is too old");
    parts.listeners.tell(DeviceListener::onOutdated);
  }

  void forgetForgeries() {
    parts.decrees.forgetForgeries();
    parts.loadedColleagues().doubtAll();
    parts.revocations.forgetForgeries();
  }

  void onArchivedRevocations() {
    parts.conversations.reviewAll();
    parts.background.sweep();
  }

  void onDecrees() {
    parts.conversations.reviewAll();
    parts.listeners.tell(DeviceListener::onRolesChanged);
    parts.background.sweep();
  }

  void onClockChecked() {
    parts.revocations.onClockChecked();
    parts.conversations.reviewAll();
    parts.revocationWatch.onNews();
  }
}
