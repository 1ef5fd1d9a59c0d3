package org.chainmail.protocol;

import com.google.common.base.Utf8;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.pcollections.TreePMap;

/** Reads what {@link Encoder} writes, and throws {@link MalformedException} for anything else. */
public final class Decoder {
  private final ByteBuffer buffer;
  private final String what;

  private Decoder(ByteBuffer buffer, String what) {
    this.buffer = buffer;
    this.what = what;
  }

  /** Reads one value that must fill the bytes exactly. {@code what} names it in errors. */
  public static <T> T whole(byte[] bytes, String what, Function<Decoder, T> read) {
    return whole(ByteBuffer.wrap(bytes), what, read);
  }

  /** Consumes the buffer. The value shares nothing with it. */
  public static <T> T whole(ByteBuffer bytes, String what, Function<Decoder, T> read) {
    Decoder in = new Decoder(bytes, what);
    T value = read.apply(in);
    if (in.buffer.hasRemaining()) {
      throw in.malformed("has " + in.buffer.remaining() + " bytes too many");
    }
    return value;
  }

  public void version() {
    int version = anyVersion();
    if (version != Limits.FORMAT_VERSION) {
      throw malformed(
          "has format version " + version + ", and this release reads " + Limits.FORMAT_VERSION);
    }
  }

  /** Reads a version that may be 1 or 2. */
  public boolean isSecondVersion() {
    return versionThrough(2) == 2;
  }

  public int versionThrough(int newest) {
    int version = anyVersion();
    if (version < 1 || version > newest) {
      throw malformed("has format version " + version + ", and this release reads 1 to " + newest);
    }
    return version;
  }

  private int anyVersion() {
    int version = u8();
    if (version == LaterFormException.MARK) {
      throw new LaterFormException(what, Revocation.read(this));
    }
    return version;
  }

  public int u8() {
    return Byte.toUnsignedInt(need(1).get());
  }

  public boolean bool() {
    int value = u8();
    if (value > 1) {
      throw malformed("has a flag that is neither 0 nor 1");
    }
    return value == 1;
  }

  /** A u8 that numbers one of the choices. */
  public <T> T choice(List<T> choices) {
    int code = u8();
    if (code >= choices.size()) {
      throw malformed("has the unknown code " + code);
    }
    return choices.get(code);
  }

  public int u16() {
    return Short.toUnsignedInt(need(2).getShort());
  }

  public int u32() {
    int value = need(4).getInt();
    if (value < 0) {
      throw malformed("has a count of 2^31 or more");
    }
    return value;
  }

  /** Stays below 2^62, so that sums of indexes cannot overflow. */
  public long u64() {
    long value = need(8).getLong();
    if (value >>> 62 != 0) {
      throw malformed("has a number of 2^62 or more");
    }
    return value;
  }

  /** Any number that {@link Encoder#u64} wrote. Only what a device stores for itself has these. */
  public long i64() {
    return need(8).getLong();
  }

  public Hash hash() {
    need(Hash.BYTES);
    return new Hash(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  public byte[] raw(int length) {
    need(length);
    byte[] bytes = new byte[length];
    buffer.get(bytes);
    return bytes;
  }

  int position() {
    return buffer.position();
  }

  /** Reads some more bytes, and gives them behind all that was read since a position. */
  byte[] rawFrom(int start, int more) {
    int length = need(more).position() + more - start;
    buffer.position(start);
    return raw(length);
  }

  public byte[] blob() {
    return raw(u32());
  }

  public String name() {
    byte[] bytes = raw(u8());
    if (!Utf8.isWellFormed(bytes)) {
      throw malformed("has a name that is not UTF-8");
    }
    return new String(bytes, StandardCharsets.UTF_8);
  }

  public <T> List<T> list(Function<Decoder, T> read) {
    int count = u32();
    need(count); // Every item takes a byte at least.
    List<T> items = new ArrayList<>(Math.min(count, 64));
    for (int i = 0; i < count; i++) {
      items.add(read.apply(this));
    }
    return Collections.unmodifiableList(items);
  }

  public <T> Optional<T> optional(Function<Decoder, T> read) {
    return bool() ? Optional.of(read.apply(this)) : Optional.empty();
  }

  /** A list of pairs, which {@link Encoder#list} wrote in the order of their keys. */
  public <K extends Comparable<K>, V> TreePMap<K, V> map(
      Function<Decoder, K> readKey, Function<Decoder, V> readValue) {
    TreePMap<K, V> map = TreePMap.empty();
    for (int left = u32(); left > 0; left--) {
      map = map.plus(readKey.apply(this), readValue.apply(this));
    }
    return map;
  }

  public List<Hash> hashes() {
    return list(Decoder::hash);
  }

  /** For a last field that is left out when it is empty. */
  public boolean hasMore() {
    return buffer.hasRemaining();
  }

  public int remaining() {
    return buffer.remaining();
  }

  /** For a layout whose end only a later release knows. */
  public void skipRest() {
    buffer.position(buffer.limit());
  }

  public MalformedException malformed(String problem) {
    return new MalformedException("the " + what + " " + problem);
  }

  private ByteBuffer need(int bytes) {
    if (buffer.remaining() < bytes) {
      throw malformed("is cut off");
    }
    return buffer;
  }
}
