// A newer release of the page is fetched in the background. Tabs share one device, so they all move
// to it together: once all are at rest, when the user agrees, or at the next reload of any of them.

import { nothing } from "page/lit.js";
import { redraw, state } from "page/state.js";
import { isAtRest, reloadWhen, updateBanner, USES } from "page/updating.js";

/** A browser looks by itself only when a page is loaded, and a ward's is open for weeks. */
const LOOK_MS = 60 * 60_000;
const LOOK_WHILE_OUTDATED_MS = 30_000;
/** Chromium puts a takeover off for minutes if the old release is asked for a file during it. */
const QUIET_MS = 1000;
const REVIEW_MS = 2000;
/** A lock that is shared by the tabs which are not at rest. */
const IN_USE = "in-use";

const otherTabs = new BroadcastChannel("releases");

/**
 * @typedef {object} Visit
 * @property {() => string} stay Names the sign-in at a shared PC, which a reload would lock.
 * @property {() => boolean} isEntering Whether a reload would lose an invitation, or a sign-in under way.
 */

/** @type {Visit} */
let visit = { stay: () => "", isEntering: () => true };
/** @type {ServiceWorkerRegistration | undefined} */
let registration;
let isSuperseded = false;
/** The stay in which the user agreed. Whoever signs in next has not. @type {string | undefined} */
let agreedIn;
let lookedAt = Date.now();
/** Gives up this tab's share of the lock. @type {(() => void) | undefined} */
let comeToRest;

const mayReloadUnasked = () => !visit.stay() && !visit.isEntering() && isAtRest();
const takeNewer = () => registration?.waiting?.postMessage("take over");

function agree() {
  agreedIn = visit.stay();
  otherTabs.postMessage(agreedIn);
  takeNewer();
}

/** @param {boolean} inUse */
function tellOtherTabs(inUse) {
  if (!inUse) {
    comeToRest?.();
    comeToRest = undefined;
  } else if (!comeToRest) {
    const rest = new Promise((resolve) => (comeToRest = () => resolve(undefined)));
    // Safari rejects the request as the page goes.
    navigator.locks.request(IN_USE, { mode: "shared" }, () => rest).catch(() => {});
  }
}

function review() {
  // By the wall clock, which runs while a phone sleeps.
  const patienceMs = state.trouble === "outdated" ? LOOK_WHILE_OUTDATED_MS : LOOK_MS;
  if (Math.abs(Date.now() - lookedAt) >= patienceMs) {
    lookedAt = Date.now();
    registration?.update().catch(() => {});
  }
  tellOtherTabs(!mayReloadUnasked());
  if (registration?.waiting && mayReloadUnasked())
    navigator.locks.request(IN_USE, { ifAvailable: true }, (free) => free && takeNewer()).catch(() => {});
}

/**
 * @param {Promise<unknown>} started resolves once the page has fetched all that it starts with
 * @param {Visit} thisVisit
 */
export async function followReleases(started, thisVisit) {
  const workers = navigator.serviceWorker;
  if (!workers) return;
  visit = thisVisit;
  otherTabs.onmessage = ({ data }) => (agreedIn = data);
  let controlled = workers.controller !== null;
  workers.addEventListener("controllerchange", () => {
    // A takeover can come late, when the user is busy again.
    if (controlled) void reloadWhen(() => agreedIn === visit.stay() || mayReloadUnasked());
    isSuperseded = controlled;
    controlled = true;
  });
  const ready = (registration = await workers.ready);
  const watch = () => ready.installing?.addEventListener("statechange", redraw);
  ready.addEventListener("updatefound", watch);
  watch();
  const [load] = performance.getEntriesByType("navigation");
  const reloaded = load instanceof PerformanceNavigationTiming && load.type === "reload";
  if (reloaded && ready.waiting) void started.then(() => setTimeout(agree, QUIET_MS));
  for (const use of USES) addEventListener(use, () => tellOtherTabs(true), { capture: true, passive: true });
  // A frozen tab could never give up its share.
  document.addEventListener("freeze", () => tellOtherTabs(false));
  setInterval(review, REVIEW_MS);
  review();
  redraw();
}

export const offerNewerRelease = () =>
  registration?.waiting || isSuperseded
    ? updateBanner(visit.stay() ? "Updating locks this computer, and you will have to unlock it." : "", agree)
    : nothing;
