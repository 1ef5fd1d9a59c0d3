/** @import { Part } from "../open-conversation.js" */
import { excerptOf } from "../composer.js";
import { askToConfirm } from "../dialogs/dialog.js";
import { messageInfo } from "../dialogs/message-info.js";
import { patientTag } from "../dialogs/patient.js";
import { newId } from "../ids.js";
import { focusComposer } from "../keyboard.js";
import { html, nothing } from "../lit.js";
import { go } from "../navigation.js";
import { upToDate } from "../quotes.js";
import { attempt, isAtLevelTwo, isMe, state } from "../state.js";
import { counted, moment, nameOf, names, time } from "../words.js";
import { alertButton, alertStanding } from "./alert.js";
import { attachment } from "./attachment.js";
import { fullName, icon, iconButton, personAvatar } from "../parts.js";
import { otherFiles } from "./patient-line.js";
import { disownment, numberAt, numberOf, quotation, quoted } from "./quotation.js";
import { directed, linked } from "./text.js";

/** @typedef {{ continues: boolean, crossedAlike: boolean, disputed: boolean, acknowledging: boolean, reach: Reach[] }} Look */

const PLACEHOLDERS = {
  locked: "Waiting for the key to this message",
  unreadable: "This message cannot be read. Ask its sender to send it again.",
  "unknown-form": "This version of Chainmail cannot read this message.",
  erased: "This message was erased by an admin.",
  undrawable: "This message cannot be shown here. Read it on another device, or ask its sender.",
  notice: "",
};

/** @param {Part} open @param {Row} row @param {Look} look */
export function message(open, row, look) {
  try {
    return article(open, row, look);
  } catch (error) {
    // One row must take neither the others nor its own Acknowledge with it.
    console.warn(error);
    return article(open, { ...row, kind: "undrawable", crossed: undefined }, look);
  }
}

/** @param {Part} open @param {Row} row @param {Look} look */
function article(open, row, look) {
  const mine = isMe(row.sender);
  const marks = {
    mine,
    urgent: row.urgent,
    continues: look.continues,
    disputed: look.disputed,
    corrected: row.current !== undefined,
    "file-stands": row.fileStands,
    disowned: row.disowned,
    "see-other": row.otherReports.some(({ warns }) => warns),
    "mentions-me": row.mentions.some(isMe),
  };
  const classes = Object.entries(marks).flatMap(([name, on]) => (on ? name : []));
  return html`
    <article class="message ${classes.join(" ")}" data-index=${row.index} tabindex="-1">
      ${mine || look.continues ? nothing : personAvatar(row.sender)}
      <div class="column">
        <h3 class=${mine || look.continues ? "unseen" : "sender"}>
          ${mine ? "You" : fullName(row.sender)}
        </h3>
        <div class="bubble">
          ${row.kind === "message" ? contents(open, row) : html`<p class="placeholder ${row.kind}">${PLACEHOLDERS[row.kind]}</p>`}
          ${row.urgent ? acknowledgements(open, row, look) : nothing} ${footer(open, row, look)}
          ${actions(open, row)}
        </div>
        ${cautions(row)} ${row.crossed ? crossed(row.sender, row.crossed, look) : nothing}
      </div>
    </article>
  `;
}

/** @param {string} text */
export const words = (text) => (text ? html`<p class="text">${linked(text)}</p>` : nothing);

/** @param {Row} row @param {string} kind */
const has = (row, kind) => row.cautions.some((caution) => caution.kind === kind);

export const urgentLabel = (words = "Urgent") => html`<p class="label urgent">${icon("urgent")} ${words}</p>`;

