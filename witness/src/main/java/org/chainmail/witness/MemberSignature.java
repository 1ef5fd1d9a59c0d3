package org.chainmail.witness;

import com.google.common.primitives.Bytes;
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
 * @param endorsement without the device's certificate, but after a sign-in's
 */
record MemberSignature(Receipt receipt, UserId user, Hash device, byte[] endorsement) {
  /** Sign-ins are too many to keep, so one's certificate stays only as long as its signatures. */
  static byte[] keptFormOf(Endorsement endorsement) {
    Certificate member = endorsement.member();
    byte[] rest = endorsement.encodeWithoutMember();
    return member.signIn().isPresent() ? Bytes.concat(member.encode(), rest) : rest;
  }

  static MemberSignature of(SignedHead head, Certificates certificates) {
    Hash device = certificates.keep(head.member().device());
    return new MemberSignature(
        head.receipt(), head.member().subject(), device, keptFormOf(head.endorsement()));
  }

  long index() {
    return receipt.head().index();
  }

  /** Throws {@link org.chainmail.protocol.MalformedException} if it does not parse. */
  SignedHead toSignedHead(Certificates certificates) {
    Certificate kept = certificates.get(device);
    return Decoder.whole(
        endorsement,
        "endorsement",
        in -> {
          Certificate member = kept.isSpareKey() ? Certificate.read(in) : kept;
          return new SignedHead(receipt, Endorsement.read(in, _ -> member));
        });
  }
}
