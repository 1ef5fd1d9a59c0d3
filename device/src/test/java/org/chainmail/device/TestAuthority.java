package org.chainmail.device;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Ed25519;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.RevocationHead;
import org.chainmail.protocol.Role;
import org.chainmail.protocol.Signer;
import org.chainmail.protocol.SigningKey;
import org.chainmail.protocol.Trust;
import org.chainmail.protocol.UserId;

/** Certifies whoever a test asks for. */
public final class TestAuthority {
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

  RevocationHead noRevocations(long atMillis) {
    return RevocationHead.issue(0, Hash.ZERO, atMillis, key);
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
