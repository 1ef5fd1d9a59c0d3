package org.chainmail.lab.sim.devices;

import static org.chainmail.lab.sim.servers.SimulatedRelay.TWIN;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.chainmail.lab.liar.Lie;
import org.chainmail.protocol.Receipt;

/** The receipts that a device last had from the relay's twin, which signs in a real node's name. */
final class TwinReceipts {
  private final Set<ByteString> receipts = new HashSet<>();

  void onFrame(String node, byte[] frame) {
    if (node.equals(TWIN)) {
      receipts.add(Lie.parse(frame).getDelivery().getReceipt());
    } else if (!receipts.isEmpty()) {
      // A real node that gives the very same receipt answers for it.
      receipts.remove(Lie.parse(frame).getDelivery().getReceipt());
    }
  }

  /** Empty if it is its signer's. */
  Optional<String> giverOf(Receipt receipt) {
    return !receipts.isEmpty() && receipts.contains(ByteString.copyFrom(receipt.encode()))
        ? Optional.of(TWIN)
        : Optional.empty();
  }
}
