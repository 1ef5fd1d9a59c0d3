package org.chainmail.protocol.evidence;

import java.util.List;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Head;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Statement;
import org.chainmail.protocol.Trust;

/** The relay's receipt, signed in turn by a member who verified the chain through it. */
public record SignedHead(Receipt receipt, Endorsement endorsement) {
  public static SignedHead sign(Receipt receipt, Signer member) {
    return sign(receipt, member, Endorsement.UNDATED);
  }

  public static SignedHead sign(Receipt receipt, Signer member, long nowMillis) {
    Endorsement.Batch batch =
        new Endorsement.Batch(List.of(receipt.statement().digest()), nowMillis);
    return new SignedHead(receipt, batch.endorsement(0, member.certificate(), batch.sign(member)));
  }

  /**
   * Whether a certified node and a certified device signed it. The caller checks that neither is
   * revoked, and that the device's user is a member.
   */
  public boolean isAuthentic(Trust trust) {
    return receipt.isAuthentic(trust) && endorsement.covers(statement(), trust);
  }

  public Statement statement() {
    return receipt.statement();
  }

  public Head head() {
    return receipt.head();
  }

  public Certificate member() {
    return endorsement.member();
  }

  public Encoder write(Encoder out) {
    return endorsement.write(receipt.write(out));
  }

  public byte[] encode() {
    return write(new Encoder(1024)).toBytes();
  }

  public static SignedHead read(Decoder in) {
    return new SignedHead(Receipt.read(in), Endorsement.read(in));
  }

  public static SignedHead decode(byte[] bytes) {
    return Decoder.whole(bytes, "signed head", SignedHead::read);
  }
}
