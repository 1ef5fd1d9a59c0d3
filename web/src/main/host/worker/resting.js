// Nobody can take an open file from a worker that the browser has suspended. So where that comes
// without notice, the worker of a hidden tab keeps its storage open only while it works.

import { closeForNow, openAgain } from "./storage.js";

/** Long enough for a burst of steps to share one opening. */
const IDLE_MS = 50;

let mayBeSuspended = false;
let hasDevice = false;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
let closed = false;
/** @type {Promise<void> | undefined} */
let opening;

function restSoon() {
  clearTimeout(timer);
  // Joining uses the storage outside any step.
  if (mayBeSuspended && hasDevice) timer = setTimeout(() => (closed ||= closeForNow()), IDLE_MS);
}

/** @param {boolean} may */
export function expectSuspension(may) {
  mayBeSuspended = may;
  restSoon();
}

/** @param {() => void} step @param {(error: unknown) => void} onLost after which no step runs again */
export function withStorage(step, onLost) {
  if (!closed) {
    hasDevice = true;
    step();
    return restSoon();
  }
  opening ??= openAgain().then(
    () => {
      closed = false;
      opening = undefined;
    },
    (error) => new Promise(() => onLost(error)),
  );
  void opening.then(() => withStorage(step, onLost));
}
