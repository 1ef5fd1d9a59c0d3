package org.chainmail.frames;

import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import org.chainmail.wire.witness.LastHeads;

/** Tells a node's {@link LastHeads} from its lodgements, which reach a witness in the same way. */
public final class LastHeadsFrames {
  /** So that a frame stays under a lodgement's limit. */
  public static final int MOST_ITEMS = 512;

  public static final int CONVERSATIONS_PER_COPY = 64;

  /** For the nodes to give their heads. It is also how far a lying one can put a revocation off. */
  public static final Duration OPEN_FOR = Duration.ofSeconds(8);

  private static final byte MARKER = (byte) 255;

  private LastHeadsFrames() {}

  public static byte[] encode(LastHeads heads) {
    return Bytes.concat(new byte[] {MARKER}, heads.toByteArray());
  }

  /** Empty for a frame of another kind. */
  public static Optional<LastHeads> decode(ByteBuffer frame) throws InvalidProtocolBufferException {
    return frame.hasRemaining() && frame.get() == MARKER
        ? Optional.of(LastHeads.parseFrom(frame))
        : Optional.empty();
  }
}
