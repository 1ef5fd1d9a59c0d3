package org.chainmail.protocol;

import com.google.common.base.CharMatcher;
import java.util.Locale;

/** A login name. Lower-case ASCII only, so that two different names cannot look alike. */
public record UserId(String name) implements Comparable<UserId> {
  private static final CharMatcher ALLOWED =
      CharMatcher.anyOf("abcdefghijklmnopqrstuvwxyz0123456789._-@'").precomputed();

  public UserId {
    if (name.isEmpty() || name.length() > 64 || !ALLOWED.matchesAllOf(name)) {
      throw new MalformedException("a user name is 1 to 64 of a-z, 0-9 and the signs . _ - @ '");
    }
  }

  /** As a person would type or paste it, in any case and with a word processor's apostrophe. */
  public static UserId typed(String text) {
    return new UserId(
        CharMatcher.whitespace().trimFrom(text).replace('’', '\'').toLowerCase(Locale.ROOT));
  }

  /** Whether it stands for an {@linkplain Rota on-call role}, and not for a person. */
  public boolean isRole() {
    return name.startsWith("@");
  }

  /** Whether it is a subject that turns an item of the revocation list into some other record. */
  public boolean isReserved() {
    return name.equals("@") || name.startsWith("@.");
  }

  public static UserId read(Decoder in) {
    return new UserId(in.name());
  }

  public void write(Encoder out) {
    out.name(name);
  }

  @Override
  public int compareTo(UserId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
