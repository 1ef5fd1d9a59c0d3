// Making an urgent message an alert, and choosing what happens if nobody takes it.

/** @import { OpenConversation } from "../open-conversation.js" */
/** @import { Draft } from "../draft.js" */
import { device } from "../api.js";
import { html, nothing } from "../lit.js";
import { inputOf } from "../parts.js";
import { explain } from "../problems.js";
import { isAtLevelFour, redraw, state } from "../state.js";
import { counted } from "../words.js";
import { closeDialog, showDialog } from "./dialog.js";

const USUAL_SECONDS = 300;
const MINUTES = [1, 2, 5, 10, 15, 30, 60];

/** Above the box, for a new urgent message to several people. @param {OpenConversation} open */
export function alertLine({ composer: { draft }, detail, summary }) {
  const { urgent, original, alert } = draft.writing;
  if (!urgent || original || !isAtLevelFour() || detail?.role || summary.direct) return nothing;
  const flip = () => draft.change({ alert: alert ? undefined : { seconds: USUAL_SECONDS } });
  return html`<div class="extra alert-terms">
    <label><input type="checkbox" .checked=${alert !== undefined} @change=${flip} /> One person takes it</label>
    ${
      alert
        ? html`<button type="button" class="link" @click=${() => chooseTerms(draft, alert)}>
            After ${counted(alert.seconds / 60, "minute")}, ${alert.role ? html`call <bdi>${alert.role}</bdi>` : "tell me to phone"}
          </button>`
        : nothing
    }
  </div>`;
}

/** @param {Draft} draft @param {AlertTerms} before */
function chooseTerms(draft, before) {
  let terms = before;
  let sought = "";
  /** @type {Role[]} */
  let roles = [];
  /** @param {Partial<AlertTerms>} changes */
  const set = (changes) => draft.change({ alert: (terms = { ...terms, ...changes }) });
  /** @param {string | undefined} role */
  const choose = (role) => {
    set({ role });
    closeDialog();
  };
  /** @param {string} text */
  async function find(text) {
    sought = text;
    try {
      const found = await device.roles(text);
      if (text === sought) roles = found.filter(({ ended }) => !ended);
    } catch (error) {
      if (state.dialog) state.dialog.problem = explain(error);
    }
    redraw();
  }
  showDialog({
    title: "If nobody takes it",
    view: () => html`
      <label class="field">
        Wait for
        <select @change=${(/** @type {Event} */ { target }) => target instanceof HTMLSelectElement && set({ seconds: Number(target.value) })}>
          ${MINUTES.map((each) => html`<option value=${60 * each} ?selected=${60 * each === terms.seconds}>${counted(each, "minute")}</option>`)}
        </select>
      </label>
      <label class="field">
        Then call an on-call role
        <input type="search" placeholder="Find a role" @input=${(/** @type {Event} */ event) => find(inputOf(event).value)} />
      </label>
      <div class="stack">
        ${roles.map(({ name }) => html`<button class="button" @click=${() => choose(name)}><bdi>${name}</bdi></button>`)}
        <button class="button" @click=${() => choose(undefined)}>No role: tell me to phone</button>
      </div>
      <p class="hint">Everyone on that role's rota can then read its words. If they do not take it in as long again, you are told to phone.</p>
    `,
  });
  void find("");
}
