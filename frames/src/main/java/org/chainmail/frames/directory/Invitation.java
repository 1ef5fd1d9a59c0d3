package org.chainmail.frames.directory;

import com.google.common.base.CharMatcher;
import com.google.common.net.HostAndPort;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.chainmail.frames.Addresses;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.UserId;

/**
 * All that a new device needs: where the authority is, how to recognise it, and the secret that
 * enrols one device of one user. The authority stores nothing until it is used.
 *
 * @param secret the authority's MAC of the terms
 */
public record Invitation(Terms terms, Hash secret) {
  private static final String PREFIX = "chainmail-invite-";
  private static final String IN_LINK = "#join=";
  private static final int TEXT_CHARS = 1800;
  private static final int CODE_CHARS = 43;
  private static final CharMatcher CODE =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.anyOf("0123456789-_"));

  /**
   * What was granted.
   *
   * @param directoryOffset how long the directory was at the time, so that a later entry can cancel
   *     the invitation without trusting a clock
   * @param serial tells apart invitations that are otherwise alike
   */
  public record Terms(
      TrustAnchor anchor,
      List<HostAndPort> authority,
      UserId user,
      String displayName,
      Instant expiry,
      long directoryOffset,
      long serial) {
    public Encoder write(Encoder out) {
      anchor.write(out.version()).list(authority, (address, o) -> o.name(address.toString()));
      return out.name(user.name())
          .name(displayName)
          .u64(expiry.toEpochMilli())
          .u64(directoryOffset)
          .u64(serial);
    }

    private static Terms read(Decoder in) {
      in.version();
      return new Terms(
          TrustAnchor.read(in),
          in.list(address -> Addresses.parse(address.name())),
          UserId.read(in),
          in.name(),
          Instant.ofEpochMilli(in.u64()),
          in.u64(),
          in.u64());
    }
  }

  /**
   * Ignores white space, which mail programs add to a long line.
   *
   * @throws MalformedException if it is no invitation, or was not copied whole
   */
  public static Invitation parse(String text) {
    String compact = CharMatcher.whitespace().removeFrom(text);
    if (compact.contains(IN_LINK)) {
      throw new MalformedException("that link is for a browser: ask for the invitation as text");
    }
    if (!compact.startsWith(PREFIX) || compact.length() > TEXT_CHARS) {
      throw new MalformedException("that is not an invitation: one starts with " + PREFIX);
    }
    return Decoder.whole(
        PastedText.bytesIn(compact.substring(PREFIX.length()), "invitation"),
        "invitation",
        in -> new Invitation(Terms.read(in), in.hash()));
  }

  /** Whoever holds this text can enrol as the user. */
  public String toText() {
    return PREFIX + PastedText.of(encode());
  }

  /** As good as the whole text, to a device that knows the authority. It fits a short link. */
  public String code() {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(secret.bytes());
  }

  /** A browser keeps what follows the # to itself, so no server logs it. */
  public String linkAt(String page) {
    return page + IN_LINK + code();
  }

  /** The secret in a code, or empty if the text does not have a code's form. */
  public static Optional<Hash> secretOf(String code) {
    return code.length() == CODE_CHARS && CODE.matchesAllOf(code)
        ? Optional.of(Hash.of(Base64.getUrlDecoder().decode(code)))
        : Optional.empty();
  }

  /** Whether a text is what a link would hold if it were cut off, or ran on. */
  public static boolean isMiscopiedCode(String text) {
    return !text.startsWith(PREFIX) && secretOf(text).isEmpty() && CODE.matchesAllOf(text);
  }

  /** Names the invitation without giving it away. */
  public Hash id() {
    return Hash.digest(secret.bytes());
  }

  public UserId user() {
    return terms.user;
  }

  public TrustAnchor anchor() {
    return terms.anchor;
  }

  @Override
  public String toString() {
    return "an invitation for " + terms.user;
  }

  private byte[] encode() {
    return terms.write(new Encoder()).hash(secret).toBytes();
  }
}
