// The service worker keeps the page for when there is no network, and shows notifications.

import { serviceWorkerScript } from "./scripts.js";

/** Long enough that storing the page does not compete with the first conversation. */
const SETTLE_MS = 2000;

/** @type {Map<string, () => void>} */
const onPressByTag = new Map();
let installed = false;

export function install() {
  if (installed || !navigator.serviceWorker) return;
  installed = true;
  navigator.serviceWorker.onmessage = ({ data }) => onPressByTag.get(data.pressed)?.();
  // If it fails, the page works as before while there is a network, and the next visit tries again.
  setTimeout(() => navigator.serviceWorker.register(serviceWorkerScript).catch(() => {}), SETTLE_MS);
}

/** Phones show only a service worker's. @type {Host["notify"]} */
export function notify(headline, options, onPress) {
  onPressByTag.set(options.tag ?? "", onPress);
  void navigator.serviceWorker?.ready.then((it) => it.showNotification(headline, options));
}
