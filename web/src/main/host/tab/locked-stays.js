// What a shared PC stores of each stay at it. The worker seals it to the user's spare key whenever
// what they have written changes, so ending the worker at any moment locks the PC and loses no text.
//
// localStorage takes a write at once, so a reload cannot cut it short. But it may reach the disk a
// minute later, so a copy in IndexedDB makes up for what a crash takes from it.

import { indexedStore } from "../indexed.js";

/** In localStorage, before a sign-in's name. */
const SEALED = "sealed ";
/** In localStorage: how often the stays have changed. */
const REVISION = "revision of stays";
const ALL = "all";

const withCopy = indexedStore("chainmail-stays", "copy");
const revision = () => Number(localStorage.getItem(REVISION));
const storedStays = () => Object.entries(localStorage).filter(([key]) => key.startsWith(SEALED));

/** @typedef {{ revision: number, stays: [string, string][] }} Copy */

/** Release 0.2.0 stored none of the optional parts. @typedef {{ name: string, expiresAt: number, keptUntil?: number, unsent?: number, sealed: string }} Sealed */

/** Deletes those that have run out and hold no text. @returns {Sealed[]} */
export function lockedStays() {
  /** @type {Sealed[]} */
  const all = storedStays().map(([, json]) => JSON.parse(json));
  const kept = all.filter(({ keptUntil, expiresAt }) => keptUntil !== expiresAt || expiresAt > Date.now());
  for (const stay of all) if (!kept.includes(stay)) forgetStay(stay.name);
  return kept;
}

/**
 * Also deletes old text. This PC's clock may be fast, so the authority's dates must agree.
 * @param {string} json a Sealed
 */
export async function keepStay(json) {
  /** @type {Sealed} */
  const present = JSON.parse(json);
  const now = Math.min(Date.now(), present.expiresAt);
  for (const { name, keptUntil, expiresAt } of lockedStays())
    if ((keptUntil ?? expiresAt) < now) forgetStay(name);
  localStorage.setItem(SEALED + present.name, json);
  await onChanged();
}

/** If the copy cannot be written now, {@link recoverStays} writes it. @param {string} name */
export function forgetStay(name) {
  localStorage.removeItem(SEALED + name);
  onChanged().catch(() => {});
}

async function onChanged() {
  localStorage.setItem(REVISION, String(revision() + 1));
  await writeCopy();
}

const writeCopy = () =>
  withCopy("readwrite", (store) => store.put({ revision: revision(), stays: storedStays() }, ALL));

/** The newer of the two replaces the other. No worker may be running. */
export async function recoverStays() {
  /** @type {Copy | undefined} */
  const copy = await withCopy("readonly", (store) => store.get(ALL));
  if (copy && copy.revision > revision()) {
    for (const [key] of storedStays()) localStorage.removeItem(key);
    for (const [key, json] of copy.stays) localStorage.setItem(key, json);
    localStorage.setItem(REVISION, String(copy.revision));
  } else if (copy?.revision !== revision()) await writeCopy();
}
