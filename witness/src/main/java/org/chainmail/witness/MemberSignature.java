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
  record Author(Hash device, byte[] signIn) {
    private static final byte[] NONE = {};

    static Author of(Certificate member, Certificates certificates) {
      return new Author(
          certificates.keep(member.device()), member.signIn().isPresent() ? member.encode() : NONE);
    }

    MemberSignature signed(Receipt receipt, UserId user, byte[] endorsement) {
      return new MemberSignature(
          receipt,
          user,
          device,
          signIn.length == 0 ? endorsement : Bytes.concat(signIn, endorsement));
    }
  }

  static MemberSignature of(SignedHead head, Certificates certificates) {
    Author author = Author.of(head.member(), certificates);
    return author.signed(
        head.receipt(), head.member().subject(), head.endorsement().encodeWithoutMember());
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
