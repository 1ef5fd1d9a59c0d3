package org.chainmail.device;

import org.chainmail.client.DeviceListener;
import org.chainmail.client.Notice;
import org.chainmail.device.spare.RetiredKeyNotice;
import org.chainmail.protocol.evidence.Evidence;

/** Passes a change in what the device may believe to the parts that it concerns. */
final class TrustNews {
  private static final String SPARE_KEYS_RETIRED =
      "The hospital's key has been replaced, so no spare key from before then opens new messages or a shared PC. Make a new one, unless you have since.";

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

  void onSuccession() {
    parts.decrees.forgetForgeries();
    parts.loadedColleagues().doubtAll();
    parts.revocations.forgetForgeries();
    if (parts.spareKeys.hasListedAny()) {
      parts.listeners.notice(
          new Notice(
              RetiredKeyNotice.ID,
              Notice.Kind.SPARE_KEY,
              SPARE_KEYS_RETIRED,
              parts.steps.wallMillis()));
    }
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

  void onServices() {
    parts.listeners.tell(DeviceListener::onPeopleChanged);
  }

  void onClockChecked() {
    parts.revocations.onClockChecked();
    parts.conversations.reviewAll();
    parts.revocationWatch.onNews();
  }
}
