// The device's one file, in the browser's private file system. Its signing key is in the same file
// as its seqs, so whatever the browser evicts, a key never outlives the record of what it signed.

import { forgetDamage, isDamaged } from "../damage.js";
import { destroyKey, keptKey, newKey } from "../data-key.js";
import { claim, isStillClaimed } from "./claim.js";
import { RESERVE_BYTES, holdInReserve } from "./reserve.js";

const FILE = "/device";
/** The database, its log, and one that SQLite may want for a while. */
const FILES = 3;
/** The worker before this one lets go of the file a moment after it was ended. */
const ATTEMPTS = 50;
const PAUSE_MS = 100;
/** The standard's name for that, and Safari's. */
export const STILL_OPEN = /NoModificationAllowedError|InvalidStateError/;
/** Chromium grants a file room by doubling it, up to this much at a time. */
const GROWTH_BYTES = 128 << 20;

/** @type {import("@sqlite.org/sqlite-wasm").SAHPoolUtil | undefined} */
let pool;
/** @type {import("@sqlite.org/sqlite-wasm").Database | undefined} */
let db;
/** @type {import("./table.js").Table | undefined} */
let inUse;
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
    initialCapacity: FILES,
    preserveOnInitFailure: true,
    forceReinitIfPreviouslyFailed: true,
  };
  await claim();
  return onceFree(() => sqlite.installOpfsSAHPoolVfs(options));
}

/** @template T @param {() => Promise<T>} openFiles */
async function onceFree(openFiles) {
  for (let attempt = 1; ; attempt++) {
    try {
      return await openFiles();
    } catch (error) {
      if (attempt === ATTEMPTS || !STILL_OPEN.test(`${error}`)) throw error;
      await new Promise((resume) => setTimeout(resume, PAUSE_MS));
    }
  }
}

/** @param {Uint8Array} key @param {Promise<unknown>} [room] */
async function open(key, room) {
  const { OpfsSAHPoolDb } = (pool ??= await openPool());
  // The library adds files only to a pool that has none, and a first try may have made too few.
  await pool.reserveMinimumCapacity(FILES);
  const [{ Table }, { ready }] = await Promise.all([import("./table.js"), import("#libraries")]);
  await Promise.all([ready, room]);
  const opened = new OpfsSAHPoolDb(FILE);
  db = opened;
  return (inUse = new Table(opened, key));
}

/** Whether it did. */
export function closeForNow() {
  if (!inUse || inUse.hasUncommitted()) return false;
  db?.close();
  pool?.pauseVfs();
  return true;
}

/** What this worker remembers of the file is true only if no other has claimed it since. */
export async function openAgain() {
  const own = pool;
  if (!own) throw new Error("the storage was never open");
  await onceFree(() => own.unpauseVfs());
  if (!(await isStillClaimed())) {
    own.pauseVfs();
    throw new Error("another worker has had the storage");
  }
  inUse?.use((db = new own.OpfsSAHPoolDb(FILE)));
}

/** No table if this browser holds no device. While it is crowded, the reserve is free for use. */
export async function openKept() {
  const key = await keptKey();
  if (!key || (await isDamaged())) return { table: null, crowded: false };
  // Even opening may write.
  const table = await open(key, holdInReserve(0));
  const crowded = !(await holdInReserve(RESERVE_BYTES + Math.min(table.fileBytes(), GROWTH_BYTES)));
  return { table, crowded };
}

/** As much of it as there is room for. */
export async function restoreReserve() {
  for (let bytes = RESERVE_BYTES; bytes >= 1 << 20 && !(await holdInReserve(bytes)); ) bytes /= 2;
}

/** In place of whatever was there. */
export async function openNew() {
  await wipe();
  const table = await open(await newKey());
  void restoreReserve();
  return table;
}

/** The key goes first, which leaves nothing readable even if the rest is interrupted. */
export async function wipe() {
  inUse = undefined;
  await destroyKey();
  db?.close();
  await holdInReserve(0);
  await (pool ??= await openPool()).wipeFiles();
  await forgetDamage();
}
