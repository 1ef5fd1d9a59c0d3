package org.chainmail.device;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.Level;
import org.chainmail.protocol.RecordsPolicy;
import org.chainmail.protocol.Revocation;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;

/** Certifies whoever a test asks for. */
public final class TestAuthority {
  final List<Revocation> revoked = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(7);
  private final SigningKey key = newKey();

  public Trust trust() {
    return new Trust(key.publicKey(), Ed25519.portable());
  }

  public Certificate certify(Certificate.Claims claims) {
    return Certificate.issue(claims, key);
  }

  public Signer newServer(Role role, String name) {
    return newSigner(role, name, new byte[0]);
  }

  Signer newSigner(Role role, String name, byte[] encryptionKey) {
    SigningKey own = newKey();
    return new Signer(
        certify(
            new Certificate.Claims(role, new UserId(name), name, own.publicKey(), encryptionKey)),
        own);
  }

  RevocationHead head(long atMillis) {
    Hash list = Hash.ZERO;
    for (Revocation each : revoked) {
      list = each.appendTo(list);
    }
    return RevocationHead.issue(revoked.size(), list, atMillis, key);
  }

  RecordsPolicy naming(UserId keeper) {
    return RecordsPolicy.issue(1, Optional.of(keeper), false, key);
  }

  void raise(Level level) {
    revoked.add(level.signedBy(key));
  }

  void revoke(Certificate device) {
    revoked.add(Revocation.issue(device.id(), device.subject(), key));
  }

  byte[] secret() {
    byte[] secret = new byte[32];
    random.nextBytes(secret);
    return secret;
  }

  private SigningKey newKey() {
    return new SigningKey(Ed25519.portable(), secret());
  }
}
