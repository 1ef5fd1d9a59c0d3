package org.chainmail.consensus.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.chainmail.consensus.peer.Opening;

/**
 * The log entry with which a leader opens its term, at level 4. It holds the commands that only the
 * witnesses had, so that all of them are adopted or none.
 */
public final class OpeningEntry {
  /** No protobuf message starts with a zero. */
  private static final ByteString MARK = ByteString.copyFromUtf8("\0open");

  private static final int HEADER_AT = MARK.size() + Integer.BYTES;

  private OpeningEntry() {}

  public static ByteBuffer encode(Opening opening, ByteString adopted) {
    byte[] header = opening.toByteArray();
    return ByteBuffer.allocate(HEADER_AT + header.length + adopted.size())
        .put(MARK.asReadOnlyByteBuffer())
        .putInt(header.length)
        .put(header)
        .put(adopted.asReadOnlyByteBuffer())
        .flip();
  }

  public static boolean is(ByteBuffer entry) {
    return entry.remaining() >= HEADER_AT
        && entry.slice(entry.position(), MARK.size()).equals(MARK.asReadOnlyByteBuffer());
  }

  public static Opening decode(ByteBuffer entry) throws IOException {
    return Opening.parseFrom(entry.slice().slice(HEADER_AT, headerBytes(entry)));
  }

  /** What a machine is to apply for any entry but a configuration. It may be empty. */
  public static ByteBuffer commandIn(ByteBuffer entry) {
    int from =
        is(entry) ? HEADER_AT + headerBytes(entry) : PanelEntry.is(entry) ? entry.remaining() : 0;
    return entry.slice().position(from).slice();
  }

  private static int headerBytes(ByteBuffer entry) {
    return entry.slice().getInt(MARK.size());
  }
}
