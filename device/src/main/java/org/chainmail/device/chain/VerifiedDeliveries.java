package org.chainmail.device.chain;

import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.relay.Delivery;
import org.jspecify.annotations.Nullable;

/**
 * Lets the devices of one process share the result of verifying the same delivery at the same head,
 * which is a pure function of those two.
 */
public interface VerifiedDeliveries {
  /** A delivery that was found sound after a head. */
  record Result(Head previous, Delivery delivery, Receipt receipt, EntryPage.Verified verified) {}

  @Nullable Result find(Head previous, Delivery delivery);

  void put(Result result);
}
