package org.chainmail.witness;

import static org.chainmail.witness.WitnessTuning.RECORDS;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.protocol.MalformedException;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Records;

/** Each is committed with the first record that names it, or before. For one thread. */
final class StoredCertificates implements Certificates {
  private static final int CERTIFICATE = 'c'; // id -> certificate
  private static final int CACHED = 20_000;

  private final Records facts;
  private final Set<Hash> written = new HashSet<>();
  private final LoadingCache<Hash, Certificate> cached =
      Caffeine.newBuilder().maximumSize(CACHED).executor(Runnable::run).build(this::read);

  StoredCertificates(Records facts) {
    this.facts = facts;
  }

  @Override
  public Hash keep(Certificate certificate) {
    if (written.add(certificate.id())) {
      facts.write(Changes.of(RECORDS, key(certificate.id()), certificate.encode()));
    }
    return certificate.id();
  }

  /** {@code lookUp} is called only if it has not been kept since the start. */
  void keepIfNew(Hash id, Supplier<Optional<Certificate>> lookUp) {
    if (!written.contains(id)) {
      lookUp.get().ifPresent(this::keep);
    }
  }

  @Override
  public Certificate get(Hash id) {
    return cached.get(id);
  }

  private Certificate read(Hash id) {
    byte[] stored = facts.get(RECORDS, key(id));
    if (stored == null) {
      throw new MalformedException("another witness never sent the certificate " + id);
    }
    return Certificate.decode(stored);
  }

  private static byte[] key(Hash id) {
    return new Encoder(1 + Hash.BYTES).u8(CERTIFICATE).hash(id).toBytes();
  }
}
