package org.chainmail.client.sqlite;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.spec.X509EncodedKeySpec;
import java.util.Optional;
import javax.crypto.KEM;
import org.chainmail.client.primitives.Aead;
import org.chainmail.client.primitives.Entropy;
import org.chainmail.client.store.StoreFailure;

/**
 * Lets a process that has the store open carry on when its data key is replaced, although it does
 * not know the new passphrase. It lists a public key whose other half is only in its memory, so
 * what is handed to it is of no use to someone with the old key and a copy of the store. Each new
 * key is also sealed under the one before it, so someone who can only write to the store can
 * neither obtain it nor hand over a key of their own.
 */
final class KeyHolder {
  private static final String CURVE = "X25519";
  private static final String MECHANISM = "DHKEM";

  private record Handed(long row, byte[] capsule, byte[] box) {}

  private final SqliteConnection db;
  private final KeyPair keys;
  private final byte[] id;
  private boolean enlisted;
  private long lastRow;

  KeyHolder(SqliteConnection db) {
    this.db = db;
    try {
      keys = KeyPairGenerator.getInstance(CURVE).generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
    id = keys.getPublic().getEncoded();
  }

  /** In the transaction that replaces the key. */
  static void handToAll(SqliteConnection db, byte[] oldKey, byte[] newKey) {
    createTables(db);
    for (byte[] id : db.all("SELECT id FROM holders", row -> row.getBytes(1))) {
      try {
        PublicKey holder = KeyFactory.getInstance(CURVE).generatePublic(new X509EncodedKeySpec(id));
        KEM.Encapsulated shared = KEM.getInstance(MECHANISM).newEncapsulator(holder).encapsulate();
        byte[] inner = Aead.seal(oldKey, id, newKey, Entropy.SOURCE);
        byte[] box = Aead.seal(shared.key().getEncoded(), id, inner, Entropy.SOURCE);
        db.run(
            "INSERT INTO handed (id, capsule, box) VALUES (?, ?, ?)",
            id,
            shared.encapsulation(),
            box);
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException(e);
      }
    }
  }

  private static void createTables(SqliteConnection db) {
    db.run("CREATE TABLE IF NOT EXISTS holders (id BLOB PRIMARY KEY)");
    db.run(
        "CREATE TABLE IF NOT EXISTS handed (number INTEGER PRIMARY KEY AUTOINCREMENT, id BLOB, capsule BLOB, box BLOB)");
  }

  void enlist() {
    if (!enlisted) {
      createTables(db);
      db.run("INSERT INTO holders (id) VALUES (?)", id);
      enlisted = true;
    }
  }

  /** The key that has replaced the given one, or else that one. */
  byte[] successorOf(byte[] key) {
    if (!enlisted) {
      return key;
    }
    byte[] newest = key;
    for (Handed handed :
        db.all(
            "SELECT number, capsule, box FROM handed WHERE id = ? AND number > ? ORDER BY number",
            row -> new Handed(row.getLong(1), row.getBytes(2), row.getBytes(3)),
            id,
            lastRow)) {
      lastRow = handed.row;
      byte[] held = newest;
      newest = open(handed).flatMap(inner -> Aead.open(held, id, inner)).orElse(held);
    }
    return newest;
  }

  private Optional<byte[]> open(Handed handed) {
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
        db.run("DELETE FROM handed WHERE id = ?", id);
      }
    } catch (StoreFailure _) {
      // As after a crash: the row stays, and what is handed to it nobody can open.
    }
  }
}
