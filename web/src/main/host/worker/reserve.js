// Room that is held back from the browser's quota, since deleting from a database first takes some.
// It is also the way to learn whether any is left: a browser's estimate need not be true.

const FILE = "reserve";
export const RESERVE_BYTES = 32 << 20;

/** The file can be open only once. */
let turn = Promise.resolve(true);

/** False if the browser refuses. No byte is written. @param {number} bytes */
export const holdInReserve = (bytes) => (turn = turn.then(() => resize(bytes)));

/** @param {number} bytes */
async function resize(bytes) {
  try {
    const folder = await navigator.storage.getDirectory();
    const file = await folder.getFileHandle(FILE, { create: true });
    /** @type {{ truncate(bytes: number): void, close(): void }} */
    const handle = await Reflect.get(file, "createSyncAccessHandle").call(file);
    try {
      handle.truncate(bytes);
    } finally {
      handle.close();
    }
    return true;
  } catch (error) {
    return !(error instanceof DOMException && error.name === "QuotaExceededError");
  }
}
