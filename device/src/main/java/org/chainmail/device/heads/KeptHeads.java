package org.chainmail.device.heads;

import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.MalformedException;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.Receipt;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;

/** The heads that one of a user's devices had verified, for a sign-in to start from. */
public record KeptHeads(Certificate device, List<Receipt> receipts) {
  /** How many a device keeps: those that changed last. */
  public static final int MOST = 128;

  public static byte[] sign(List<Receipt> receipts, Signer device) {
    byte[] list = new Encoder().list(receipts, Receipt::write).toBytes();
    byte[] signature = device.sign(Purpose.KEPT_HEADS, Purpose.KEPT_HEADS.hash(list));
    return device.certificate().write(new Encoder()).blob(list).raw(signature).toBytes();
  }

  /** Empty unless a device of the user signed it. Whether that is revoked is checked later. */
  public static Optional<KeptHeads> ofOwnDevice(byte[] signed, UserId user, Trust trust) {
    // A stolen device must not be able to stop its user signing in.
    return MalformedException.orEmpty(
        () ->
            Decoder.whole(signed, "kept heads", in -> read(in, trust))
                .filter(kept -> kept.device.subject().equals(user)));
  }

  private static Optional<KeptHeads> read(Decoder in, Trust trust) {
    Certificate device = Certificate.read(in);
    byte[] list = in.blob();
    byte[] signature = in.raw(Ed25519.SIGNATURE_BYTES);
    return trust.signed(
            device, Role.DEVICE, Purpose.KEPT_HEADS, Purpose.KEPT_HEADS.hash(list), signature)
        ? Optional.of(
            new KeptHeads(
                device, Decoder.whole(list, "kept heads", all -> all.list(Receipt::read))))
        : Optional.empty();
  }
}
