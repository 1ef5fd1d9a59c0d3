package org.chainmail.relay.trace;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.chainmail.protocol.Ed25519;
import org.chainmail.wire.relay.Delivery;
import org.chainmail.wire.relay.RelayFrame;

/**
 * An entry is traced under the first eight bytes of its signature. Every process on its way has
 * those, so no frame carries anything for the trace. They are random, so they also pick the sample.
 * An entry that loses a race is signed again, and so each attempt has a trace of its own.
 */
public final class TraceKeys {
  /** One entry in this many is in the sample. */
  public static final int SAMPLE = 16;

  private static final long[] NONE = {};

  private TraceKeys() {}

  public static boolean isSampled(long key) {
    return key % SAMPLE == 0;
  }

  /** The entry need not be well formed. */
  public static long of(ByteString entry) {
    return before(entry.size(), entry);
  }

  public static long[] of(List<ByteString> entries) {
    long[] keys = new long[entries.size()];
    Arrays.setAll(keys, i -> of(entries.get(i)));
    return keys;
  }

  /** Those of a relay's frame if it is a delivery, found without copying it. */
  public static long[] inFrame(ByteString frame) {
    CodedInputStream in = frame.newCodedInput();
    try {
      if (!skipTo(RelayFrame.DELIVERY_FIELD_NUMBER, in)) {
        return NONE;
      }
      in.pushLimit(in.readUInt32());
      long[] keys = new long[1];
      int count = 0;
      while (skipTo(Delivery.ENTRIES_FIELD_NUMBER, in)) {
        in.skipRawBytes(in.readUInt32());
        keys = count < keys.length ? keys : Arrays.copyOf(keys, 2 * count);
        keys[count++] = before(in.getTotalBytesRead(), frame);
      }
      return count == keys.length ? keys : Arrays.copyOf(keys, count);
    } catch (IOException _) {
      return NONE;
    }
  }

  private static boolean skipTo(int field, CodedInputStream in) throws IOException {
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == field) {
        return true;
      }
      in.skipField(tag);
    }
    return false;
  }

  private static long before(int entryEnd, ByteString bytes) {
    int start = entryEnd - Ed25519.SIGNATURE_BYTES;
    long key = 0;
    for (int i = 0; start >= 0 && i < Long.BYTES; i++) {
      key = key << Byte.SIZE | Byte.toUnsignedLong(bytes.byteAt(start + i));
    }
    return key;
  }
}
