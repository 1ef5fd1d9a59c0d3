// When the page may reload itself, unasked, to move to a newer release.

import { isAnythingAtRisk, saveDraftsNow } from "./draft.js";
import { html } from "./lit.js";
import { icon } from "./parts.js";
import { state } from "./state.js";

/** How long the page must have been left alone. */
const IDLE_MS = 30_000;
/** The same, for someone who may only have paused. Keys pressed during a reload would be lost. */
const PAUSE_MS = 5 * 60_000;
const POLL_MS = 500;

export const USES = ["pointerdown", "keydown", "input", "wheel", "visibilitychange"];

let usedAt = performance.now();
for (const use of USES)
  addEventListener(use, () => (usedAt = performance.now()), { capture: true, passive: true });

/** A phone hides the page while its camera is open, and the photo would be lost. */
let isPickingFile = false;
for (const kind of ["click", "change", "cancel"])
  addEventListener(
    kind,
    ({ target }) => {
      isPickingFile = kind === "click" && target instanceof HTMLInputElement && target.type === "file";
    },
    { capture: true },
  );

function mayHavePaused() {
  const field = document.activeElement;
  const isWriting =
    (field instanceof HTMLTextAreaElement || field instanceof HTMLInputElement) && field.value !== "";
  return !document.hidden && (isWriting || state.open?.viewport.atBottom === false);
}

/** What is unsent is on the disk, so it is waited for only while it can go. @param {Summary} summary */
const isUnderWay = ({ pending, toAcknowledge, hindrance }) =>
  (pending > 0 && state.online && state.link === "up") ||
  (toAcknowledge.length > 0 && hindrance !== "frozen" && hindrance !== "closed");

/** Whether a reload now would interrupt nothing. */
export const isAtRest = () =>
  performance.now() - usedAt >= (mayHavePaused() ? PAUSE_MS : IDLE_MS) &&
  !isPickingFile &&
  !state.dialog &&
  !isAnythingAtRisk() &&
  !state.open?.downloads.isFetching &&
  ![...state.conversations.values()].some(isUnderWay);

/** Even then, it waits until nothing would be lost. @param {() => boolean} isTime */
export async function reloadWhen(isTime) {
  await saveDraftsNow();
  if (isTime() && !isAnythingAtRisk()) location.reload();
  else setTimeout(() => reloadWhen(isTime), POLL_MS);
}

/** @param {string} caveat @param {() => void} update */
export const updateBanner = (caveat, update) =>
  html`<div class="banner caution" role="status">
    ${icon("info")}<span><b>A new version of Chainmail is ready.</b> ${caveat} What you have written is kept.</span>
    <button class="button small" @click=${update}>Update</button>
  </div>`;
