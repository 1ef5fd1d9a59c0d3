package org.chainmail.protocol;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.Collections;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Checks signatures back to the pinned authority key. Knows nothing of revocation. Thread-safe. */
public final class Trust {
  private static final int REMEMBERED_CERTIFICATES = 2_000_000;

  private final byte[] authorityKey;
  private final SignatureCheck signatures;
  private final Set<Hash> certified;

  public Trust(byte[] authorityKey, SignatureCheck signatures) {
    this(authorityKey, signatures, boundedSet());
  }

  /** Remembers the ids of certificates that passed in a thread-safe set, and trusts those in it. */
  public Trust(byte[] authorityKey, SignatureCheck signatures, Set<Hash> certified) {
    this.authorityKey = authorityKey.clone();
    this.signatures = signatures;
    this.certified = certified;
  }

  private static Set<Hash> boundedSet() {
    Cache<Hash, Boolean> cache =
        Caffeine.newBuilder().maximumSize(REMEMBERED_CERTIFICATES).executor(Runnable::run).build();
    return Collections.newSetFromMap(cache.asMap());
  }

  public byte[] authorityKey() {
    return authorityKey.clone();
  }

  public boolean authoritySigned(Purpose purpose, Hash digest, byte[] signature) {
    return signatures.verify(authorityKey, purpose.message(digest), signature);
  }

  /** Whether the authority issued this certificate, for this role and a sound key. */
  public boolean certifies(Certificate certificate, Role role) {
    return certificate.role() == role
        && wasIssued(certificate.digest(), () -> certificate.issuedBy(this));
  }

  /** Checks each statement of the authority once. The id must cover its signature. */
  boolean wasIssued(Hash id, BooleanSupplier check) {
    if (certified.contains(id)) {
      return true;
    }
    boolean issued = check.getAsBoolean();
    if (issued) {
      certified.add(id);
    }
    return issued;
  }

  /** Whether the certificate is good for the role, and its key made the signature. */
  public boolean signed(
      Certificate signer, Role role, Purpose purpose, Hash digest, byte[] signature) {
    return certifies(signer, role)
        && signatures.verify(signer.claims().signingKey(), purpose.message(digest), signature);
  }
}
