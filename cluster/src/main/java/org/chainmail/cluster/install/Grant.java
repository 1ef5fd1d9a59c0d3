package org.chainmail.cluster.install;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.cert.X509Certificate;
import java.util.Optional;
import org.chainmail.cluster.Server.Kind;
import org.chainmail.frames.identity.TrustAnchor;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Legacy;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.crypto.Primitives;
import org.chainmail.wire.identity.TlsKeys;

/** The operator's answer to one {@link Offer}: signed by the operator, and sealed with HPKE. */
record Grant(String settings, TrustAnchor anchor, Credentials credentials) {
  sealed interface Credentials {}

  /** For a node or a witness. */
  record Certified(Certificate certificate, X509Certificate tls) implements Credentials {}

  /**
   * For a host of the authority.
   *
   * @param directory that of a new cluster. Later hosts get theirs from the others.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record AuthorityKey(byte[] key, Optional<byte[]> directory) implements Credentials {}

  byte[] seal(Offer offer, JoinToken token, SigningKey operator) {
    Hash answers = offer.digest(token);
    byte[] body = encode();
    byte[] signed =
        new Encoder()
            .blob(body)
            .raw(operator.publicKey())
            .raw(operator.sign(Purpose.JOIN_GRANT, digest(answers, body)))
            .toBytes();
    return Primitives.hpkeSeal(offer.sealingKey(), answers.bytes(), signed)
        .orElseThrow(() -> new MalformedException("the host's key is not a sound public key"));
  }

  /** Refuses any but the answer of the token's operator, for the token's hospital. */
  static Grant open(byte[] sealed, Offer offer, byte[] sealingSecret, JoinToken token) {
    Hash answers = offer.digest(token);
    byte[] signed =
        Primitives.hpkeOpen(sealingSecret, answers.bytes(), sealed).orElseThrow(Grant::foreign);
    byte[] body =
        Decoder.whole(
            signed,
            "grant",
            in -> {
              byte[] said = in.blob();
              byte[] key = in.raw(Ed25519.KEY_BYTES);
              byte[] signature = in.raw(Ed25519.SIGNATURE_BYTES);
              if (!Hash.digest(key).equals(token.operator())
                  || !Offer.isSigned(key, Purpose.JOIN_GRANT, digest(answers, said), signature)) {
                throw foreign();
              }
              return said;
            });
    Grant grant = Decoder.whole(body, "grant", in -> read(in, token.kind()));
    if (!grant.anchor.id().equals(token.hospital())) {
      throw foreign();
    }
    return grant;
  }

  private static MalformedException foreign() {
    return new MalformedException("it is not from the operator who made the token");
  }

  private static Hash digest(Hash offer, byte[] body) {
    return Purpose.JOIN_GRANT.hash(new Encoder().hash(offer).raw(body).toBytes());
  }

  private byte[] encode() {
    Encoder out = new Encoder().blob(settings.getBytes(UTF_8)).blob(anchor.encode());
    out.optional(anchor.keys().legacy(), (legacy, o) -> o.blob(legacy.encode()));
    return switch (credentials) {
      case Certified it -> it.certificate.write(out).blob(TlsKeys.encode(it.tls)).toBytes();
      case AuthorityKey it ->
          out.blob(it.key).optional(it.directory, (d, o) -> o.blob(d)).toBytes();
    };
  }

  private static Grant read(Decoder in, Kind kind) {
    String settings = new String(in.blob(), UTF_8);
    TrustAnchor anchor = TrustAnchor.decode(in.blob());
    in.optional(Decoder::blob)
        .ifPresent(it -> anchor.keys().adopt(Decoder.whole(it, "legacy", Legacy::read).checked()));
    return new Grant(
        settings,
        anchor,
        kind == Kind.AUTHORITY
            ? new AuthorityKey(in.blob(), in.optional(Decoder::blob))
            : new Certified(Certificate.read(in), TlsKeys.certificate(in.blob())));
  }
}
