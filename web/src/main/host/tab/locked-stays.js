// What a shared PC stores of each stay at it. The worker seals it to the user's spare key whenever
// what they have written changes, so ending the worker at any moment locks the PC and loses no text.

/** In localStorage, before a sign-in's name. */
const SEALED = "sealed ";

/** Release 0.2.0 stored none of the optional parts. @typedef {{ name: string, expiresAt: number, keptUntil?: number, unsent?: number, sealed: string }} Sealed */

/** Deletes those that have run out and hold no text. @returns {Sealed[]} */
export function lockedStays() {
  /** @type {Sealed[]} */
  const all = Object.entries(localStorage).flatMap(([key, value]) =>
    key.startsWith(SEALED) ? [JSON.parse(value)] : [],
  );
  const kept = all.filter(({ keptUntil, expiresAt }) => keptUntil !== expiresAt || expiresAt > Date.now());
  for (const stay of all) if (!kept.includes(stay)) forgetStay(stay.name);
  return kept;
}

/**
 * Also deletes old text. This PC's clock may be fast, so the authority's dates must agree.
 * @param {string} json a Sealed
 */
export function keepStay(json) {
  /** @type {Sealed} */
  const present = JSON.parse(json);
  const now = Math.min(Date.now(), present.expiresAt);
  for (const { name, keptUntil, expiresAt } of lockedStays())
    if ((keptUntil ?? expiresAt) < now) forgetStay(name);
  localStorage.setItem(SEALED + present.name, json);
}

/** @param {string} name */
export const forgetStay = (name) => localStorage.removeItem(SEALED + name);
