package org.chainmail.witness;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.chainmail.frames.channel.Disconnect;
import org.chainmail.wire.transport.Connection;

/**
 * Items on their way to another witness process, cut into frames of a bounded size. Each is encoded
 * at once, while it lies in the processor's cache, and none leaves before a {@link #cut}.
 */
final class FrameBatch {
  private static final int FRAME_BYTES = 256 * 1024;

  /** Past this the link is dropped. Its sessions are listed afresh, so nothing stays lost. */
  private static final long UNSENT_BYTES = 64L * 1024 * 1024;

  private final Connection connection;
  private final int headerBytes;
  private final int field;
  private List<ByteString> frames = new ArrayList<>();
  private byte[] open;
  private int size;

  /** Each frame is the header, with items added to one of its repeated fields. */
  FrameBatch(Connection connection, MessageLite header, int field) {
    this.connection = connection;
    this.field = field;
    open = header.toByteArray();
    headerBytes = open.length;
    size = headerBytes;
  }

  void add(MessageLite item) {
    int bytes = CodedOutputStream.computeMessageSize(field, item);
    if (size + bytes > FRAME_BYTES) {
      endFrame();
    }
    if (size + bytes > open.length) {
      open = Arrays.copyOf(open, 2 * (size + bytes));
    }
    try {
      CodedOutputStream.newInstance(open, size, bytes).writeMessage(field, item);
    } catch (IOException e) {
      throw new IllegalStateException("an item's size was miscounted", e);
    }
    size += bytes;
  }

  boolean isEmpty() {
    return size == headerBytes && frames.isEmpty();
  }

  private void endFrame() {
    if (size > headerBytes) {
      frames.add(ByteString.copyFrom(open, 0, size));
      size = headerBytes;
    }
  }

  /** Gives the sending of the items so far. */
  Runnable cut() {
    endFrame();
    List<ByteString> due = frames;
    frames = new ArrayList<>();
    return () -> send(due);
  }

  private void send(List<ByteString> due) {
    if (connection.channel().bytesBeforeWritable() > UNSENT_BYTES) {
      connection.close(
          new Disconnect(Disconnect.Reason.BUSY, "the other witness reads too slowly"));
    } else if (!due.isEmpty()) {
      connection.send(due);
    }
  }
}
