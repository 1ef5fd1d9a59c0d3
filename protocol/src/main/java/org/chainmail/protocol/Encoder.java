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
  private ByteBuffer buffer;

  public Encoder() {
    this(256);
  }

  public Encoder(int expectedBytes) {
    buffer = ByteBuffer.allocate(expectedBytes);
  }

  public Encoder version() {
    return u8(Limits.FORMAT_VERSION);
  }

  /** For a layout that is of version 2 when it holds what version 1 could not. */
  public Encoder version(boolean second) {
    return u8(second ? 2 : 1);
  }

  public Encoder u8(int value) {
    room(1).put((byte) value);
    return this;
  }

  public Encoder bool(boolean value) {
    return u8(value ? 1 : 0);
  }

  public Encoder u16(int value) {
    room(2).putShort((short) value);
    return this;
  }

  public Encoder u32(int value) {
    room(4).putInt(value);
    return this;
  }

  public Encoder u64(long value) {
    room(8).putLong(value);
    return this;
  }

  public Encoder hash(Hash hash) {
    room(Hash.BYTES).putLong(hash.a()).putLong(hash.b()).putLong(hash.c()).putLong(hash.d());
    return this;
  }

  /** Bytes whose length the layout fixes. */
  public Encoder raw(byte[] bytes) {
    room(bytes.length).put(bytes);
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
    ByteBuffer written = buffer.duplicate().flip();
    buffer.clear();
    return written;
  }

  /** Ends the encoding. */
  @SuppressWarnings("ByteBufferBackingArray") // Allocated here, so its offset is 0.
  public byte[] toBytes() {
    byte[] array = buffer.array();
    return buffer.hasRemaining() ? Arrays.copyOf(array, buffer.position()) : array;
  }

  private ByteBuffer room(int bytes) {
    if (buffer.remaining() < bytes) {
      int capacity = Math.max(buffer.capacity() * 2, buffer.position() + bytes);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
