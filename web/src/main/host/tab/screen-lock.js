// Hides the page on a personal phone that has lain idle, until a passkey opens it. The device goes
// on running behind it, so an urgent message still sounds.

import { html, live, nothing } from "page/lit.js";
import { followHistory } from "page/navigation.js";
import { icon, inputOf } from "page/parts.js";
import { work } from "page/dialogs/dialog.js";
import { attempt, state } from "page/state.js";
import { overdue } from "page/notifications.js";
import { hasUrgentUnsent, unknownIn, unsentIn } from "page/unsent.js";
import { outage } from "page/views/banners.js";
import { counted } from "page/words.js";
import { watchIdleness } from "./idleness.js";
import { createForLock, requireOwnerOf } from "./passkeys.js";

/** In localStorage, while there is a lock. */
const SETTING = "screen-lock";
const MINUTES = [1, 5, 15];

/** @returns {{ minutes: number, passkey: number[] } | null} */
const setting = () => JSON.parse(localStorage.getItem(SETTING) ?? "null");

/** A page that has just been opened is locked, however short the time since it was closed. */
let locked = setting() !== null;

const markActive = watchIdleness(new BroadcastChannel("screen-lock"), (idleMs) => {
  if (!locked && idleMs >= (setting()?.minutes ?? Infinity) * 60_000) setLocked(true);
  return locked;
});

/** @param {boolean} now */
function setLocked(now) {
  locked = now;
  markActive();
  Object.assign(state, { dialog: undefined, problem: "", announcement: "" });
  followHistory();
}

async function unlock() {
  const passkey = setting()?.passkey;
  if (passkey) await requireOwnerOf(passkey);
  setLocked(false);
}

/** With no device, there is nothing to hide. */
export function forgetLock() {
  localStorage.removeItem(SETTING);
  locked = false;
}

/** It names no person and no conversation. @param {boolean} holds @param {"alarm" | "urgent"} tone @param {string} words */
const warning = (holds, tone, words) =>
  holds ? html`<p class="banner ${tone}" role="alert">${icon(tone)}<b>${words}</b></p>` : nothing;

export function lockScreen() {
  if (!locked || state.link === "denied") return undefined;
  const all = [...state.conversations.values()];
  const urgent = all.flatMap(({ toAcknowledge }) => toAcknowledge).length;
  return html`<main class="welcome entrance">
    <img src="icon.svg" alt="" />
    <h1>Chainmail is locked</h1>
    ${warning(all.some(({ alarm }) => alarm), "alarm", "Tampering detected")}
    ${warning(urgent > 0, "urgent", counted(urgent, "urgent message"))}
    ${warning(all.some((each) => overdue(each).length > 0), "urgent", "Your urgent message still waits to be acknowledged")}
    ${warning(all.some((each) => unsentIn(each) > 0), "urgent", `Your ${all.some(hasUrgentUnsent) ? "urgent " : ""}message was not sent`)}
    ${warning(all.some((each) => unknownIn(each) > 0), "urgent", "Your message may not have been sent")}
    ${warning(all.some(({ went }) => went > 0), "urgent", "A message that was being stopped was sent after all")}
    ${outage()}
    <button class="button primary" @click=${() => attempt(unlock)}>Unlock with my passkey</button>
    ${state.problem ? html`<p class="panel caution" role="alert">It stays locked. If the passkey is lost, have this device revoked, and join again.</p>` : nothing}
  </main>`;
}

/** @param {number} minutes zero for no lock */
async function choose(minutes) {
  if (minutes === 0) return forgetLock();
  const passkey = setting()?.passkey ?? (await createForLock(state.me.user));
  localStorage.setItem(SETTING, JSON.stringify({ minutes, passkey }));
  markActive();
}

export function lockSetting() {
  if (!("PublicKeyCredential" in globalThis)) return nothing;
  const chosen = setting()?.minutes ?? 0;
  return html`<label class="field">
    Lock with a passkey
    <select @change=${(/** @type {Event} */ event) => work(() => choose(Number(inputOf(event).value)))}>
      ${[0, ...MINUTES].map(
        (minutes) =>
          html`<option value=${minutes} .selected=${live(minutes === chosen)}>
            ${minutes ? `After ${counted(minutes, "idle minute")}` : "Never"}
          </option>`,
      )}
    </select>
  </label>`;
}
