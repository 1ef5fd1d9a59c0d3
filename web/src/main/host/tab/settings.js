// This host's part of "You and your devices".

import { ApiError, post } from "page/api.js";
import { askToConfirm } from "page/dialogs/dialog.js";
import { html } from "page/lit.js";

/** The worker ends once it has wiped the device, so success is a call that nothing answers. */
const leave = () =>
  post("leave").catch((error) => {
    if (!(error instanceof ApiError) || error.status !== 0) throw error;
  });

const askToLeave = () =>
  askToConfirm({
    title: "Remove Chainmail from this browser?",
    view: () => html`<p>
      This device is revoked, and its keys, messages and drafts are erased from this browser.
      Messages that have not been sent are lost. To come back you must join again.
    </p>`,
    verb: "Remove",
    action: leave,
  });

/** @type {Host["settings"]} */
export const settings = () => () => html`
  <h3>This browser</h3>
  <p class="hint">
    It keeps your keys and messages, encrypted. Whoever can unlock this phone or computer can read
    them.
  </p>
  <div class="buttons end">
    <button class="button" @click=${askToLeave}>Remove Chainmail from this browser</button>
  </div>
`;
