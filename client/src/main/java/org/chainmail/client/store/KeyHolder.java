package org.chainmail.client.store;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.Optional;
import javax.crypto.KEM;
import org.chainmail.client.crypto.Aead;
import org.chainmail.client.crypto.Entropy;

/**
 * Lets a process that has the store open carry on when its data key is replaced, although it does
 * not know the new passphrase. It lists a public key whose other half is only in its memory, so
 * what is handed to it is of no use to someone with the old key and a copy of the store.
 */
final class KeyHolder {
  private static final String TABLE =
      "CREATE TABLE IF NOT EXISTS holders (id BLOB PRIMARY KEY, capsule BLOB, box BLOB)";
  private static final String CURVE = "X25519";
  private static final String MECHANISM = "DHKEM";

  private record Handed(byte[] capsule, byte[] box) {}

  private final Database db;
  private final KeyPair keys;
  private final byte[] id;
  private boolean enlisted;
  private byte[] lastCapsule = {};

  KeyHolder(Database db) {
    this.db = db;
    try {
      keys = KeyPairGenerator.getInstance(CURVE).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    id = keys.getPublic().getEncoded();
  }

  /** In the transaction that replaces the key. */
  static void handToAll(Database db, byte[] dataKey) {
    db.run(TABLE);
    for (byte[] id : db.all("SELECT id FROM holders", row -> row.getBytes(1))) {
      try {
        PublicKey holder = KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(id));
        KEM.Encapsulated shared = KEM.getInstance(MECHANISM).newEncapsulator(holder).encapsulate();
        byte[] box = Aead.seal(shared.key().getEncoded(), id, dataKey, Entropy.SOURCE);
        db.run("REPLACE INTO holders VALUES (?, ?, ?)", id, shared.encapsulation(), box);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  void enlist() {
    if (!enlisted) {
      db.run(TABLE);
      db.run("INSERT INTO holders (id) VALUES (?)", id);
      enlisted = true;
    }
  }

  /** The newest data key, unless it has been given already. */
  Optional<byte[]> handed() {
    return enlisted
        ? db.first(
                "SELECT capsule, box FROM holders WHERE id = ? AND capsule != ?",
                row -> new Handed(row.getBytes(1), row.getBytes(2)),
                id,
                lastCapsule)
            .flatMap(this::open)
        : Optional.empty();
  }

  private Optional<byte[]> open(Handed handed) {
    lastCapsule = handed.capsule;
    try {
      KEM.Decapsulator own = KEM.getInstance(MECHANISM).newDecapsulator(keys.getPrivate());
      return Aead.open(own.decapsulate(handed.capsule).getEncoded(), id, handed.box);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  void withdraw() {
    try {
      if (enlisted) {
        db.run("DELETE FROM holders WHERE id = ?", id);
      }
    } catch (StoreFailure _) {
      // As after a crash: the row stays, and what is handed to it nobody can open.
    }
  }
}
