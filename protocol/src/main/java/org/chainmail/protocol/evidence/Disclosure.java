package org.chainmail.protocol.evidence;

import java.util.List;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;

/** What an export gives away so that one entry can be read. */
public record Disclosure(Kind kind, byte[] bytes) {
  public static final Disclosure NOTHING = new Disclosure(Kind.NOTHING, new byte[0]);

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Their order is their code in a file. */
  public enum Kind {
    NOTHING,
    /** Opens this message and no other. */
    MESSAGE_KEY,
    /** For a body of the first format, which has no key of its own. It opens a whole epoch. */
    EPOCH_KEY,
    /** The exporter's word for what a body of the first format says. Its sender's is not shown. */
    PLAINTEXT
  }

  byte[] encode() {
    return new Encoder(5 + bytes.length).u8(KINDS.indexOf(kind)).blob(bytes).toBytes();
  }

  static Disclosure decode(byte[] encoded) {
    return Decoder.whole(encoded, "disclosure", in -> new Disclosure(in.choice(KINDS), in.blob()));
  }
}
