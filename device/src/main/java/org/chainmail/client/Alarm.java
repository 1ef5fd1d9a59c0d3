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
   * @param agreedAtMost they differ at the next index, and may differ earlier
   */
  record Fork(long agreedAtMost, Evidence evidence, long atMillis) implements Alarm {}
}
