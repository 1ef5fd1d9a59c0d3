// One worker runs the device, however many tabs are open. The tab that holds the lock owns it, and
// the next in line starts another when that tab goes.

import { explain } from "page/problems.js";
import { redraw, state } from "page/state.js";
import { abandonCalls } from "./calls.js";
import { isAboutToJoin } from "./entrance.js";
import { forgetStay, keepStay, recoverStays } from "./locked-stays.js";
import { workerScript } from "./scripts.js";
import { isSharedPc } from "./shared-entrance.js";

/** Why this browser cannot run the device, if this tab has found that it cannot. */
export let whyNot = "";

let turn = new AbortController();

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
      whyNot = why;
      worker.terminate();
      abandonCalls();
      setTimeout(() => ended.aborted || queueUp(), pauseMs);
    };
    ended.onabort = stop;
    worker.onmessage = (/** @type {MessageEvent<ToHolder>} */ { data }) => {
      if (data.kind === "restart") startAgain(data.why, data.pauseMs);
      else if (data.kind === "forget-stay") forgetStay(data.name);
      else keepStay(data.json).catch(sayWhyNothingIsKept);
    };
    worker.onerror = () => startAgain("It did not load, or ran into a fault. It will try again.", 5000);
  });
}

function queueUp() {
  turn.abort();
  turn = new AbortController();
  const { signal } = turn;
  navigator.locks
    .request("device", { signal }, async () => {
      if (isSharedPc()) await recoverStays().catch(sayWhyNothingIsKept);
      return signal.aborted || hold(signal);
    })
    .catch(() => {});
}

export function offerToRunDevice() {
  queueUp();
  // A frozen tab's worker stands still, and would keep the device from the tab in front.
  document.addEventListener("freeze", () => turn.abort());
  document.addEventListener("resume", queueUp);
  // Safari keeps the locks of a page in its back/forward cache. Such a page has missed whatever
  // happened meanwhile, such as a shared PC being locked, so it starts afresh when it comes back.
  addEventListener("pagehide", ({ persisted }) => persisted && turn.abort());
  addEventListener("pageshow", ({ persisted }) => {
    if (!persisted) return;
    document.documentElement.classList.add("locking");
    location.reload();
  });
}
