package org.chainmail.authority;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Arrays;
import org.chainmail.authority.notes.Notebook;
import org.chainmail.authority.notes.Notes;
import org.chainmail.frames.Protos;
import org.chainmail.frames.directory.AuthorityRefusal;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Purpose;
import org.chainmail.protocol.SignIn;
import org.chainmail.protocol.crypto.Primitives;
import org.chainmail.wire.authority.SharedPcSignIn;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Certifies sign-ins at shared PCs. They are logged, and not listed in the directory. */
final class SharedPcDesk {
  private static final Logger LOG = LoggerFactory.getLogger(SharedPcDesk.class);

  private final Authority authority;
  private final BrowserConfig config;

  SharedPcDesk(Authority authority, BrowserConfig config) {
    this.authority = authority;
    this.config = config;
  }

  /**
   * A sign-in that asks for another, as after a lock, gets no more time than it had.
   *
   * @param peer null for a guest
   */
  Certificate signIn(SharedPcSignIn asked, @Nullable Certificate peer) throws IOException {
    if (config.sharedPcs() == BrowserConfig.SharedPcs.OFF) {
      throw new AuthorityRefusal("this hospital allows no sign-in at shared PCs");
    }
    byte[] signingKey = asked.getSigningKey().toByteArray();
    if (!Ed25519.isValidKey(signingKey) || Arrays.equals(signingKey, Certificate.noSigningKey())) {
      throw new AuthorityRefusal("the signing key is not a sound public key");
    }
    long now = authority.nowMillis();
    Certificate spare = peer == null ? spareKeyOfGuest(asked) : peer.device();
    long expiry =
        peer == null
            ? now + config.stay().toMillis()
            : peer.signIn().orElseThrow().expiresAtMillis();
    long number = nextNumber(now);
    LOG.info("Certified sign-in {} of {}", number, spare);
    return spare.signedIn(new SignIn(number, expiry, signingKey), authority.issuer().signingKey());
  }

  /** Above the last, even if that was given by a host whose clock is ahead of this one's. */
  private synchronized long nextNumber(long nowMillis) throws IOException {
    Notes notes = authority.ledger().scribe().notes(Notebook.PASSING + "last-sign-in");
    ByteString last = notes.all().get(Hash.ZERO);
    long number =
        last == null ? nowMillis : Math.max(Longs.fromByteArray(last.toByteArray()) + 1, nowMillis);
    notes.put(Hash.ZERO, Protos.bytes(Longs.toByteArray(number)));
    return number;
  }

  /**
   * Only the holder of the spare key can open it. With a password alone, a thief could otherwise
   * open epochs under keys of their own, and read what colleagues then send.
   */
  static ByteString sealed(Certificate signIn) {
    return Protos.bytes(
        Primitives.hpkeSeal(
                signIn.claims().encryptionKey(),
                Purpose.SIGN_IN.message(Hash.ZERO),
                signIn.encode())
            .orElseThrow());
  }

  private Certificate spareKeyOfGuest(SharedPcSignIn asked) throws IOException {
    boolean vouchedFor = !asked.getInvitation().isEmpty();
    if (!vouchedFor && config.sharedPcs() != BrowserConfig.SharedPcs.KEY) {
      throw new AuthorityRefusal("sign in with the hospital's sign-in service first");
    }
    Certificate spare =
        authority
            .ledger()
            .devices
            .spareKey(asked.getSpareKey())
            .orElseThrow(
                () -> new AuthorityRefusal("that passkey or phrase is nobody's spare key here"));
    if (authority.directory().isRevoked(spare.id())) {
      throw new AuthorityRefusal(
          "that spare key has been revoked, perhaps along with one of your devices: make a new one");
    }
    authority.certifier().refuseIfSuspended(spare.subject());
    if (vouchedFor) {
      authority.certifier().useUpForSignIn(asked.getInvitation(), spare, asked.getSigningKey());
    }
    return spare;
  }
}
