package org.chainmail.web.patch;

import static org.teavm.jso.typedarrays.Int8Array.fromJavaArray;
import static org.teavm.jso.typedarrays.Int8Array.fromJavaBuffer;

import java.nio.BufferOverflowException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ReadOnlyBufferException;
import org.chainmail.web.compiler.Patch;
import org.chainmail.web.js.ByteCopies;
import org.teavm.jso.typedarrays.DataView;
import org.teavm.jso.typedarrays.Int8Array;

/** TeaVM makes a view of every buffer, and most hold one hash. See {@link ByteCopies}. */
@Patch("java.nio.ByteBufferJsImpl")
public final class ByteBufferJsImplPatch {
  private static final Int8Array SCRATCH = new Int8Array(Long.BYTES);
  private static final DataView NUMBER = new DataView(SCRATCH.getBuffer());

  private ByteBufferJsImplPatch() {}

  public static void getImpl(ByteBuffer buffer, int index, byte[] to, int at, int count) {
    ByteCopies.copy(fromJavaBuffer(buffer), index, fromJavaArray(to), at, count);
  }

  public static void putImpl(ByteBuffer buffer, byte[] from, int start, int index, int count) {
    fromJavaBuffer(buffer).set(part(from, start, count), index);
  }

  /** A view is safe even if the buffer wraps the same array. */
  private static Int8Array part(byte[] bytes, int start, int count) {
    Int8Array all = fromJavaArray(bytes);
    return count == bytes.length
        ? all
        : new Int8Array(all.getBuffer(), all.getByteOffset() + start, count);
  }

  public static long getLong(ByteBuffer buffer) {
    if (buffer.remaining() < Long.BYTES) {
      throw new BufferUnderflowException();
    }
    ByteCopies.copy(fromJavaBuffer(buffer), buffer.position(), SCRATCH, 0, Long.BYTES);
    buffer.position(buffer.position() + Long.BYTES);
    return NUMBER.getBigInt64(0, buffer.order() == ByteOrder.LITTLE_ENDIAN);
  }

  public static ByteBuffer putLong(ByteBuffer buffer, long value) {
    if (buffer.isReadOnly()) {
      throw new ReadOnlyBufferException();
    }
    if (buffer.remaining() < Long.BYTES) {
      throw new BufferOverflowException();
    }
    NUMBER.setBigInt64(0, value, buffer.order() == ByteOrder.LITTLE_ENDIAN);
    fromJavaBuffer(buffer).set(SCRATCH, buffer.position());
    return buffer.position(buffer.position() + Long.BYTES);
  }
}
