// This host's part of "You and your devices".

import { ApiError, device, post } from "page/api.js";
import { askToConfirm, work } from "page/dialogs/dialog.js";
import { addSpareKey, isNewDevice } from "page/dialogs/spare-keys.js";
import { html, nothing } from "page/lit.js";
import { redraw, state } from "page/state.js";
import { icon } from "page/parts.js";
import { lockSetting } from "./screen-lock.js";
import { stay } from "./shared-pc.js";
import { stopWaking, wakesUp } from "./waking.js";

/** The worker ends once it has wiped the device, so success is a call that nothing answers. */
const leave = () =>
  post("leave").catch((error) => {
    if (!(error instanceof ApiError) || error.status !== 0) throw error;
  });

const askToLeave = () =>
  askToConfirm({
    title: "Remove Chainmail from this browser?",
    view: () =>
      html`<p>
        This device is revoked, and its keys, messages and drafts are erased from this browser.
        Messages that have not been sent are lost. To come back you must join again.
      </p>`,
    verb: "Remove",
    action: leave,
  });

/** In localStorage: the user has a spare key, or the time to suggest one has passed. */
const SUGGESTED = "spare-key-suggested";
/** @type {boolean | undefined} */
let lacksSpareKey;

async function lookForSpareKey() {
  lacksSpareKey = false;
  const own = await device.devices();
  lacksSpareKey = isNewDevice(own) && !own.devices.some(({ spareKey, exposed }) => spareKey && !exposed);
  if (!lacksSpareKey && !own.problem) localStorage.setItem(SUGGESTED, "yes");
  redraw();
}

export function stopSuggesting() {
  lacksSpareKey = false;
}

/** In a device's first hour, while adding one takes no more than a press. */
export function offerSpareKey() {
  if (lacksSpareKey === undefined && state.online && !localStorage.getItem(SUGGESTED))
    lookForSpareKey().catch(() => {});
  return lacksSpareKey
    ? html`<button class="ask-to-notify" @click=${() => addSpareKey()}>
        ${icon("key")} Prepare for a lost phone
      </button>`
    : nothing;
}

/** @type {Host["settings"]} */
export const settings = () => (stay ? () => nothing : ownBrowser);

const ownBrowser = () => html`
  <h3>This browser</h3>
  <p class="hint">
    It keeps your keys and messages, encrypted. Whoever can unlock this phone or computer can read
    them.
  </p>
  ${lockSetting()}
  <div class="stack">
    ${wakesUp() ? html`<button class="button" @click=${() => work(stopWaking)}>Stop waking me</button>` : nothing}
    <button class="button" @click=${askToLeave}>Remove from this browser</button>
  </div>
`;
