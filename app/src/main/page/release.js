// The process may come back as another release, whose answers this page could misread.

import { call } from "./api.js";
import { nothing } from "./lit.js";
import { redraw } from "./state.js";
import { isAtRest, reloadWhen, updateBanner } from "./updating.js";

/** @type {string | undefined} */
let ownRelease;
let hasAgreed = false;

export let isSuperseded = false;

/** If the process is of another release, this never resolves, and the page reloads once it can. */
export async function requireOwnRelease() {
  const release = await (await call("release")).json();
  ownRelease ??= release;
  if (release === ownRelease) return;
  isSuperseded = true;
  redraw();
  void reloadWhen(() => hasAgreed || isAtRest());
  await new Promise(() => {});
}

export const offerNewerRelease = () =>
  isSuperseded ? updateBanner("", () => (hasAgreed = true)) : nothing;
