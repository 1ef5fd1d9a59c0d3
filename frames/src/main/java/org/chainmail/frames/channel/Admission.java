package org.chainmail.frames.channel;

import java.time.Duration;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.chainmail.frames.identity.ServerName;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.jspecify.annotations.Nullable;

/**
 * The three frames that open a connection.
 *
 * <pre>
 * server: version, challenge[32]
 * client: version, 1, certificate, signature[64]     (a guest sends: version, 0)
 * server: an empty frame, or a close frame that says why not
 * </pre>
 *
 * The signature covers the server's name, so a server cannot pass a proof on to another.
 */
public final class Admission {
  /** Of the connection and its frames. What is signed or stored has a version of its own. */
  public static final int VERSION = 3;

  public static final String PATH = "/chainmail";

  /** The largest frame from a peer that has proved nothing. */
  public static final int UNADMITTED_FRAME_BYTES = 2048;

  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  private Admission() {}

  public static byte[] newChallenge(RandomGenerator random) {
    byte[] nonce = new byte[Hash.BYTES];
    random.nextBytes(nonce);
    return new Encoder(1 + nonce.length).u8(VERSION).raw(nonce).toBytes();
  }

  public static byte[] prove(byte[] challenge, ServerName server, @Nullable Signer signer)
      throws Disconnect {
    requireVersion(challenge, "server");
    Encoder out = new Encoder().u8(VERSION).bool(signer != null);
    if (signer != null) {
      Hash digest = digest(challenge, server, signer.certificate());
      signer.certificate().write(out).raw(signer.sign(Purpose.ADMISSION, digest));
    }
    return out.toBytes();
  }

  /** The peer's certificate, or empty for a guest. */
  public static Optional<Certificate> check(
      byte[] proof, byte[] challenge, ServerName server, Trust trust) throws Disconnect {
    requireVersion(proof, "client");
    Optional<Proof> signed = Decoder.whole(proof, "admission proof", Proof::read);
    if (signed.isEmpty()) {
      return Optional.empty();
    }
    Certificate peer = signed.get().certificate;
    if (!trust.certifies(peer, peer.role())) {
      throw new Disconnect(
          Disconnect.Reason.NOT_CERTIFIED, "the certificate is not from this server's authority");
    }
    Hash digest = digest(challenge, server, peer);
    if (!trust.signed(peer, peer.role(), Purpose.ADMISSION, digest, signed.get().signature)) {
      throw new Disconnect(Disconnect.Reason.NOT_CERTIFIED, "the proof of key has a bad signature");
    }
    return Optional.of(peer);
  }

  private record Proof(Certificate certificate, byte[] signature) {
    static Optional<Proof> read(Decoder in) {
      in.u8(); // The version, which has been checked.
      return in.bool()
          ? Optional.of(new Proof(Certificate.read(in), in.raw(Ed25519.SIGNATURE_BYTES)))
          : Optional.empty();
    }
  }

  private static Hash digest(byte[] challenge, ServerName server, Certificate client) {
    Encoder out = new Encoder().blob(challenge).name(server.role().toString()).name(server.node());
    return Purpose.ADMISSION.hash(out.hash(server.certificate()).hash(client.id()).toBytes());
  }

  static void requireVersion(byte[] frame, String sender) throws Disconnect {
    if (frame.length > 0 && frame[0] != VERSION) {
      throw new Disconnect(
          Disconnect.Reason.UNKNOWN_VERSION,
          "the %s speaks protocol version %d, and its peer speaks %d: upgrade the older one"
              .formatted(sender, Byte.toUnsignedInt(frame[0]), VERSION));
    }
  }
}
