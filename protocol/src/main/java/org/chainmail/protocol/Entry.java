package org.chainmail.protocol;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A header, its body, its sender's certificate, and the sender's signature over one position. It
 * does not hold that position: the reader supplies it, and the signature fits or does not.
 */
public final class Entry {
  /** A message's encoded size without its body and certificate. */
  public static final int FIXED_BYTES =
      3 + Integer.BYTES + 2 * Long.BYTES + 3 * Hash.BYTES + Ed25519.SIGNATURE_BYTES;

  private final Header header;
  private final Hash headerDigest;
  private final byte @Nullable [] body;
  private final Certificate sender;
  private final byte[] signature;

  private Entry(
      Header header, Hash digest, byte @Nullable [] body, Certificate sender, byte[] signature) {
    this.header = header;
    this.headerDigest = digest;
    this.body = body;
    this.sender = sender;
    this.signature = signature;
  }

  private Entry(Header header, byte @Nullable [] body, Certificate sender, byte[] signature) {
    this(header, Purpose.HEADER.hash(header.encode()), body, sender, signature);
  }

  /**
   * Makes an entry that is not yet signed for any position.
   *
   * @param base the sender's verified state, which is the empty state for entry 0
   */
  public static Entry unsigned(
      ChainState base, Certificate sender, long seq, Kind kind, Hash epoch, byte[] body) {
    MalformedException.requireAtMost(body.length, Limits.BODY_BYTES, "a body's size in bytes");
    Head baseHead = base.isEmpty() ? Head.ZERO : base.head();
    Header header =
        new Header(
            base.conversation(),
            sender.id(),
            seq,
            kind,
            epoch,
            baseHead,
            base.checkpoint(),
            kind.changesRoster() ? base.access().rosterHash() : Hash.ZERO,
            Hash.digest(body));
    return new Entry(header, body, sender, new byte[Ed25519.SIGNATURE_BYTES]);
  }

  /** The same entry, signed for the position after a head. This is all that a relink is. */
  public Entry signedAfter(Head previous, SigningKey key) {
    byte[] fresh = key.sign(Purpose.ENTRY, headAfter(previous).hash());
    return new Entry(header, headerDigest, body, sender, fresh);
  }

  public Entry withBodyErased() {
    return new Entry(header, headerDigest, null, sender, signature);
  }

  /** The head of the chain once this entry follows another head. */
  public Head headAfter(Head previous) {
    return previous.next(header.conversation(), headerDigest);
  }

  /** Checks every signature in the entry, given the head that it produces. */
  public boolean isAuthentic(Head produced, Trust trust) {
    return trust.signed(sender, Role.DEVICE, Purpose.ENTRY, produced.hash(), signature)
        && (!(header.kind() == Kind.FOUND || header.kind().changesRoster())
            || carriesAuthenticWord(trust));
  }

  private boolean carriesAuthenticWord(Trust trust) {
    try {
      return switch (Control.of(this)) {
        case Control.Revoke revoke -> revoke.revocation().isAuthentic(trust);
        case Control.Seating seating -> seating.isAuthentic(trust);
        default -> true;
      };
    } catch (MalformedException e) {
      return header.kind() != Kind.REVOKE; // The rules name the fault of the others.
    }
  }

  /** The encoding leaves out what the reader can derive: conversation, device id and body hash. */
  public static Entry decode(ConversationId conversation, byte[] bytes) {
    return decode(conversation, ByteBuffer.wrap(bytes));
  }

  /** Consumes the buffer. */
  public static Entry decode(ConversationId conversation, ByteBuffer bytes) {
    return Decoder.whole(bytes, "entry", in -> read(conversation, in));
  }

  private static Entry read(ConversationId conversation, Decoder in) {
    boolean linked = in.isSecondVersion();
    long seq = in.u64();
    Kind kind = in.choice(Kind.BY_CODE);
    Hash epoch = in.hash();
    Head base = Head.read(in);
    Hash checkpoint = in.hash();
    Hash roster = linked ? in.hash() : Hash.ZERO;
    if (linked && (!kind.changesRoster() || roster.equals(Hash.ZERO))) {
      throw in.malformed("is of version 2, but is no link of the roster");
    }
    byte[] body = in.bool() ? in.blob() : null;
    if (body != null) {
      MalformedException.requireAtMost(body.length, Limits.BODY_BYTES, "a body's size in bytes");
    }
    Hash bodyHash = body == null ? in.hash() : Hash.digest(body);
    Certificate sender = Certificate.read(in);
    Header header =
        new Header(conversation, sender.id(), seq, kind, epoch, base, checkpoint, roster, bodyHash);
    return new Entry(header, body, sender, in.raw(Ed25519.SIGNATURE_BYTES));
  }

  public byte[] encode() {
    Encoder out = new Encoder(FIXED_BYTES + bodyBytes() + sender.encodedBytes());
    out.version(header.isLinked()).u64(header.seq()).u8(header.kind().code()).hash(header.epoch());
    header.writeBase(out).bool(body != null);
    if (body == null) {
      out.hash(header.bodyHash());
    } else {
      out.blob(body);
    }
    return sender.write(out).raw(signature).toBytes();
  }

  public Header header() {
    return header;
  }

  public Hash headerDigest() {
    return headerDigest;
  }

  public Certificate sender() {
    return sender;
  }

  /** Whether it holds the founding record that its conversation's id names. */
  public boolean isFounding() {
    return header.kind() == Kind.FOUND
        && body != null
        && header.conversation().founding().equals(Purpose.FOUNDING.hash(body));
  }

  public boolean isErased() {
    return body == null;
  }

  /** The caller must not change the array. Throws {@link MalformedException} if it is erased. */
  public byte[] body() {
    if (body == null) {
      throw new MalformedException("the entry's body is erased");
    }
    return body;
  }

  public int bodyBytes() {
    return body == null ? 0 : body.length;
  }
}
