package org.chainmail.relay.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Frames on their way to an event loop's connections. Reused, so that queueing allocates nothing.
 */
final class WaitingFrames<T> {
  /** Seconds of work. Other gateways go on taking appends, so refusing ours would be no bound. */
  static final long MOST_BYTES = 64 << 20;

  private static final int BYTES_FOR_EACH_RECIPIENT = 64;

  private final List<T> recipients = new ArrayList<>();
  private final List<ByteString> frames = new ArrayList<>();
  private final BitSet pushed = new BitSet();
  private long bytes;
  private boolean overflowed;

  interface Writer<T> {
    void write(T recipient, ByteString frame, boolean push);
  }

  /** Drops the frame if too much is waiting. */
  @SuppressWarnings("ReferenceEquality") // An equal copy takes memory of its own.
  void add(T recipient, ByteString frame, boolean push) {
    if (bytes >= MOST_BYTES) {
      overflowed = true;
      return;
    }
    boolean shared = !frames.isEmpty() && frames.getLast() == frame;
    bytes += BYTES_FOR_EACH_RECIPIENT + (shared ? 0 : frame.size());
    pushed.set(frames.size(), push);
    recipients.add(recipient);
    frames.add(frame);
  }

  boolean isEmpty() {
    return frames.isEmpty();
  }

  /** Empties the queue, in order. Gives false if any frame was dropped since the last call. */
  boolean drainTo(Writer<T> writer) {
    for (int i = 0; i < frames.size(); i++) {
      writer.write(recipients.get(i), frames.get(i), pushed.get(i));
    }
    boolean complete = !overflowed;
    recipients.clear();
    frames.clear();
    bytes = 0;
    overflowed = false;
    return complete;
  }
}
