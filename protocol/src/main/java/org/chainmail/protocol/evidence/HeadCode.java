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
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;

/**
 * One step of a direct head exchange, as text that members paste or scan. It holds no message and
 * no key.
 *
 * <p>The head's endorsement is for a batch of two, whose second is the digest of the rest.
 */
public record HeadCode(SignedHead head, Rest rest) {
  private static final String PREFIX = "chainmail:";
  private static final int VERSION = 2;
  private static final List<Obstacle> OBSTACLES = List.of(Obstacle.values());

  /**
   * All of a code but the head.
   *
   * @param roster the hash of the author's roster at its head
   * @param linked whether that roster has had a linked entry
   * @param edge the head's path under its own receipt, for a reader who lacks the older entries
   * @param settledWith the device whose code gave the author a final verdict
   */
  public record Rest(
      Hash roster, boolean linked, List<Hash> edge, Reply reply, Optional<Hash> settledWith) {
    private Encoder write(Encoder out) {
      out.hash(roster).bool(linked).hashes(edge);
      switch (reply) {
        case Nothing _ -> out.u8(0);
        case Proof(Receipt asked, PrefixProof proof) -> proof.write(asked.write(out.u8(1)));
        case Accusation(Evidence evidence) -> evidence.write(out.u8(2));
        case Excuse(Obstacle obstacle) -> out.u8(3).u8(OBSTACLES.indexOf(obstacle));
      }
      out.bool(settledWith.isPresent());
      settledWith.ifPresent(out::hash);
      return out;
    }

    private static Rest read(Decoder in) {
      return new Rest(
          in.hash(),
          in.bool(),
          in.hashes(),
          readReply(in),
          in.bool() ? Optional.of(in.hash()) : Optional.empty());
    }
  }

  /** What the author has to say to the other's code. */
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

  /** Only the author's word, so it is never evidence. */
  public record Excuse(Obstacle obstacle) implements Reply {}

  static HeadCode sign(Receipt receipt, Rest rest, Signer author, long nowMillis) {
    Endorsement.Batch batch = batchOf(receipt, rest, nowMillis);
    Endorsement endorsement = batch.endorsement(0, author.certificate(), batch.sign(author));
    return new HeadCode(new SignedHead(receipt, endorsement), rest);
  }

  private static Endorsement.Batch batchOf(Receipt receipt, Rest rest, long signedAtMillis) {
    Hash digest = Purpose.HEAD_CODE.hash(rest.write(new Encoder()).toBytes());
    return new Endorsement.Batch(List.of(receipt.statement().digest(), digest), signedAtMillis);
  }

  boolean isAuthentic(Trust trust) {
    Endorsement given = head.endorsement();
    Endorsement expected =
        batchOf(head.receipt(), rest, given.signedAtMillis())
            .endorsement(0, given.member(), given.signature());
    return given.path().equals(expected.path()) && head.isAuthentic(trust);
  }

  public Reply reply() {
    return rest.reply();
  }

  public ConversationId conversation() {
    return head.receipt().conversation();
  }

  /** The edge as a proof. It is not yet checked. */
  public PrefixProof edgeProof() {
    return new PrefixProof(head.head(), rest.edge());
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
    return new HeadCode(SignedHead.read(in), Rest.read(in));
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
    Encoder out = rest.write(head.write(new Encoder(2048).u8(VERSION)));
    return PREFIX + Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }
}