/** @param {Part} open @param {Row} row */
function contents(open, row) {
  const { current } = row;
  if (row.withdrawn) return withdrawn(row);
  return html`
    ${row.disowned ? disownment() : nothing} ${row.urgent ? urgentLabel(row.alert && "Urgent alert") : nothing}
    ${mentions(row)} ${row.otherReports.map(otherReport)}
    ${row.patient ? patientTag(row.patient) : nothing}
    ${row.answers ? citation(open, row.answers) : nothing}
    ${row.cites ? citation(open, row.cites) : nothing}
    ${row.file ? attachment(open, row.index, row.file) : nothing} ${words(row.text)}
    ${current ? quotation(current, `Corrected in #${current.index}${current.conversation === open.id ? "" : ", across the restore,"} to`, quoted(current)) : nothing}
  `;
}

/** Above the results, so that it is read before them. @param {OtherReport} other */
function otherReport({ words, warns, conversation, index }) {
  const look = `other-report ${warns ? "warns" : ""}`;
  const sign = warns ? icon("alarm") : nothing;
  if (conversation === undefined || index === undefined) return html`<p class=${look}>${sign}${words}.</p>`;
  return html`<button class=${look} tabindex="-1" @click=${() => go(conversation, index)}>
    ${sign}${words}: <u>see ${numberAt({ conversation, index })}</u>
  </button>`;
}

/** For its author too, who cannot otherwise tell a mention from words that look like one. @param {Row} row */
function mentions({ sender, mentions: all }) {
  const whom = all.some(isMe) ? "you" : isMe(sender) && all.length > 0 ? names(all) : "";
  return whom ? html`<p class="label mention">@ Mentions ${whom}</p>` : nothing;
}

/** @param {Row} row */
function withdrawn({ current, cites, urgent, sender }) {
  if (current || !cites) return html`<p class="placeholder withdrawn">This message was withdrawn.</p>`;
  const written = cites.original ? ` of ${moment(cites.original.at)}` : "";
  return html`${urgent ? urgentLabel() : nothing}
    <p class="withdrawal">
      ${isMe(sender) ? "You" : nameOf(sender)} withdrew ${numberOf(cites)}${written}. Do not act on it.
    </p>`;
}

/** @param {Part} open @param {Citation} cites */
function citation(open, { kind, index, beforeRestore, original }) {
  const verb = kind === "correction" ? "Corrects" : "Replying to";
  const number = numberOf({ index, beforeRestore });
  if (!original) {
    const excuse = quoted({ text: "The original could not be checked on this device" });
    return beforeRestore
      ? html`<p class="quote"><b>${verb} ${number}</b>${excuse}</p>`
      : quotation({ conversation: open.id, index }, `${verb} ${number}`, excuse);
  }
  if (kind === "reply")
    return quotation(original, `${verb} ${nameOf(original.sender)} · ${number}`, quoted(original));
  const withdrawn = html`<s class="quoted">${directed(original.text)}</s>`;
  return quotation(original, `${verb} ${number}`, withdrawn);
}

/** @param {Row} row */
function cautions(row) {
  const notes = row.cautions.flatMap(
    ({ note }) => note?.replace(/\{(\d+)\}/g, (_, at) => moment(Number(at))) ?? [],
  );
  if (notes.length === 0) return nothing;
  return html`<div class="cautions" role="note">
    ${notes.map((note) => html`<p>${icon("alarm")}${note}</p>`)}
  </div>`;
}

/** @param {Person} sender @param {NonNullable<Row["crossed"]>} crossing @param {Look} look */
function crossed(sender, { count, atLeast, latest }, { crossedAlike }) {
  if (count === 0)
    return html`<div class="crossed" role="note">
      <p>${icon("crossed")}Written without seeing some earlier messages</p>
    </div>`;
  if (crossedAlike)
    return html`<div class="crossed" role="note">
      <p>
        ${icon("crossed")}Also written before seeing
        ${count === 1 ? "that message" : atLeast ? "those messages" : `those ${count} messages`}
      </p>
    </div>`;
  const unlisted = count - latest.length;
  const isOvertaken = latest.length > 0 && latest.every((each) => each.sender.user === sender.user);
  return html`
    <div class="crossed" role="note">
      <p>
        ${icon("crossed")}<b>${isMe(sender) ? "You" : nameOf(sender)} wrote this before${isOvertaken ? "" : " seeing"}:</b>
      </p>
      ${latest.map((each) => quotation(each, `${isMe(each.sender) ? "You" : nameOf(each.sender)} · #${each.index}`, quoted(each)))}
      ${unlisted > 0 ? html`<p>and ${atLeast ? "at least " : ""}${counted(unlisted, "earlier message")}</p>` : nothing}
    </div>
  `;
}

/** @param {Part} open @param {Row} row @param {Look} look */
function acknowledgements(open, row, { acknowledging, reach }) {
  const { alert } = row;
  const canSign = open.canWrite && (alert ? alert.bound.some(isMe) : row.owed);
  return html`
    <div class="acknowledgements">
      ${alert ? alertStanding(row, alert, stages(row.outstanding, reach)) : nothing}
      ${alert ? alertButton(open, row, alert, acknowledging) : nothing}
      ${
        canSign
          ? html`<button
              class="button small"
              tabindex="-1"
              ?disabled=${acknowledging}
              @click=${(/** @type {Event} */ event) => acknowledge(open, row.index, event)}
            >
              ${acknowledging ? "Acknowledging…" : "Acknowledge"}
            </button>`
          : nothing
      }
      ${alert ? nothing : tally(row, reach)}
    </div>
  `;
}

/** The focus moves to the message, since its button goes. @param {Part} open @param {number} index @param {Event} event */
function acknowledge({ api, sight }, index, { target }) {
  if (target instanceof Element) target.closest("article")?.focus({ preventScroll: true });
  return attempt(() =>
    api.send({ text: "", ...sight.testify(), cites: { kind: "acknowledgement", index } }),
  );
}

/** Green only when everyone who was asked has answered. @param {Row} row @param {Reach[]} reach */
function tally(row, reach) {
  const { acknowledgements, outstanding, departed, removed, excused, current } = row;
  const signers = names(acknowledgements.map(({ sender }) => sender));
  const signed = acknowledgements.length;
  const silent = outstanding.length + departed.length + removed.length;
  if (current)
    return signed > 0
      ? html`<span>Acknowledged by ${signers}, before it was corrected</span>`
      : nothing;
  if (excused.length > 0)
    return html`<span>
      ${signed > 0 ? `Acknowledged by ${signers}.` : nothing} Its sender ended the call, without an
      acknowledgement from ${names(excused)}.
    </span>`;
  if (signed > 0 && silent === 0)
    return html`<span class="signed">${icon("check")} Acknowledged by ${signers}</span>`;
  return html`<span>
    <b
      >${signed > 0 ? `${signed} of ${signed + silent} acknowledged.` : "Nobody has acknowledged this yet."}</b
    >
    ${has(row, "escalated") ? "It has gone on to the backup." : nothing}
    ${outstanding.length > 0 ? `Waiting for ${names(outstanding)}.` : nothing}
    ${departed.length > 0 ? `${names(departed)} left without acknowledging.` : nothing}
    ${removed.length > 0 ? `${names(removed)} ${removed.length > 1 || removed.some(isMe) ? "were" : "was"} removed without acknowledging.` : nothing}
    ${stages(outstanding, reach)}
  </span>`;
}

/** Those in most doubt first. @param {Person[]} outstanding @param {Reach[]} reach */
function stages(outstanding, reach) {
  const waiting = new Set(outstanding.map(({ user }) => user));
  const known = reach.filter(({ person, stage }) => waiting.has(person.user) && stage !== "acknowledged");
  return [...new Set(known.map(({ words }) => words))].map((words) => {
    const group = known.filter((each) => each.words === words);
    return html`<span class="reach ${group[0]?.stage}">${words}: ${names(group.map(({ person }) => person))}</span>`;
  });
}

/** @param {Part} open @param {Row} row @param {Look} look */
function footer(open, row, { disputed, continues }) {
  const when = row.at > 0 ? `${time(row.at)} · ` : "";
  if (disputed)
    return html`<footer>${when}#${row.index} · <b>Others may not have seen this</b></footer>`;
  // The heading of a run of messages may be off the screen.
  const author = continues && !open.summary.direct ? `${nameOf(row.sender)} · ` : "";
  if (!isMe(row.sender))
    return html`<footer>
      ${has(row, "feed") && !open.summary.notices ? "From a feed that reads no replies · " : ""}${author}${when}#${row.index}
    </footer>`;
  const readers = open.readers.of(row);
  const who = readers.length === 1 ? names(readers) : readers.length;
  const read = readers.length > 0 ? html` · <span class="readers">Read by ${who}</span>` : nothing;
  return html`<footer class="saved">
    <span>${when}Saved as #${row.index}${read}</span>${icon(readers.length > 0 ? "read" : "check")}
  </footer>`;
}

