package org.chainmail.device;

import org.chainmail.device.content.ArrivalReports;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/**
 * The relay holds one read mark for each user, which is void once the device that signed it is. So
 * this one says again that it has this shift's urgent messages, whenever another may have ended.
 */
final class VoidedMarks {
  private static final String NOTE = "marks-shared-after";

  private final DeviceParts parts;
  private long endingsKnown;

  VoidedMarks(DeviceParts parts) {
    this.parts = parts;
  }

  void onRevocations() {
    // A new key of the authority ends every sign-in at a shared PC.
    long endings =
        (long) parts.revocations.countOf(parts.user()) + parts.setup.trust().keys().serial();
    if (endings != endingsKnown) {
      endingsKnown = endings;
      if (parts.store.note(NOTE, Decoder::u64).orElse(0L) != endings
          && !OpenCalls.ofOthers(parts.store).isEmpty()) {
        parts.readiness.whenCaughtUp(() -> shareAgain(endings));
      }
    }
  }

  private void shareAgain(long endings) {
    parts.store.putNote(NOTE, new Encoder().u64(endings).toBytes());
    OpenCalls.ofOthers(parts.store)
        .forEach(new ArrivalReports(parts.steps, parts::readMarks)::repeat);
  }
}
