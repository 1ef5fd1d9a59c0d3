// The device's one file, in the browser's private file system. Its signing key is in the same file
// as its seqs, so whatever the browser evicts, a key never outlives the record of what it signed.

import { ready } from "#libraries";
import { destroyKey, keptKey, newKey } from "./data-key.js";
import { Table } from "./table.js";

const FILE = "/device";
/** The worker before this one lets go of the file a moment after it was ended. */
const ATTEMPTS = 50;
const PAUSE_MS = 100;

/** @type {import("@sqlite.org/sqlite-wasm").SAHPoolUtil | undefined} */
let pool;
/** @type {import("@sqlite.org/sqlite-wasm").Database | undefined} */
let db;
/** @type {ReturnType<typeof instantiate> | undefined} */
let library;

async function instantiate() {
  // These need headers that a plain web server does not send.
  const vfs = { opfs: true, "opfs-wl": true, "opfs-vfs": true, kvvfs: true };
  Object.assign(globalThis, { sqlite3ApiConfig: { disable: { vfs }, error() {} } });
  const { default: load } = await import("@sqlite.org/sqlite-wasm");
  return Reflect.apply(load, null, [{ locateFile: () => BUILT.sqlite }]);
}

/** It touches no storage. A failure, as of the network, is not remembered. */
export const loadSqlite = () =>
  (library ??= instantiate().catch((error) => {
    library = undefined;
    throw error;
  }));

/** @returns {Promise<NonNullable<typeof pool>>} */
async function openPool() {
  const sqlite = await loadSqlite();
  // By default a failure to open deletes the files.
  const options = {
    name: "chainmail",
    initialCapacity: 3,
    preserveOnInitFailure: true,
    forceReinitIfPreviouslyFailed: true,
  };
  for (let attempt = 1; ; attempt++) {
    try {
      return await sqlite.installOpfsSAHPoolVfs(options);
    } catch (error) {
      if (attempt === ATTEMPTS || !`${error}`.includes("NoModificationAllowed")) throw error;
      await new Promise((resume) => setTimeout(resume, PAUSE_MS));
    }
  }
}

/** @param {Uint8Array} key */
async function open(key) {
  const { OpfsSAHPoolDb } = (pool ??= await openPool());
  await ready;
  const opened = new OpfsSAHPoolDb(FILE);
  db = opened;
  return new Table(opened, key);
}

/** Null if this browser holds no device. */
export async function openKept() {
  const key = await keptKey();
  return key ? open(key) : null;
}

/** In place of whatever was there. */
export async function openNew() {
  await wipe();
  return open(await newKey());
}

/** The key goes first, which leaves nothing readable even if the rest is interrupted. */
export async function wipe() {
  await destroyKey();
  db?.close();
  await (pool ??= await openPool()).wipeFiles();
}
