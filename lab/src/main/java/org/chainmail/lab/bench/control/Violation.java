package org.chainmail.lab.bench.control;

import java.util.Locale;

/** What must never happen, however slow the run. */
public enum Violation {
  /** A saved message that the relay no longer has, or that a recipient passed over. */
  LOST,
  DUPLICATES,
  ORDER_DISAGREEMENTS,
  FALSE_ALARMS,
  /** A non-member's device read a message, or holds a key, from after its user was removed. */
  READ_AFTER_REMOVAL,
  /** A message that was shown with other bytes than were sent, or could not be decrypted. */
  WRONG_CONTENT,
  /** A change of members that was neither saved nor refused, though its device stayed online. */
  UNFINISHED_CHANGES,
  /** The client library stopped a device, because one of its invariants broke. */
  FAILED_DEVICES;

  /** Its name in reports. */
  public String key() {
    return name().toLowerCase(Locale.ROOT);
  }
}
