// One user's stay at a shared PC. The worker holds it in memory. All that the browser stores is
// sealed to the user's spare key, so ending the worker locks the PC.

import { post } from "page/api.js";
import { askToConfirm } from "page/dialogs/dialog.js";
import { saveDraftsNow } from "page/draft.js";
import { html } from "page/lit.js";
import { now as hospitalTime, state } from "page/state.js";
import { draftPreview, unknownIn, unsentIn } from "page/unsent.js";
import { watchIdleness } from "./idleness.js";
import { forgetStay, lockedStays } from "./locked-stays.js";
import { oweSignOut } from "./provider.js";

const IDLE_MS = 5 * 60_000;
/** Longer than the worker takes to end a stay. */
const ENDED_MS = 5000;
/** In sessionStorage: the stay that this tab showed before it was reloaded. */
const SHOWN = "stay";

const otherTabs = new BroadcastChannel("shared-pc");
/** The name of the sign-in that this tab shows. */
export let stay = "";
let ending = false;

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
  if (forGood) {
    forgetStay(stay);
    oweSignOut();
  }
  await saveDraftsNow();
  await post("end-stay", { signOut: forGood }).catch(() => location.reload());
}

/** @param {string} name @param {number} expiresAt */
export function watchStay(name, expiresAt) {
  if (stay) return;
  stay = name;
  // Reloading ends the worker only in the tab that holds it.
  if (sessionStorage.getItem(SHOWN) === name) return void end(false);
  sessionStorage.setItem(SHOWN, name);
  otherTabs.onmessage = ({ data }) => {
    if (data !== "ending") return;
    hide();
    void saveDraftsNow();
  };
  // If it seems over as it begins, this PC's clock is fast, and counts only once that is measured.
  const seemedOver = Date.now() >= expiresAt;
  const isOver = () => (!seemedOver || state.clockError > 0) && hospitalTime() >= expiresAt;
  watchIdleness(otherTabs, (idleMs) => {
    if (idleMs >= IDLE_MS || isOver()) void end(false);
    return ending;
  });
}

function signOut() {
  const unfinished = [...state.conversations.values()].filter(
    (each) => each.pending + each.went + unknownIn(each) + unsentIn(each) > 0 || draftPreview(each),
  );
  // What an earlier stay left may be in a conversation that has yet to be listed.
  const unsent = lockedStays().find(({ name }) => name === stay)?.unsent ?? 0;
  if (unfinished.length + unsent === 0) return void end(true);
  askToConfirm({
    title: "Sign out with messages unsent?",
    view: () =>
      html`<p>Signing out discards all that you wrote and that has not been saved. <b>Lock</b> keeps it. A message that is already on its way may still arrive.</p>
        <ul class="findings">
          ${unfinished.map(({ title }) => html`<li><bdi>${title}</bdi></li>`)}
        </ul>`,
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
