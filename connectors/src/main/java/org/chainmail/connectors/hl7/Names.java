package org.chainmail.connectors.hl7;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;

/** The identifiers of one thing, such as a patient's numbers, as digests. */
record Names(List<Name> all) {
  static final Names NONE = new Names(List.of());
  private static final int MOST = 16;

  enum Agreement {
    SAME,
    UNKNOWN,
    DIFFERENT
  }

  /** The issuer is 0 if none was given. */
  record Name(long value, long issuer) {
    private boolean matches(Name other) {
      return value == other.value && (issuer == other.issuer || issuer == 0 || other.issuer == 0);
    }
  }

  static Names of(String value) {
    return of(value, "");
  }

  static Names of(String value, String issuer) {
    return value.isEmpty()
        ? NONE
        : new Names(List.of(new Name(numberOf(value), issuer.isEmpty() ? 0 : numberOf(issuer))));
  }

  static Hash hashOf(Object... parts) {
    return Hash.digest(Joiner.on('\r').join(parts).getBytes(UTF_8));
  }

  /** A stored number has 62 bits. */
  static long numberOf(String text) {
    return hashOf(text).a() >>> 2;
  }

  Names and(Names more) {
    return new Names(
        Stream.concat(all.stream(), more.all.stream()).distinct().limit(MOST).toList());
  }

  Names from(String issuer) {
    long number = numberOf(issuer);
    return new Names(all.stream().filter(it -> it.issuer == number).toList());
  }

  boolean has(String identifier) {
    long value = numberOf(identifier);
    return all.stream().anyMatch(it -> it.value == value);
  }

  boolean isEmpty() {
    return all.isEmpty();
  }

  /** They are the same if they share an identifier, and no issuer tells them apart. */
  Agreement with(Names other) {
    if (isEmpty() || other.isEmpty()) {
      return Agreement.UNKNOWN;
    }
    if (equals(other)) {
      return Agreement.SAME;
    }
    List<Long> own = issuersUnmatchedIn(other);
    return own.size() < all.size() && Collections.disjoint(own, other.issuersUnmatchedIn(this))
        ? Agreement.SAME
        : Agreement.DIFFERENT;
  }

  boolean sharesAnyWith(Names other) {
    return issuersUnmatchedIn(other).size() < all.size();
  }

  private List<Long> issuersUnmatchedIn(Names other) {
    return all.stream()
        .filter(it -> other.all.stream().noneMatch(it::matches))
        .map(Name::issuer)
        .toList();
  }

  static Names read(Decoder in) {
    return new Names(in.list(_ -> new Name(in.u64(), in.u64())));
  }

  void write(Encoder out) {
    out.list(all, (name, _) -> out.u64(name.value).u64(name.issuer));
  }
}
