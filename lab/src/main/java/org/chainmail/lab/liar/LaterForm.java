package org.chainmail.lab.liar;

import com.google.protobuf.ByteString;
import org.chainmail.frames.Protos;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.LaterFormException;
import org.chainmail.protocol.Revocation;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayFrame;

/**
 * What a frame may hold in a form of a later level. With the authority's word for that level, it
 * stands in for a later release. With any other, it is a lie.
 */
public enum LaterForm {
  ENTRY,
  RECEIPT,
  CHECKPOINT;

  /** The same frame, if it holds none. */
  public RelayFrame in(RelayFrame frame, Revocation signedLevel) {
    ByteString start =
        Protos.bytes(new Encoder().u8(LaterFormException.MARK).raw(signedLevel.encode()).toBytes());
    RelayFrame.Builder recast = frame.toBuilder();
    Delivery delivery = frame.getDelivery();
    if (this == ENTRY && delivery.getEntriesCount() > 0) {
      recast.getDeliveryBuilder().setEntries(0, start.concat(delivery.getEntries(0)));
    } else if (this == RECEIPT && frame.hasDelivery()) {
      recast.getDeliveryBuilder().setReceipt(start.concat(delivery.getReceipt()));
    } else if (this == CHECKPOINT && frame.hasCheckpoint()) {
      recast.getCheckpointBuilder().setSnapshot(start.concat(frame.getCheckpoint().getSnapshot()));
    }
    return recast.build();
  }
}
