package org.chainmail.frames.heads;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Entry;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Limits;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;
import org.chainmail.wire.witness.RosterProof;

/**
 * A saved removal, demotion, legal hold, lifting of one or order to erase, as a relay node lodges
 * it with the witnesses before it gives the receipt. It needs level 3.
 */
public record LastingChange(ConversationId conversation, RosterProof proof) {
  public static final int MOST_BYTES = 2 * Limits.BODY_BYTES;

  /** No other frame from a node starts with it. */
  private static final ByteString MARK = ByteString.copyFrom(new byte[] {(byte) 253});

  public static boolean isMadeBy(Entry entry) {
    return switch (entry.header().kind()) {
      case MEMBERS ->
          Control.of(entry) instanceof Control.Members change
              && !(change.removed().isEmpty()
                  && new RosterChange(entry, Head.NONE, change).demoted().isEmpty());
      case HOLD, ERASE -> Ruling.subjectOf(entry).isPresent();
      default -> false;
    };
  }

  public ByteString encode() {
    return MARK.concat(proof.toByteString());
  }

  public static boolean isIn(ByteString frame) {
    return frame.startsWith(MARK);
  }

  /** Checks neither the proof nor any signature. */
  public static LastingChange decode(ByteString frame) {
    MalformedException.requireAtMost(frame.size(), MOST_BYTES, "a lodged change's size in bytes");
    try {
      RosterProof proof =
          RosterProof.parseFrom(isIn(frame) ? frame.substring(MARK.size()) : ByteString.EMPTY);
      return new LastingChange(
          Receipt.decode(proof.getReceipt().toByteArray()).conversation(), proof);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a lodged change cannot be read: " + e.getMessage());
    }
  }
}
