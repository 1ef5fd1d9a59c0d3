package org.chainmail.protocol;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;

/** Writes the fixed layouts: big-endian numbers, and a length before anything that varies. */
public final class Encoder {
  // Not a ByteBuffer, which would be larger than most of what is encoded.
  private byte[] array;
  private int size;

  public Encoder() {
    this(256);
  }

  public Encoder(int expectedBytes) {
    array = new byte[expectedBytes];
  }

  public Encoder version() {
    return u8(Limits.FORMAT_VERSION);
  }

  /** For a layout that is of version 2 when it holds what version 1 could not. */
  public Encoder version(boolean second) {
    return u8(second ? 2 : 1);
  }

  public Encoder u8(int value) {
    int at = take(1);
    array[at] = (byte) value;
    return this;
  }

  public Encoder bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public Encoder u16(int value) {
    return u8(value >> 8).u8(value);
  }

  public Encoder u32(int value) {
    int at = take(4);
    byte[] out = array;
    out[at] = (byte) (value >> 24);
    out[at + 1] = (byte) (value >> 16);
    out[at + 2] = (byte) (value >> 8);
    out[at + 3] = (byte) value;
    return this;
  }

  public Encoder u64(long value) {
    return u32((int) (value >> 32)).u32((int) value);
  }

  public Encoder hash(Hash hash) {
    int at = take(Hash.BYTES);
    hash.copyTo(array, at);
    return this;
  }

  /** Bytes whose length the layout fixes. */
  public Encoder raw(byte[] bytes) {
    int at = take(bytes.length);
    System.arraycopy(bytes, 0, array, at, bytes.length);
    return this;
  }

  /** A u32 length, then the bytes. */
  public Encoder blob(byte[] bytes) {
    return u32(bytes.length).raw(bytes);
  }

  /** A u8 length, then UTF-8. */
  public Encoder name(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    MalformedException.requireAtMost(bytes.length, 255, "a name's length in bytes");
    return u8(bytes.length).raw(bytes);
  }

  /** A u32 count, then each item. */
  public <T> Encoder list(Collection<T> items, BiConsumer<? super T, Encoder> write) {
    u32(items.size());
    for (T item : items) {
      write.accept(item, this);
    }
    return this;
  }

  /** A flag, then the item if there is one. */
  public <T> Encoder optional(Optional<T> item, BiConsumer<? super T, Encoder> write) {
    bool(item.isPresent());
    item.ifPresent(it -> write.accept(it, this));
    return this;
  }

  /** A number for each hash. A sorted map gives equal bytes for equal contents. */
  public Encoder counts(SortedMap<Hash, Long> counts) {
    return list(counts.entrySet(), (count, out) -> out.hash(count.getKey()).u64(count.getValue()));
  }

  public Encoder hashes(Collection<Hash> hashes) {
    return list(hashes, (hash, out) -> out.hash(hash));
  }

  /** Gives what was written without copying it, valid until the next write, and starts again. */
  public ByteBuffer drain() {
    ByteBuffer written = ByteBuffer.wrap(array, 0, size);
    size = 0;
    return written;
  }

  /** Ends the encoding. */
  public byte[] toBytes() {
    return size < array.length ? Arrays.copyOf(array, size) : array;
  }

  /** Gives where the next bytes go. It may replace the array. */
  private int take(int bytes) {
    if (array.length - size < bytes) {
      array = Arrays.copyOf(array, Math.max(array.length * 2, size + bytes));
    }
    size += bytes;
    return size - bytes;
  }
}
