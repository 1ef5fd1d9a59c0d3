package org.chainmail.device.roster;

import java.util.List;
import java.util.Optional;
import org.chainmail.protocol.Control;
import org.chainmail.protocol.Decoder;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.UserId;

/** A member's claim on a revoked device's entries in a restored part, which a later part holds. */
public record LaterClaim(UserId sender, Hash device, Revocation revocation, Control.Cutoff cutoff) {
  /** Past any index or seq, since entries can still be handed back. */
  private static final long BEYOND = 1L << 61;

  LaterClaim withoutDoubt() {
    return new LaterClaim(
        sender, device, revocation, new Control.Cutoff(BEYOND, cutoff.seen(), BEYOND));
  }

  /** As if it followed all of the part's own steps. Its seq is of another chain, so it has none. */
  RosterStep asStep(int position) {
    Control claim = new Control.Revoke(revocation, Optional.of(cutoff));
    return new RosterStep(
        BEYOND + position, Hash.ZERO, sender, device, 0, claim, List.of(), List.of(), List.of());
  }

  void write(Encoder out) {
    cutoff.write(out.name(sender.name()).hash(device).raw(revocation.encode()));
  }

  static LaterClaim read(Decoder in) {
    return new LaterClaim(UserId.read(in), in.hash(), Revocation.read(in), Control.Cutoff.read(in));
  }
}
