package org.chainmail.cluster.install;

import com.google.common.base.CharMatcher;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.frames.directory.PastedText;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.wire.identity.Identity;

/**
 * What an operator gives a host, so that each knows the other when they first meet. Only that
 * operator takes it, and only from the address that the cluster's file has for the name.
 *
 * @param replaces whether the name may have joined before
 * @param hospital the id of the authority's trust anchor
 * @param operator the hash of the operator's public key
 */
public record JoinToken(
    Kind kind,
    String name,
    String listen,
    int port,
    Instant expiry,
    boolean replaces,
    Hash hospital,
    Hash operator,
    Hash secret) {
  public static final int MOST_CHARS = 1000;

  private static final String PREFIX = "chainmail-join-";
  private static final List<Kind> KINDS = List.of(Kind.AUTHORITY, Kind.WITNESS, Kind.NODE);
  private static final SecureRandom RANDOM = new SecureRandom();

  static JoinToken issue(Host host, Identity operator, Instant expiry, boolean replaces) {
    return new JoinToken(
        host.kind(),
        host.name(),
        host.listen(),
        host.port(),
        Instant.ofEpochSecond(expiry.getEpochSecond()),
        replaces,
        operator.anchor().id(),
        Hash.digest(operator.signer().key().publicKey()),
        Hash.of(randomSecret()));
  }

  static byte[] randomSecret() {
    byte[] secret = new byte[Hash.BYTES];
    RANDOM.nextBytes(secret);
    return secret;
  }

  /** Ignores white space, which mail programs add to a long line. */
  public static JoinToken parse(String text) {
    String compact = CharMatcher.whitespace().or(CharMatcher.is('\ufeff')).removeFrom(text);
    if (!compact.startsWith(PREFIX) || compact.length() > MOST_CHARS) {
      throw new MalformedException(
          "that is not a token: 'chainmail cluster apply' prints one that starts with " + PREFIX);
    }
    return Decoder.whole(
        PastedText.bytesIn(compact.substring(PREFIX.length()), "token"),
        "token",
        in -> {
          in.version();
          return new JoinToken(
              in.choice(KINDS),
              in.name(),
              in.name(),
              in.u16(),
              Instant.ofEpochMilli(in.u64()),
              in.bool(),
              in.hash(),
              in.hash(),
              in.hash());
        });
  }

  public String toText() {
    return PREFIX + PastedText.of(encode());
  }

  /** Names it without giving it away. */
  Hash id() {
    return Hash.digest(encode());
  }

  /** False once the host's line has changed in what the token tells it. */
  boolean suits(Host host) {
    return kind == host.kind() && listen.equals(host.listen()) && port == host.port();
  }

  private byte[] encode() {
    Encoder out = new Encoder().version().u8(KINDS.indexOf(kind)).name(name).name(listen).u16(port);
    out.u64(expiry.toEpochMilli()).bool(replaces);
    return out.hash(hospital).hash(operator).hash(secret).toBytes();
  }

  @Override
  public String toString() {
    return "a token for " + name;
  }
}
