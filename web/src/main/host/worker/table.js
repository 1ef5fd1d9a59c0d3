import sodium from "libsodium-wrappers-sumo";
import { signed, unsigned } from "../bytes.js";
import { markDamaged } from "../damage.js";

/** @import { Database } from "@sqlite.org/sqlite-wasm" */

const NONCE_BYTES = 24;
/** The log is kept short, so that a small reserve lets it grow while room is made. */
const LOG_PAGES = 256;
const LOG_BYTES = 512 * 1024;

/** @param {Database} db */
function connect(db) {
  // Without shared memory, a write-ahead log needs the exclusive lock. It costs one sync a commit.
  db.exec("PRAGMA locking_mode = EXCLUSIVE");
  if (!db.selectValue("PRAGMA page_count")) db.exec("PRAGMA auto_vacuum = INCREMENTAL");
  db.exec(`
    PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA wal_autocheckpoint = ${LOG_PAGES};
    PRAGMA secure_delete = ON;
    CREATE TABLE IF NOT EXISTS records (key BLOB PRIMARY KEY, value BLOB NOT NULL)`);
  return {
    db,
    begin: db.prepare("BEGIN"),
    commit: db.prepare("COMMIT"),
    put: db.prepare("INSERT INTO records VALUES (?1, ?2) ON CONFLICT DO UPDATE SET value = ?2"),
    remove: db.prepare("DELETE FROM records WHERE key BETWEEN ? AND ?"),
    range: db.prepare("SELECT * FROM records WHERE key BETWEEN ? AND ? ORDER BY key LIMIT ?"),
  };
}

/**
 * Values in the order of their keys, in one SQLite table. Each value is encrypted and bound to its
 * key. A commit returns once it is on disk. `org.chainmail.web.js.Table` is its Java face.
 */
export class Table {
  #connection;
  #dataKey;
  #namingKey;
  #written = false;
  #loggedBytes = 0;

  /** @param {Database} db @param {Uint8Array} dataKey */
  constructor(db, dataKey) {
    this.#connection = connect(db);
    this.#dataKey = dataKey;
    this.#namingKey = sodium.crypto_kdf_derive_from_key(32, 1, "disguise", dataKey);
  }

  /** In place of one that was closed. @param {Database} db */
  use(db) {
    this.#connection = connect(db);
  }

  hasUncommitted() {
    return this.#written;
  }

  /** @param {Int8Array} from @param {Int8Array} through @param {number} limit */
  range(from, through, limit) {
    const rows = this.#connection.range.bind([unsigned(from), unsigned(through), limit]);
    const found = [];
    try {
      while (rows.step()) {
        const [key, box] = /** @type {[Uint8Array, Uint8Array]} */ ([rows.getBlob(0), rows.getBlob(1)]);
        found.push({ key: signed(key), value: signed(this.#open(key, box)) });
      }
    } finally {
      rows.reset();
    }
    return found;
  }

  /** @param {Int8Array} key @param {Int8Array} value */
  put(key, value) {
    this.#begin();
    const box = this.#seal(unsigned(key), unsigned(value));
    this.#connection.put.bind([unsigned(key), box]).stepReset();
    this.#loggedBytes += box.length;
  }

  /** @param {Int8Array} from @param {Int8Array} through */
  remove(from, through) {
    this.#begin();
    this.#connection.remove.bind([unsigned(from), unsigned(through)]).stepReset();
  }

  commit() {
    if (this.#written) this.#connection.commit.stepReset();
    this.#written = false;
    if (this.#loggedBytes < LOG_BYTES) return;
    // SQLite's own checkpoints fail silently if the file cannot grow, and the log then takes what is left.
    this.#loggedBytes = 0;
    this.#connection.db.exec("PRAGMA wal_checkpoint");
  }

  /** Gives freed pages back to the browser, a few to a commit. */
  shrink() {
    const some = this.#connection.db.prepare(`PRAGMA incremental_vacuum(${LOG_PAGES / 2})`);
    while (this.#connection.db.selectValue("PRAGMA freelist_count")) {
      while (some.step()); // Each step frees one page.
      some.reset();
    }
    some.finalize();
  }

  markDamaged() {
    void markDamaged();
  }

  fileBytes() {
    return Number(this.#connection.db.selectValue("SELECT page_count * page_size FROM pragma_page_count, pragma_page_size"));
  }

  /** A key for a name that must not be readable on disk. @param {string} name */
  disguise(name) {
    return signed(sodium.crypto_generichash(16, name, this.#namingKey));
  }

  /** Most steps write nothing, and so cost nothing here. */
  #begin() {
    if (!this.#written) this.#connection.begin.stepReset();
    this.#written = true;
  }

  /** @param {Uint8Array} key @param {Uint8Array} plain */
  #seal(key, plain) {
    const nonce = crypto.getRandomValues(new Uint8Array(NONCE_BYTES));
    const { crypto_aead_xchacha20poly1305_ietf_encrypt: encrypt } = sodium;
    const sealed = encrypt(plain, key, null, nonce, this.#dataKey);
    const box = new Uint8Array(NONCE_BYTES + sealed.length);
    box.set(nonce);
    box.set(sealed, NONCE_BYTES);
    return box;
  }

  /** @param {Uint8Array} key @param {Uint8Array} box */
  #open(key, box) {
    const { crypto_aead_xchacha20poly1305_ietf_decrypt: decrypt } = sodium;
    try {
      return decrypt(null, box.subarray(NONCE_BYTES), key, box.subarray(0, NONCE_BYTES), this.#dataKey);
    } catch (cause) {
      throw new Error("SQLITE_CORRUPT: a record does not decrypt", { cause });
    }
  }
}
