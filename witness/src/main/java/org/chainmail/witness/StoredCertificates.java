package org.chainmail.witness;

import static org.chainmail.witness.WitnessTuning.RECORDS;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.chainmail.protocol.Certificate;
import org.chainmail.protocol.Encoder;
import org.chainmail.protocol.Hash;
import org.chainmail.storage.Changes;
import org.chainmail.storage.Database;

/** Each is written at once, and so before any record that names it. For one thread. */
final class StoredCertificates implements Certificates {
  private static final int CERTIFICATE = 'c'; // id -> certificate
  private static final int CACHED = 20_000;

  private final Database database;
  private final Set<Hash> written = new HashSet<>();
  private final LoadingCache<Hash, Certificate> cached =
      Caffeine.newBuilder().maximumSize(CACHED).executor(Runnable::run).build(this::read);

  StoredCertificates(Database database) {
    this.database = database;
  }

  @Override
  public Hash keep(Certificate certificate) {
    if (written.add(certificate.id())) {
      Changes change = new Changes();
      change.put(RECORDS, key(certificate.id()), certificate.encode());
      database.write(change);
    }
    return certificate.id();
  }

  @Override
  public Certificate get(Hash id) {
    return cached.get(id);
  }

  private Certificate read(Hash id) {
    return Certificate.decode(Objects.requireNonNull(database.get(RECORDS, key(id))));
  }

  private static byte[] key(Hash id) {
    return new Encoder(1 + Hash.BYTES).u8(CERTIFICATE).hash(id).toBytes();
  }
}
