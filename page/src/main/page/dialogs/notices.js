/** @import { OpenConversation } from "../open-conversation.js" */

import * as api from "../api.js";
import { html, live, nothing } from "../lit.js";
import { inputOf, submitting } from "../parts.js";
import { attempt, redraw, state } from "../state.js";
import { earlierParts, unreadInWhole } from "../wards.js";
import { counted, moment } from "../words.js";
import { showDialog, work } from "./dialog.js";

/** In place of the box, in a channel for notices. @param {OpenConversation} open */
export function noticeFooter({ summary, composer }) {
  if (summary.notices?.mayPost)
    return html`<p class="closed"><button class="button primary" @click=${() => notices(composer)}>Post a notice, or count answers</button></p>`;
  const owed = [...earlierParts(summary), summary].flatMap(({ id, last, notices }) =>
    last && notices && last.index >= notices.acknowledged ? { id, index: last.index } : [],
  );
  const acknowledge = () => Promise.all(owed.map(({ id, index }) => api.conversation(id).acknowledgeNotices(index)));
  if (owed.length === 0)
    return html`<p class="closed">${summary.last ? "You have acknowledged these notices." : nothing} Nobody can reply here.</p>`;
  return html`<p class="closed">
    <button class="button primary" ?disabled=${unreadInWhole(summary) > 0} @click=${() => attempt(acknowledge)}>
      Acknowledge
    </button>
  </p>`;
}

/** @param {OpenConversation["composer"]} composer keeps the words as a draft */
function notices(composer) {
  /** @type {Board[]} */
  let boards = [];
  /** @type {Board | undefined} */
  let board;
  /** @type {Map<string, NoticeCount>} */
  const counts = new Map();
  const post = () =>
    work(async () => {
      if (!board) return;
      const { draft } = composer;
      const { id, text } = draft.writing;
      await api.device.postNotice(board, id, text);
      board.recent = [{ id, text, at: Date.now() - state.clockError }, ...board.recent.filter((it) => it.id !== id)];
      draft.discard();
    });
  /** @param {Board} of @param {Board["recent"][number]} notice */
  const line = (of, { id, text, at }) =>
    html`<li>
      <span><bdi>${text}</bdi><small>${moment(at)}</small>${tally(counts.get(id))}</span>
      <span class="buttons">
        <button class="button small" @click=${() => work(async () => counts.set(id, await api.device.countNotice(of, id)))}>
          Count
        </button>
      </span>
    </li>`;
  /** @param {Event} event */
  const choose = (event) => {
    board = boards.find(({ channel }) => channel === inputOf(event).value);
    redraw();
  };
  showDialog({
    title: "Notices",
    view: () => html`
      <form @submit=${submitting(post)}>
        <label class="field">
          To
          <select required @change=${choose}>
            ${boards.length === 1 ? nothing : html`<option value="">Choose…</option>`}
            ${boards.map(({ channel, audience, readers }) => html`<option value=${channel}>${audience} (${counted(readers, "reader")})</option>`)}
          </select>
        </label>
        <label class="field">
          Notice
          <textarea
            required
            rows="4"
            spellcheck="false"
            .value=${live(composer.draft.writing.text)}
            @input=${(/** @type {Event} */ event) => composer.draft.change({ text: inputOf(event).value })}
          ></textarea>
        </label>
        <p class="hint">Nobody can reply, and it cannot be withdrawn.</p>
        <div class="buttons end"><button class="button primary">Post</button></div>
      </form>
      <ul class="findings">
        ${board?.recent.map((notice) => board && line(board, notice))}
      </ul>
    `,
  });
  void work(async () => {
    boards = await api.device.boards();
    board = boards.length === 1 ? boards[0] : undefined;
  });
}

/** @param {NoticeCount | undefined} count */
const tally = (count) =>
  count &&
  html`<small role="status">
    <b>Acknowledged by ${count.acknowledged} of ${count.readers}.</b> Read by ${count.read}.
    ${count.unsent > 0 ? `Not sent to ${count.unsent}.` : nothing}
  </small>`;
