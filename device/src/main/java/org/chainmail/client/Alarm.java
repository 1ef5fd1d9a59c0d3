package org.chainmail.client;

import org.chainmail.protocol.evidence.Evidence;

/** An accusation against the relay. No crash, partition or retry raises one. */
public sealed interface Alarm {
  long atMillis();

  /**
   * A node supplied something that does not extend the chain. It was never shown.
   *
   * @param reason a clause that follows "because"
   */
  record BrokenLink(long index, String reason, String node, long atMillis) implements Alarm {}

  /**
   * The relay signed two histories. The evidence verifies offline.
   *
   * @param agreedAtMost the last index that both may share, or the device's head then if that was
   *     lower
   */
  record Fork(long agreedAtMost, Evidence evidence, long atMillis) implements Alarm {}
}
