package org.chainmail.witness;

import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.UserId;
import org.chainmail.protocol.evidence.Endorsement;
import org.chainmail.protocol.evidence.SignedHead;

/**
 * A signed head as the witness keeps it. Most are replaced before anyone asks for them, so the
 * endorsement is neither parsed nor checked until then.
 *
 * @param endorsement without the device's certificate
 */
record MemberSignature(Receipt receipt, UserId user, Hash device, byte[] endorsement) {
  static MemberSignature of(SignedHead head, Certificates certificates) {
    return new MemberSignature(
        head.receipt(),
        head.member().subject(),
        certificates.keep(head.member()),
        head.endorsement().encodeWithoutMember());
  }

  long index() {
    return receipt.head().index();
  }

  /** Throws {@link org.chainmail.protocol.MalformedException} if it does not parse. */
  SignedHead toSignedHead(Certificates certificates) {
    Certificate member = certificates.get(device);
    return new SignedHead(
        receipt,
        Decoder.whole(endorsement, "endorsement", in -> Endorsement.read(in, _ -> member)));
  }
}