/** @param {Part} open @param {Row} row */
function actions(open, row) {
  // Whatever part it cites, a message is written in the newest.
  const writing = () => {
    if (state.open?.looksBack) go(open.id);
    return state.open;
  };
  const reply = () => {
    writing()?.composer.replyTo(open.id, row);
    focusComposer();
  };
  const correct = () => {
    // At once, since a phone raises its keyboard only in answer to a touch.
    focusComposer();
    void attempt(async () => writing()?.correct(open.id, row.index));
  };
  const withdraw = () => {
    const cited = { id: newId(), conversation: open.id, index: row.index };
    const excerpt = excerptOf(open.id, row);
    askToConfirm({
      title: `Withdraw ${numberAt(cited)}?`,
      view() {
        const { current } = upToDate(excerpt);
        const others = state.open ? otherFiles(state.open, excerpt, row.patient) : [];
        return html`${
            current
              ? html`<p class="quote"><b>Its correction, ${numberAt(current)}, is withdrawn with it:</b>${quoted(current)}</p>`
              : nothing
          }
          <p>
            Members will no longer see it or its file, and are told that you withdrew it. Some may have read it
            already. The hospital's records keep it.
          </p>
          ${
            others.length > 0
              ? html`<p><b>These are messages of their own, and stay unless you withdraw or cancel them too:</b> <bdi>${others.join(", ")}</bdi></p>`
              : nothing
          }`;
      },
      verb: "Withdraw it",
      async action() {
        const newest = writing();
        await newest?.api.withdraw({ ...cited, ...newest.sight.testify() });
      },
    });
  };
  const citable = open.canWrite && row.kind === "message" && !row.withdrawn && !open.summary.notices;
  return html`
    <div class="actions">
      <div>
        ${citable ? iconButton("reply", "Reply", reply, -1) : nothing}
        ${citable && isMe(row.sender) ? iconButton("correct", "Correct", correct, -1) : nothing}
        ${citable && isMe(row.sender) && isAtLevelTwo() ? iconButton("withdraw", "Withdraw", withdraw, -1) : nothing}
        ${iconButton("info", "Details", () => messageInfo(open, row.index), -1)}
      </div>
    </div>
  `;
}
