// One worker runs the device, however many tabs are open. The tab that holds the lock owns it, and
// the next in line starts another when that tab goes.

import { abandonCalls } from "./calls.js";
import { isInvited } from "./entrance.js";
import { workerScript } from "./scripts.js";

/** Why this browser cannot run the device, if this tab has found that it cannot. */
export let whyNot = "";

let turn = new AbortController();

/** @param {AbortSignal} ended */
function hold(ended) {
  return new Promise((release) => {
    const worker = new Worker(workerScript, { type: "module", name: isInvited() ? "invited" : "" });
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
    worker.onmessage = ({ data }) => startAgain(data.why, data.pauseMs);
    worker.onerror = ({ message }) => startAgain(message ?? "Its files did not load.", 5000);
  });
}

function queueUp() {
  turn.abort();
  turn = new AbortController();
  const { signal } = turn;
  navigator.locks.request("device", { signal }, () => signal.aborted || hold(signal)).catch(() => {});
}

export function offerToRunDevice() {
  queueUp();
  // A frozen tab's worker stands still, and would keep the device from the tab in front.
  document.addEventListener("freeze", () => turn.abort());
  document.addEventListener("resume", queueUp);
}
