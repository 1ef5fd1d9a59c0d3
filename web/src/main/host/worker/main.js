// The worker that runs the device: the Java code, and what it needs of the browser.

import { NO_ROOM } from "page/problems.js";
import { isDamaged, markDamaged } from "../damage.js";
import { serveTabs } from "./calls.js";
import { drawQr, readQr } from "./qr.js";
import { expectSuspension, withStorage } from "./resting.js";
import { STILL_OPEN, loadSqlite, openKept, openNew, restoreReserve, wipe } from "./storage.js";

const RETRY_MS = 5000;

/** @param {ToHolder} message */
const tell = (message) => postMessage(message);

/** Has the tab end this worker, and start another. @param {string} why @param {number} pauseMs */
const restart = (why, pauseMs) => tell({ kind: "restart", why, pauseMs });
/** @param {string} json */
const keepStay = (json) => tell({ kind: "keep-stay", json });
/** @param {string} name */
const forgetStay = (name) => tell({ kind: "forget-stay", name });
const onSignInRevoked = () => tell({ kind: "sign-in-revoked" });

/** The browser's own words are for the console. @param {unknown} error @param {string} otherwise */
function inWords(error, otherwise) {
  console.warn(error);
  if (STILL_OPEN.test(`${error}`)) return "Another tab still has its storage open. Close that tab.";
  return /QuotaExceeded|SQLITE_FULL/.test(`${error}`) ? NO_ROOM : otherwise;
}

const openEmpty = () =>
  openNew().catch((error) => {
    const refused = "This browser will not store Chainmail's data. It may be too old, offline, or in a private window.";
    throw new Error(inWords(error, refused));
  });

/** @type {(() => void)[]} */
const due = [];
const { port1, port2 } = new MessageChannel();
port1.onmessage = () => withStorage(() => due.shift()?.(), startAfresh);
onmessage = (/** @type {MessageEvent<ToWorker>} */ { data }) => expectSuspension(data.mayBeSuspended);

/** @param {unknown} error */
function startAfresh(error) {
  console.warn(error);
  restart("", 0);
}

/** @returns {Promise<void>} */
const wipeOnceOpen = () => new Promise((done) => withStorage(() => done(wipe()), startAfresh));

/** Not a timer, which a browser delays by 4 ms once timers nest. @param {() => void} action */
function soon(action) {
  due.push(action);
  port2.postMessage(null);
}

/** Such as "2026-03-01 07:02:00 +01:00". @param {number} unixMs */
function localTime(unixMs) {
  const aheadMs = -60_000 * new Date(unixMs).getTimezoneOffset();
  const local = new Date(unixMs + aheadMs).toISOString().slice(0, 19).replace("T", " ");
  return `${local} ${aheadMs < 0 ? "-" : "+"}${new Date(Math.abs(aheadMs)).toISOString().slice(11, 16)}`;
}

async function site() {
  const response = await fetch("site.json", { cache: "no-cache" });
  if (!response.ok) throw new Error(`site.json gave ${response.status}`);
  return response.text();
}

/** For someone who came by a link, it is made while the device is fetched. If that fails, joining says why. */
async function openStorage() {
  const kept = await openKept();
  if (kept.table || self.name !== "invited" || (await isDamaged())) return kept;
  return { ...kept, table: await openNew().catch(() => null) };
}

async function run() {
  // All three are fetched side by side, and the browser parses each while the rest are on their way.
  loadSqlite().catch(() => {});
  const [{ start, call }, { table, crowded }] = await Promise.all([
    import("#device"),
    openStorage(),
    import("#libraries").then(({ ready }) => ready),
  ]);
  // `org.chainmail.web.js.Browser` is the Java face of this object.
  const browser = { site, openNew: openEmpty, wipe: wipeOnceOpen, drawQr, readQr, restart, soon, localTime };
  start({ ...browser, keepStay, forgetStay, onSignInRevoked }, table, crowded);
  serveTabs(call);
  tell({ kind: "started" });
  if (table) await restoreReserve();
}

run().catch(async (error) => {
  if (/SQLITE_(CORRUPT|NOTADB)/.test(`${error}`)) await markDamaged().catch(() => {});
  restart(inWords(error, "Its files or its storage did not open. It will try again."), RETRY_MS);
});
