package org.chainmail.lab.bench.worker;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.chainmail.frames.push.Expansion;
import org.chainmail.frames.push.PushExpander;
import org.chainmail.lab.bench.preload.Advance;
import org.chainmail.protocol.MalformedException;
import org.chainmail.relay.trace.TraceKeys;
import org.chainmail.wire.relay.RelayFrame;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one copy of the frames that several devices of this process are sent at about one time. A
 * newer one displaces an older. Thread-safe.
 */
final class SharedFrames {
  /** Enough to outlast the stall of a link. A larger table would burden the collector. */
  private static final int PLACES = 1 << 13;

  /** Shorter frames, such as the answers to pings, would only displace pushes. */
  private static final int LEAST_BYTES = 128;

  /** What a frame did on the first device that verified and read it. */
  record Push(Advance advance, List<Shown> messages) {}

  /** What the shared end of a short push came to, and so does wherever the context is the same. */
  private record Expanded(Expansion expansion, Frame whole) {}

  static final class Frame {
    /** They must not be changed. */
    final byte[] bytes;

    private int kind = -1;
    private @Nullable Boolean sampled;
    volatile @Nullable Push push;
    private volatile @Nullable Expanded expanded;

    Frame(ByteBuffer content) {
      bytes = new byte[content.remaining()];
      content.get(content.position(), bytes);
    }

    Frame(byte[] bytes) {
      this.bytes = bytes;
    }

    /** Whether it delivers an entry that is traced. */
    boolean isSampled() {
      if (sampled == null) {
        sampled =
            Arrays.stream(TraceKeys.inFrame(UnsafeByteOperations.unsafeWrap(bytes)))
                .anyMatch(TraceKeys::isSampled);
      }
      return sampled;
    }

    int kind() {
      if (kind < 0) {
        kind = FrameCounts.kindOf(bytes);
      }
      return kind;
    }
  }

  private final AtomicReferenceArray<@Nullable Frame> table = new AtomicReferenceArray<>(PLACES);

  /** The long form of a connection's next short push, whose bytes are only lent. */
  Frame expand(ByteBuffer frame, PushExpander connection) {
    try {
      return parse(frame, connection);
    } catch (IOException e) {
      throw new MalformedException("a short push does not parse: " + e.getMessage());
    }
  }

  private Frame parse(ByteBuffer frame, PushExpander connection) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(frame);
    if (WireFormat.getTagFieldNumber(in.readTag()) != RelayFrame.SHORT_PUSH_FIELD_NUMBER
        || in.readUInt32() != frame.remaining() - in.getTotalBytesRead()) {
      throw new IOException("the frame holds more or less than it");
    }
    PushExpander.Context context = connection.recall(in);
    Frame rest = share(frame.slice().position(in.getTotalBytesRead()));
    Expanded known = rest.expanded;
    if (known == null || !known.expansion.context().matches(context)) {
      Expansion expansion = Expansion.of(context, in);
      known = new Expanded(expansion, share(expansion.frame().toByteArray()));
      rest.expanded = known;
    }
    connection.remember(known.expansion);
    return known.whole;
  }

  private Frame share(byte[] bytes) {
    return share(ByteBuffer.wrap(bytes), _ -> new Frame(bytes));
  }

  Frame share(ByteBuffer content) {
    return share(content, Frame::new);
  }

  private Frame share(ByteBuffer content, Function<ByteBuffer, Frame> keep) {
    if (content.remaining() < LEAST_BYTES) {
      return keep.apply(content);
    }
    CRC32C sum = new CRC32C();
    sum.update(content.duplicate());
    int place = (int) sum.getValue() & (PLACES - 1);
    Frame known = table.get(place);
    if (known != null && ByteBuffer.wrap(known.bytes).equals(content)) {
      return known;
    }
    Frame added = keep.apply(content);
    table.set(place, added);
    return added;
  }
}
