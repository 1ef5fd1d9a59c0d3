/** @import { OpenConversation } from "../open-conversation.js" */
import { messageInfo } from "../dialogs/message-info.js";
import { focusComposer } from "../keyboard.js";
import { html, nothing } from "../lit.js";
import { isMe } from "../state.js";
import { counted, nameOf, names, time } from "../words.js";
import { attachment } from "./attachment.js";
import { fullName, icon, iconButton, personAvatar } from "./parts.js";
import { directed, linked } from "./text.js";

/** @typedef {{ continues: boolean, crossedAlike: boolean, disputed: boolean, acknowledging: boolean }} Look */

const PLACEHOLDERS = {
  locked: "Waiting for the key to this message",
  unreadable: "This message cannot be read. Ask its sender to send it again.",
  erased: "This message was erased by an admin.",
  notice: "",
};

/** @param {OpenConversation} open @param {Row} row @param {Look} look */
export function message(open, row, look) {
  const mine = isMe(row.sender);
  const marks = {
    mine,
    urgent: row.urgent,
    continues: look.continues,
    disputed: look.disputed,
    corrected: row.corrections.length > 0,
  };
  const classes = Object.entries(marks).flatMap(([name, on]) => (on ? name : []));
  return html`
    <article class="message ${classes.join(" ")}" data-index=${row.index} tabindex="-1">
      ${mine || look.continues ? nothing : personAvatar(row.sender)}
      <div class="stack">
        <h3 class=${mine || look.continues ? "unseen" : "sender"}>
          ${mine ? "You" : fullName(row.sender)}
        </h3>
        <div class="bubble">
          ${row.kind === "message" ? contents(open, row) : html`<p class="placeholder ${row.kind}">${PLACEHOLDERS[row.kind]}</p>`}
          ${row.urgent ? acknowledgements(open, row, look) : nothing} ${footer(open, row, look)}
          ${actions(open, row)}
        </div>
        ${row.crossed ? crossed(open, row.sender, row.crossed, look) : nothing}
      </div>
    </article>
  `;
}

/** @param {string} text */
export const words = (text) => (text ? html`<p class="text">${linked(text)}</p>` : nothing);

export const urgentLabel = () => html`<p class="label urgent">${icon("urgent")} Urgent</p>`;

/** @param {OpenConversation} open @param {Row} row */
function contents(open, row) {
  const correction = row.corrections.at(-1);
  return html`
    ${row.urgent ? urgentLabel() : nothing} ${row.cites ? citation(open, row.cites) : nothing}
    ${row.file ? attachment(open, row.index, row.file) : nothing} ${words(row.text)}
    ${correction ? quote(open, correction, `Corrected in #${correction.index} to`) : nothing}
  `;
}

/** @param {OpenConversation} open @param {Citation} cites */
function citation(open, { kind, index, original, corrected }) {
  const verb = kind === "correction" ? "Corrects" : "Replying to";
  if (!original)
    return quote(
      open,
      { index, text: "The original could not be checked on this device" },
      `${verb} #${index}`,
    );
  if (kind === "correction") return quote(open, original, `${verb} #${index}`, true);
  const heading = `${verb} ${nameOf(original.sender)} · #${index}`;
  return quote(open, original, corrected ? `${heading}, since corrected` : heading, corrected);
}

/** @param {OpenConversation} open @param {{ index: number, text: string }} cited @param {string} heading */
const quote = (open, { index, text }, heading, struck = false) =>
  html`<button class="quote" tabindex="-1" @click=${() => open.jumpTo(index)}>
    <b>${heading}</b
    ><span class="quoted">${struck ? html`<s>${directed(text)}</s>` : directed(text)}</span>
  </button>`;

/** @param {OpenConversation} open @param {Person} sender @param {NonNullable<Row["crossed"]>} crossing @param {Look} look */
function crossed(open, sender, { count, latest }, { crossedAlike }) {
  if (count === 0)
    return html`<div class="crossed" role="note">
      <p>${icon("crossed")}Written without seeing some earlier messages</p>
    </div>`;
  if (crossedAlike)
    return html`<div class="crossed" role="note">
      <p>
        ${icon("crossed")}Also written before seeing
        ${count === 1 ? "that message" : `those ${count} messages`}
      </p>
    </div>`;
  const unlisted = count - latest.length;
  return html`
    <div class="crossed" role="note">
      <p>
        ${icon("crossed")}<b>${isMe(sender) ? "You" : nameOf(sender)} wrote this before seeing:</b>
      </p>
      ${latest.map((each) => quote(open, each, `${isMe(each.sender) ? "You" : nameOf(each.sender)} · #${each.index}`))}
      ${unlisted > 0 ? html`<p>and ${counted(unlisted, "earlier message")}</p>` : nothing}
    </div>
  `;
}

/** @param {OpenConversation} open @param {Row} row @param {Look} look */
function acknowledgements(open, row, { acknowledging }) {
  const signers = row.acknowledgements.map(({ sender }) => sender);
  const canSign = open.canWrite && !isMe(row.sender) && !signers.some(isMe);
  return html`
    <div class="acknowledgements">
      ${
        canSign
          ? html`<button
              class="button small"
              tabindex="-1"
              ?disabled=${acknowledging}
              @click=${() => open.acknowledge(row.index)}
            >
              ${acknowledging ? "Acknowledging…" : "Acknowledge"}
            </button>`
          : nothing
      }
      ${
        signers.length > 0
          ? html`<span class="signed">${icon("check")} Acknowledged by ${names(signers)}</span>`
          : html`<span>Nobody has acknowledged this yet</span>`
      }
    </div>
  `;
}

/** @param {OpenConversation} open @param {Row} row @param {Look} look */
function footer(open, row, { disputed }) {
  const when = row.at > 0 ? `${time(row.at)} · ` : "";
  if (disputed)
    return html`<footer>${when}#${row.index} · <b>Others may not have seen this</b></footer>`;
  if (!isMe(row.sender)) return html`<footer>${when}#${row.index}</footer>`;
  const readers = open.readers.of(row);
  const who = readers.length === 1 ? names(readers) : readers.length;
  const read = readers.length > 0 ? html` · <span class="readers">Read by ${who}</span>` : nothing;
  return html`<footer class="saved">
    <span>${when}Saved as #${row.index}${read}</span>${icon(readers.length > 0 ? "read" : "check")}
  </footer>`;
}

/** @param {OpenConversation} open @param {Row} row */
function actions(open, row) {
  const original = {
    index: row.index,
    sender: row.sender,
    text: row.text || (row.file?.name ?? ""),
  };
  const reply = () => {
    open.draft.replyTo(original);
    focusComposer();
  };
  const correct = () => {
    open.draft.correct(original, row.text, row.urgent);
    focusComposer();
  };
  const citable = open.canWrite && row.kind === "message";
  return html`
    <div class="actions">
      <div>
        ${citable ? iconButton("reply", "Reply", reply, -1) : nothing}
        ${citable && isMe(row.sender) ? iconButton("correct", "Correct", correct, -1) : nothing}
        ${iconButton("info", "Details", () => messageInfo(open, row.index), -1)}
      </div>
    </div>
  `;
}
