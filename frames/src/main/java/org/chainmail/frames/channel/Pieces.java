package org.chainmail.frames.channel;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Carries a sealed frame to a browser in short messages. A browser hears nothing of a message until
 * it is whole, and would take a slow link for a dead server. Not thread-safe.
 */
final class Pieces {
  /** A message of just this length is never a frame's last. */
  static final int PIECE_BYTES = 4096;

  private static final int MOST_BYTES = Limits.FRAME_BYTES + SealedFrames.OVERHEAD_BYTES;

  private @Nullable ByteArrayOutputStream begun;

  static List<byte[]> split(byte[] sealed) {
    if (sealed.length < PIECE_BYTES) {
      return List.of(sealed);
    }
    List<byte[]> pieces = new ArrayList<>();
    for (int from = 0; from <= sealed.length; from += PIECE_BYTES) {
      pieces.add(Arrays.copyOfRange(sealed, from, Math.min(from + PIECE_BYTES, sealed.length)));
    }
    return pieces;
  }

  /** The sealed frame, if this message ends it. */
  Optional<byte[]> join(byte[] message) throws Disconnect {
    boolean last = message.length != PIECE_BYTES;
    if (begun == null && last) {
      return Optional.of(message);
    }
    ByteArrayOutputStream whole = begun == null ? new ByteArrayOutputStream() : begun;
    if (message.length > MOST_BYTES - whole.size()) {
      throw new Disconnect(Disconnect.Reason.MALFORMED, "a frame is too long");
    }
    whole.write(message, 0, message.length);
    begun = last ? null : whole;
    return last ? Optional.of(whole.toByteArray()) : Optional.empty();
  }
}
