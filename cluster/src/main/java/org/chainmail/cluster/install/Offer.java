package org.chainmail.cluster.install;

import java.security.MessageDigest;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.crypto.Primitives;

/**
 * A joining host's public keys. The token's MAC says whose they are. The signing key outlasts a
 * join that is cut short, and signs the other two, which never reach the disk before it succeeds.
 *
 * @param tlsKey in DER
 * @param sealingKey the X25519 key to which the {@link Grant} is sealed
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
record Offer(byte[] signingKey, byte[] tlsKey, byte[] sealingKey) {
  byte[] encode(JoinToken token, SigningKey own) {
    return keys().raw(own.sign(Purpose.JOIN_OFFER, digest(token))).raw(mac(token)).toBytes();
  }

  static Offer decode(byte[] bytes, JoinToken token) {
    return Decoder.whole(
        bytes,
        "offer",
        in -> {
          Offer offer = new Offer(in.raw(Ed25519.KEY_BYTES), in.blob(), in.blob());
          byte[] signature = in.raw(Ed25519.SIGNATURE_BYTES);
          if (!MessageDigest.isEqual(in.raw(Hash.BYTES), offer.mac(token))
              || !isSigned(offer.signingKey, Purpose.JOIN_OFFER, offer.digest(token), signature)) {
            throw new MalformedException("whoever answers there does not hold the token");
          }
          return offer;
        });
  }

  static boolean isSigned(byte[] key, Purpose purpose, Hash digest, byte[] signature) {
    return Ed25519.isValidKey(key)
        && Ed25519.fastest().verify(key, purpose.message(digest), signature);
  }

  /** Of the three keys, and then the token's id. */
  Hash digest(JoinToken token) {
    return Purpose.JOIN_OFFER.hash(keys().hash(token.id()).toBytes());
  }

  private byte[] mac(JoinToken token) {
    return Primitives.hmacSha256(token.secret().bytes(), digest(token).bytes());
  }

  private Encoder keys() {
    return new Encoder().raw(signingKey).blob(tlsKey).blob(sealingKey);
  }
}
