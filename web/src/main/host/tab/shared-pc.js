// One user's stay at a shared PC. The worker holds it in memory. All that the browser stores is
// sealed to the user's spare key, so ending the worker locks the PC.

import { get, post } from "page/api.js";
import { askToConfirm } from "page/dialogs/dialog.js";
import { saveDraftsNow } from "page/draft.js";
import { html } from "page/lit.js";
import { state } from "page/state.js";

const IDLE_MS = 5 * 60_000;
/** Longer than the worker takes to end a stay. */
const ENDED_MS = 5000;
const TICK_MS = 2000;
/** In localStorage, before a sign-in's name. */
const SEALED = "sealed ";

/** @typedef {{ name: string, expiresAt: number, sealed: string }} Sealed */

const otherTabs = new BroadcastChannel("shared-pc");
/** The name of the sign-in that this tab shows. */
export let stay = "";
let activeAt = 0;
let ending = false;

/** Deletes those that have run out. @returns {Sealed[]} */
export function lockedStays() {
  /** @type {Sealed[]} */
  const all = Object.entries(localStorage).flatMap(([key, value]) =>
    key.startsWith(SEALED) ? [JSON.parse(value)] : [],
  );
  all.filter(({ expiresAt }) => expiresAt <= Date.now()).forEach(({ name }) => forget(name));
  return all.filter(({ expiresAt }) => expiresAt > Date.now());
}

/** @param {Sealed} locked */
const keep = (locked) => localStorage.setItem(SEALED + locked.name, JSON.stringify(locked));
/** @param {string} name */
const forget = (name) => localStorage.removeItem(SEALED + name);

/** @param {{ secret: string } | { phrase: string }} key @param {string} invitation @param {boolean} isNew whether the key is yet to be certified */
export async function beginStay(key, invitation, isNew = false) {
  /** @type {{ locked: Sealed, replaced: string[] }} */
  const { locked, replaced } = await post("sign-in", {
    ...key,
    invitation,
    isNew,
    locked: lockedStays().map(({ sealed }) => sealed),
  });
  keep(locked);
  replaced.forEach(forget);
}

function hide() {
  ending = true;
  document.documentElement.classList.add("locking");
  document.querySelector("dialog")?.close();
  sessionStorage.clear();
  // A new worker makes the tab start afresh, but with no network there may be none.
  setTimeout(() => location.reload(), ENDED_MS);
}

/** The worker ends just after it answers, and each tab then starts afresh. @param {boolean} forGood */
async function end(forGood) {
  if (ending) return;
  hide();
  otherTabs.postMessage("ending");
  if (forGood) forget(stay);
  await saveDraftsNow();
  const locked = await post("end-stay").catch(() => location.reload());
  if (forGood) forget(stay);
  else if (locked) keep(locked);
}

async function onTick() {
  if (Date.now() - activeAt >= IDLE_MS) return end(false);
  /** @type {Sealed | undefined} */
  const locked = await get("sealed-stay").catch(() => undefined);
  if (!locked || ending) return;
  if (locked.expiresAt <= Date.now()) return end(true);
  keep(locked);
}

function onActivity() {
  // A PC that slept must lock before the key that woke it counts.
  if (Date.now() - activeAt >= IDLE_MS) return void end(false);
  if (Date.now() - activeAt < TICK_MS) return;
  activeAt = Date.now();
  otherTabs.postMessage("active");
}

/** @param {string} name */
export function watchStay(name) {
  if (stay) return;
  stay = name;
  activeAt = Date.now();
  otherTabs.onmessage = ({ data }) => (data === "ending" ? hide() : (activeAt = Date.now()));
  for (const use of ["pointerdown", "pointermove", "keydown", "wheel"])
    addEventListener(use, onActivity, { capture: true, passive: true });
  setInterval(onTick, TICK_MS);
}

function signOut() {
  if (![...state.conversations.values()].some(({ pending }) => pending > 0)) return void end(true);
  askToConfirm({
    title: "Sign out with messages unsent?",
    view: () =>
      html`<p>
        Some of your messages have not been saved yet. If you sign out now, they may never arrive.
      </p>`,
    verb: "Sign out",
    action: () => end(true),
  });
}

export const stayButtons = () => html`
  <div class="shared-pc">
    <button class="button" title="A colleague can then sign in" @click=${() => end(false)}>
      Lock
    </button>
    <button class="button" @click=${signOut}>Sign out</button>
  </div>
`;
