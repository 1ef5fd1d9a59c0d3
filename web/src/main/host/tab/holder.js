// One worker runs the device, however many tabs are open. The tab that holds the lock owns it, and
// the next in line starts another when that tab goes. A tab in front takes the lock from one that is
// suspended.

import { explain } from "page/problems.js";
import { redraw, state } from "page/state.js";
import { abandonCalls, findDevice } from "./calls.js";
import { isAboutToJoin } from "./entrance.js";
import { forgetStay, keepStay, recoverStays } from "./locked-stays.js";
import { workerScript } from "./scripts.js";
import { isSharedPc, noteRevocation } from "./shared-entrance.js";

/** Why this browser cannot run the device, if this tab has found that it cannot. */
export let whyNot = "";

/** Between two looks at whether another tab's worker still answers. */
const LOOK_MS = 2000;

let turn = new AbortController();
/** @type {"waiting" | "starting" | "running"} */
let part = "waiting";
/** A worker that is still being fetched cannot answer, so its tab does. */
const holders = new BroadcastChannel("holders");

/** @param {unknown} error */
function sayWhyNothingIsKept(error) {
  state.problem = `What you write may be lost when this computer locks. ${explain(error)}`;
  redraw();
}

/** @param {AbortSignal} ended */
function hold(ended) {
  return new Promise((release) => {
    const worker = new Worker(workerScript, { type: "module", name: isAboutToJoin() ? "invited" : "" });
    const stop = () => {
      worker.terminate();
      abandonCalls();
      release(undefined);
    };
    /** @param {string} why @param {number} pauseMs */
    const startAgain = (why, pauseMs) => {
      if (ended.aborted) return;
      part = "starting";
      whyNot = why;
      worker.terminate();
      abandonCalls();
      setTimeout(() => ended.aborted || queueUp(), pauseMs);
    };
    const warn = () =>
      worker.postMessage(/** @satisfies {ToWorker} */ ({ mayBeSuspended: document.hidden && !("onfreeze" in document) }));
    document.addEventListener("visibilitychange", warn, { signal: ended });
    warn();
    ended.onabort = stop;
    worker.onmessage = (/** @type {MessageEvent<ToHolder>} */ { data }) => {
      if (data.kind === "restart") startAgain(data.why, data.pauseMs);
      else if (data.kind === "started") part = ended.aborted ? part : "running";
      else if (data.kind === "sign-in-revoked") noteRevocation();
      else if (data.kind === "forget-stay") forgetStay(data.name);
      else keepStay(data.json).catch(sayWhyNothingIsKept);
    };
    worker.onerror = () => startAgain("It did not load, or ran into a fault. It will try again.", 5000);
  });
}

/** @param {boolean} [steal] */
function queueUp(steal = false) {
  turn.abort();
  part = "waiting";
  turn = new AbortController();
  const { signal } = turn;
  navigator.locks
    .request("device", steal ? { steal } : { signal }, async () => {
      if (signal.aborted) return;
      part = "starting";
      if (isSharedPc()) await recoverStays().catch(sayWhyNothingIsKept);
      return signal.aborted || hold(signal);
    })
    // If it was held, another tab has taken it.
    .catch(() => signal.aborted || part === "waiting" || queueUp());
}

const reliesOnAnother = () => part === "waiting" && !turn.signal.aborted && !document.hidden;

/** @returns {Promise<boolean>} */
const isStartingElsewhere = () =>
  new Promise((answer) => {
    holders.onmessage = ({ data }) => data === "starting" && answer(true);
    holders.postMessage("anyone?");
    setTimeout(() => answer(false), LOOK_MS);
  });

async function takeOverIfSilent() {
  const isSilent = reliesOnAnother() && !(await findDevice()) && !(await Promise.race([findDevice(), isStartingElsewhere()]));
  if (isSilent && reliesOnAnother()) {
    // The page then says that nothing runs. A new worker may not start while that tab is there.
    abandonCalls();
    // At a shared PC the other worker could wake up in the next user's stay.
    if (!isSharedPc()) queueUp(true);
  }
  setTimeout(takeOverIfSilent, LOOK_MS);
}

export function offerToRunDevice() {
  queueUp();
  holders.addEventListener("message", ({ data }) => data === "anyone?" && part === "starting" && holders.postMessage("starting"));
  setTimeout(takeOverIfSilent, LOOK_MS);
  // A frozen tab's worker stands still, and would keep the device from the tab in front.
  document.addEventListener("freeze", () => turn.abort());
  document.addEventListener("resume", () => queueUp());
  // Safari keeps the locks of a page in its back/forward cache. Such a page has missed whatever
  // happened meanwhile, such as a shared PC being locked, so it starts afresh when it comes back.
  addEventListener("pagehide", ({ persisted }) => persisted && turn.abort());
  addEventListener("pageshow", ({ persisted }) => {
    if (!persisted) return;
    document.documentElement.classList.add("locking");
    location.reload();
  });
}
