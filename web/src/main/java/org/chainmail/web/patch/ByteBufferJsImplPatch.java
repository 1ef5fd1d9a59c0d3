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

  public static short getShort(ByteBuffer buffer) {
    return take(buffer, Short.BYTES).getInt16(0, isLittleEndian(buffer));
  }

  public static int getInt(ByteBuffer buffer) {
    return take(buffer, Integer.BYTES).getInt32(0, isLittleEndian(buffer));
  }

  public static long getLong(ByteBuffer buffer) {
    return take(buffer, Long.BYTES).getBigInt64(0, isLittleEndian(buffer));
  }

  public static ByteBuffer putShort(ByteBuffer buffer, short value) {
    NUMBER.setInt16(0, value, isLittleEndian(buffer));
    return give(buffer, Short.BYTES);
  }

  public static ByteBuffer putInt(ByteBuffer buffer, int value) {
    NUMBER.setInt32(0, value, isLittleEndian(buffer));
    return give(buffer, Integer.BYTES);
  }

  public static ByteBuffer putLong(ByteBuffer buffer, long value) {
    NUMBER.setBigInt64(0, value, isLittleEndian(buffer));
    return give(buffer, Long.BYTES);
  }

  private static DataView take(ByteBuffer buffer, int count) {
    int at = buffer.position();
    if (buffer.limit() - at < count) {
      throw new BufferUnderflowException();
    }
    ByteCopies.copy(fromJavaBuffer(buffer), at, SCRATCH, 0, count);
    buffer.position(at + count);
    return NUMBER;
  }

  private static ByteBuffer give(ByteBuffer buffer, int count) {
    int at = buffer.position();
    if (buffer.isReadOnly()) {
      throw new ReadOnlyBufferException();
    }
    if (buffer.limit() - at < count) {
      throw new BufferOverflowException();
    }
    ByteCopies.copy(SCRATCH, 0, fromJavaBuffer(buffer), at, count);
    return buffer.position(at + count);
  }

  private static boolean isLittleEndian(ByteBuffer buffer) {
    return buffer.order() == ByteOrder.LITTLE_ENDIAN;
  }
}
