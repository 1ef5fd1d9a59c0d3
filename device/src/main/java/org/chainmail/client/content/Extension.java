package org.chainmail.client.content;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import java.util.Optional;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;

/**
 * A part of a post beyond the core that every reader shows. Its flags tell a device that does not
 * know it what to do with it.
 *
 * @param name a program's own has a dot in it, such as "org.example.sample"
 * @param critical whether a reader that does not know it must say that something is not shown
 * @param lasting whether corrections keep it, as they keep a file
 * @param keptFrom the {@linkplain Version#order order} of the version that chose it, if that is an
 *     earlier one
 */
public record Extension(
    String name, boolean critical, boolean lasting, Optional<Long> keptFrom, ByteString data) {
  private static final int NAME_CHARS = 60;
  private static final CharMatcher IN_A_NAME =
      CharMatcher.anyOf("abcdefghijklmnopqrstuvwxyz0123456789.-");

  public Extension {
    if (name.isEmpty() || name.length() > NAME_CHARS || !IN_A_NAME.matchesAllOf(name)) {
      throw new MalformedException(
          "an extension's name is 1 to " + NAME_CHARS + " of a-z, 0-9, '.' and '-'");
    }
    if (keptFrom.isPresent() && !lasting) {
      throw new MalformedException("only a lasting extension is kept from an earlier version");
    }
  }

  /** One that a reader may skip, and that belongs to one version only. */
  public static Extension of(String name, byte[] data) {
    return new Extension(name, false, false, Optional.empty(), ByteString.copyFrom(data));
  }

  public Extension asCritical() {
    return new Extension(name, true, lasting, keptFrom, data);
  }

  public Extension asLasting() {
    return new Extension(name, critical, true, keptFrom, data);
  }

  /** As later versions keep it from one of this order. */
  Extension keptAfter(long order) {
    long chosenAt = Math.min(keptFrom.orElse(order), order);
    return new Extension(name, critical, lasting, Optional.of(chosenAt), data);
  }

  static Extension read(Decoder in) {
    return new Extension(
        in.name(), in.bool(), in.bool(), in.optional(Decoder::u64), ByteString.copyFrom(in.blob()));
  }

  void write(Encoder out) {
    out.name(name).bool(critical).bool(lasting);
    out.optional(keptFrom, (order, to) -> to.u64(order)).blob(data.toByteArray());
  }

  /** Leaves the data out, so that logs cannot leak it. */
  @Override
  public String toString() {
    return name + " (" + data.size() + " bytes)";
  }
}
