package org.chainmail.protocol.evidence;

import com.google.common.base.CharMatcher;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.ConversationId;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Receipt;

/**
 * One step of a direct head exchange, as text that members paste or scan. It holds no message and
 * no key.
 *
 * @param edge the head's path under its own receipt, for a reader who lacks the older entries
 * @param settledWith the device whose code gave the author a final verdict
 */
public record HeadCode(SignedHead head, List<Hash> edge, Reply reply, Optional<Hash> settledWith) {
  private static final String PREFIX = "chainmail:";
  private static final int VERSION = 2;
  private static final List<Obstacle> OBSTACLES = List.of(Obstacle.values());

  /** What the author has to say besides its head. */
  public sealed interface Reply {}

  public record Nothing() implements Reply {}

  /**
   * From the side that is further ahead. It repeats the receipt that it answers, because the
   * asker's head may have moved on since.
   *
   * @param proof what the author's chain held at that receipt's index
   */
  public record Proof(Receipt asked, PrefixProof proof) implements Reply {}

  public record Accusation(Evidence evidence) implements Reply {}

  /** Only the author's word, so it can leave a comparison open and do nothing more. */
  public record Excuse(Obstacle obstacle) implements Reply {}

  public ConversationId conversation() {
    return head.receipt().conversation();
  }

  /** The edge as a proof. It is not yet checked. */
  public PrefixProof edgeProof() {
    return new PrefixProof(head.head(), edge);
  }

  /** Ignores white space, which mail and chat programs add. */
  public static HeadCode parse(String text) {
    String code = CharMatcher.whitespace().removeFrom(text);
    if (!code.startsWith(PREFIX)) {
      throw new MalformedException("a head code starts with \"" + PREFIX + "\"");
    }
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(code.substring(PREFIX.length()));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("the head code is cut off or has a wrong character");
    }
    return Decoder.whole(bytes, "head code", HeadCode::read);
  }

  private static HeadCode read(Decoder in) {
    if (in.u8() != VERSION) {
      throw in.malformed("is from another version of Chainmail");
    }
    return new HeadCode(
        SignedHead.read(in),
        in.hashes(),
        readReply(in),
        in.bool() ? Optional.of(in.hash()) : Optional.empty());
  }

  private static Reply readReply(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Nothing();
      case 1 -> new Proof(Receipt.read(in), PrefixProof.read(in));
      case 2 -> new Accusation(Evidence.read(in));
      case 3 -> new Excuse(in.choice(OBSTACLES));
      default -> throw in.malformed("has a reply of an unknown kind");
    };
  }

  public String text() {
    Encoder out = head.write(new Encoder(2048).u8(VERSION)).hashes(edge);
    switch (reply) {
      case Nothing _ -> out.u8(0);
      case Proof(Receipt asked, PrefixProof proof) -> proof.write(asked.write(out.u8(1)));
      case Accusation(Evidence evidence) -> evidence.write(out.u8(2));
      case Excuse(Obstacle obstacle) -> out.u8(3).u8(OBSTACLES.indexOf(obstacle));
    }
    out.bool(settledWith.isPresent());
    settledWith.ifPresent(out::hash);
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }
}
