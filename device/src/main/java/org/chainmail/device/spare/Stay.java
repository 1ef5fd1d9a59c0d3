package org.chainmail.device.spare;

import com.google.common.net.HostAndPort;
import java.util.List;
import java.util.Optional;
import org.chainmail.client.crypto.SpareKey;
import org.chainmail.client.crypto.WrappingKey;
import org.chainmail.device.heads.KeptHeads;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;

/**
 * All that a device needs for one user's stay at a shared PC. Keep it, and the device's store, in
 * memory alone: signing out is then forgetting both.
 *
 * @param heads to give to the core's {@code startFrom}
 */
public record Stay(
    Signer signer,
    WrappingKey wrappingKey,
    List<HostAndPort> relays,
    List<HostAndPort> witnesses,
    List<KeptHeads> heads) {
  /** The signer may ask for a new sign-in, whose seqs no forgotten store can have used. */
  public record Unlocked(Signer signer, byte[] kept) {}

  public long expiresAtMillis() {
    return signer.certificate().signIn().orElseThrow().expiresAtMillis();
  }

  /** What a locked PC holds in place of the stay, with anything to keep, such as drafts. */
  public byte[] lock(byte[] kept) {
    Encoder plain = signer.certificate().write(new Encoder()).raw(signer.key().seed()).blob(kept);
    return SpareKey.sealTo(signer.certificate(), Purpose.LOCKED, plain.toBytes());
  }

  /** Empty if another user locked it. */
  public static Optional<Unlocked> unlock(byte[] locked, SpareKey key) {
    return key.open(Purpose.LOCKED, locked)
        .map(plain -> Decoder.whole(plain, "locked sign-in", Stay::read));
  }

  private static Unlocked read(Decoder in) {
    Certificate certificate = Certificate.read(in);
    SigningKey key = new SigningKey(Ed25519.portable(), in.raw(Ed25519.KEY_BYTES));
    return new Unlocked(new Signer(certificate, key), in.blob());
  }
}
