package org.chainmail.wire.transport;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/**
 * A binary WebSocket frame as a server sends it (RFC 6455, section 5.2). A server masks nothing, so
 * one encoding serves every connection. Immutable.
 */
public final class ServerFrame {
  private static final byte WHOLE_BINARY_MESSAGE = (byte) 0x82;
  private static final int TWO_BYTE_LENGTH = 126;
  private static final int EIGHT_BYTE_LENGTH = 127;
  private static final int LONGEST_HEADER = 10;

  private final byte[] bytes;
  private final int length;
  private final int payloadStart;

  public ServerFrame(ByteString payload) {
    int size = payload.size();
    bytes = new byte[LONGEST_HEADER + size];
    ByteBuffer out = ByteBuffer.wrap(bytes).put(WHOLE_BINARY_MESSAGE);
    if (size < TWO_BYTE_LENGTH) {
      out.put((byte) size);
    } else if (size <= Character.MAX_VALUE) {
      out.put((byte) TWO_BYTE_LENGTH).putChar((char) size);
    } else {
      out.put((byte) EIGHT_BYTE_LENGTH).putLong(size);
    }
    payloadStart = out.position();
    payload.copyTo(out);
    length = out.position();
  }

  public int length() {
    return length;
  }

  /** Copies what fits of the bytes from an offset on, and gives their number. */
  int copyTo(ByteBuffer out, int from) {
    int count = Math.min(length - from, out.remaining());
    out.put(bytes, from, count);
    return count;
  }

  ByteBuf buffer() {
    return Unpooled.wrappedBuffer(bytes, 0, length);
  }

  ByteBuf payload() {
    return Unpooled.wrappedBuffer(bytes, payloadStart, length - payloadStart);
  }
}
