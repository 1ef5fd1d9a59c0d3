import { goOffDuty, ownAbsence } from "../dialogs/duty.js";
import { newConversation } from "../dialogs/new-conversation.js";
import { onCall } from "../dialogs/on-call.js";
import { records } from "../dialogs/records.js";
import { useSpareKey } from "../dialogs/spare-keys.js";
import { thisDevice } from "../dialogs/this-device.js";
import { isSamePatient } from "../draft.js";
import { host } from "../host.js";
import { guard, html, nothing, repeat } from "../lit.js";
import { go } from "../navigation.js";
import { askToNotify, canAskToNotify } from "../notifications.js";
import { search } from "../search.js";
import { attempt, isAtLevelTwo, isConnecting, isMe, redraw, state } from "../state.js";
import { draftPreview, unknownIn, unsentIn } from "../unsent.js";
import { newestPart, unreadInWhole, whole } from "../wards.js";
import { calendar, timeOrDate } from "../words.js";
import { conversationAvatar, fullName, icon, iconButton, personAvatar } from "../parts.js";
import { quoted } from "./quotation.js";
import { searchBox, searchResults } from "./search.js";
import { directed } from "./text.js";

/** A line's least height, as in the style sheet. */
const LINE_REM = 4.3;
/** Lines are added this many at a time as the list is scrolled, since each one slows every frame. */
const BATCH = 40;

/** Enough to reach a screen below what is in sight. @param {number} scrolledPx */
function linesNear(scrolledPx) {
  const linePx = LINE_REM * parseFloat(getComputedStyle(document.documentElement).fontSize);
  return BATCH * Math.max(1, Math.ceil((scrolledPx + 2 * innerHeight) / linePx / BATCH));
}

let linesDrawn = linesNear(0);

/** The conversations that have a line, from the top. */
export const inListOrder = () =>
  [...state.conversations.values(), ...state.remembered.filter(({ id }) => !state.conversations.has(id))]
    .filter((summary) => newestPart(summary.id) === summary.id)
    .map(whole)
    .filter((summary) => !isSpare(summary))
    .sort((a, b) => Number(b.alarm) - Number(a.alarm) || b.activeAt - a.activeAt);

export function sidebar() {
  const wanted = search.text.trim();
  const listed = inListOrder().filter(({ id }) => !wanted || search.answer?.titles.includes(id));
  const today = calendar();
  return html`
    <nav class="sidebar" aria-label="Conversations">
      <header>
        ${
          isConnecting()
            ? html`<p class="brand connecting" role="status">Connecting…</p>`
            : html`<p class="brand" aria-hidden="true">Chainmail</p>`
        }
        ${state.keepsRecords ? iconButton("file", "Records", records) : nothing}
        ${isAtLevelTwo() ? iconButton("moon", "Off duty", goOffDuty) : nothing}
        ${iconButton("clock", "On call", onCall)}
        ${iconButton("compose", "New conversation", newConversation)}
      </header>
      ${searchBox()} ${listed.some(({ hindrance }) => hindrance === "locked") ? offerToUnlock() : nothing}
      <div class="list" @keydown=${moveFocus} @scroll=${drawWhatIsNear}>
        <ul .style=${`padding-bottom: ${Math.max(0, listed.length - linesDrawn) * LINE_REM}rem`}>
          ${repeat(
            listed.slice(0, linesDrawn),
            ({ id }) => id,
            (summary, position) => {
              // A remembered line that is pressed opens once the device has listed it.
              const open = newestPart(state.open?.id ?? history.state) === summary.id;
              const look = {
                open,
                tabStop: position === 0,
                unread: unreadInWhole(summary),
                unsent: unsentIn(summary),
                unknown: unknownIn(summary),
                draft: open ? undefined : draftPreview(summary),
              };
              return guard([summary, today, ...Object.values(look)], () => line(summary, look));
            },
          )}
        </ul>
        ${wanted ? searchResults() : nothing}
        ${state.unlisted > 0 ? html`<p class="hint" role="status">Listing ${state.unlisted} more…</p>` : nothing}
        ${!wanted && listed.length + state.unlisted === 0 ? html`<p class="hint">No conversations yet.</p>` : nothing}
      </div>
      ${state.roles.map(duty)} ${ownAbsence()}
      ${host.footer ? host.footer(offerToNotify()) : offerToNotify()}
      <button class="me" title="You and your devices" @click=${thisDevice}>
        ${personAvatar(state.me)}${fullName(state.me)}${icon("key")}
      </button>
    </nav>
  `;
}

/** A second chat with the same colleague, in which nothing was ever written. @param {Summary} summary */
const isSpare = (summary) =>
  summary.replacedBy !== undefined &&
  !summary.last &&
  summary.pending + unknownIn(summary) + unsentIn(summary) === 0 &&
  !draftPreview(summary) &&
  summary.id !== state.open?.id;

/** @param {Role} role */
function duty({ name, holder, backup }) {
  const part = holder && isMe(holder) ? "You hold" : backup && isMe(backup) ? "You back up" : "";
  return part
    ? html`<button class="duty" @click=${onCall}>${icon("clock")}<span>${part} <bdi>${name}</bdi></span></button>`
    : nothing;
}

/** @param {Event} event */
function drawWhatIsNear(event) {
  const wanted = linesNear(/** @type {HTMLElement} */ (event.target).scrollTop);
  if (wanted !== linesDrawn) redraw();
  linesDrawn = wanted;
}

/** The list is one tab stop, however long it is; arrow keys move within it. @param {KeyboardEvent} event */
function moveFocus(event) {
  const step = { ArrowUp: -1, ArrowDown: 1 }[event.key];
  if (!step) return;
  event.preventDefault();
  const lines = [.../** @type {HTMLElement} */ (event.currentTarget).querySelectorAll("button")];
  lines[lines.findIndex((each) => each === event.target) + step]?.focus();
}

/** @typedef {{ open: boolean, tabStop: boolean, unread: number, unsent: number, unknown: number, draft?: string }} Look */

/** @param {Summary} summary @param {Look} look */
const line = (summary, { open, tabStop, unread, unsent, unknown, draft }) => html`
  <li>
    <button
      class="line ${unread > 0 ? "unread" : ""} ${summary.muted ? "muted" : ""} ${summary.left ? "left" : ""}"
      aria-current=${open}
      tabindex=${tabStop ? 0 : -1}
      @click=${() => go(summary.id)}
    >
      ${conversationAvatar(summary)}
      <bdi class="title">${summary.title}</bdi>
      <time>${summary.muted ? html`${icon("muted")}<span class="unseen">Muted. </span>` : nothing}${summary.last?.at ? timeOrDate(summary.last.at) : ""}</time>
      ${preview(summary, unsent, unknown, draft)}
      ${
        unread > 0
          ? html`<span class="count"
              >${summary.mentions > 0 ? html`<span class="mentions">@${summary.mentions}<span class="unseen"> for you, </span></span>` : nothing}${unread > 99 ? "99+" : unread}<span class="unseen"> unread</span></span
            >`
          : nothing
      }
    </button>
  </li>
`;

/** @param {Summary} summary @param {number} unsent @param {number} unknown @param {string | undefined} draft */
function preview(
  { alarm, hindrance, pending, went, toAcknowledge: [urgent], last, direct, left, patient },
  unsent,
  unknown,
  draft,
) {
  if (alarm) return html`<span class="preview alarm">${icon("alarm")} Tampering detected</span>`;
  if (hindrance === "frozen")
    return html`<span class="preview alarm">Frozen after tampering</span>`;
  if (hindrance === "withheld")
    return html`<span class="preview caution">${icon("clock")} A message has not arrived</span>`;
  if (hindrance === "closed" && !urgent)
    return html`<span class="preview caution">Closed after a server failure</span>`;
  if (hindrance === "locked")
    return html`<span class="preview">${icon("key")} Waiting for the key</span>`;
  if (urgent)
    return wholeOrPointer(
      html`${icon("urgent")} <bdi>${directed(under(patient, urgent).text)}</bdi>`,
      "Urgent message",
      "urgent",
      isAboutAnother(patient, urgent),
    );
  if (unsent > 0) return html`<span class="preview urgent">${icon("info")} Not sent</span>`;
  if (unknown > 0) return html`<span class="preview urgent">${icon("info")} May not be sent</span>`;
  if (went > 0) return html`<span class="preview urgent">${icon("info")} Sent after all</span>`;
  if (pending > 0) return html`<span class="preview">${icon("clock")} Sending…</span>`;
  if (draft)
    return wholeOrPointer(html`<b class="draft">Draft:</b> <bdi>${directed(draft)}</bdi>`, "Draft");
  if (left) return html`<span class="preview">You are no longer in it</span>`;
  if (!last) return html`<span class="preview">No messages yet</span>`;
  const author = isMe(last.sender) ? "You: " : direct ? "" : html`<bdi>${last.sender.name}</bdi>: `;
  const what = isMe(last.sender) ? "Your message" : `Message from ${last.sender.name}`;
  return wholeOrPointer(html`${author}<bdi>${quoted(under(patient, last))}</bdi>`, what, "", isAboutAnother(patient, last));
}

/** The line is too short to name its title's patient again. @param {Patient | undefined} patient @param {Excerpt} excerpt */
const under = (patient, excerpt) =>
  patient && isSamePatient(patient, excerpt.patient) ? { ...excerpt, text: excerpt.text.replace(/^\[.*?\] /, "") } : excerpt;

/** @param {Patient | undefined} patient the title's @param {Excerpt} excerpt */
const isAboutAnother = (patient, excerpt) => Boolean(patient && excerpt.patient) && !isSamePatient(patient, excerpt.patient);

/**
 * Any word can change what the others mean, so words that do not fit give way to a pointer.
 * A name there could be cut short, and read as the title's.
 * @param {unknown} words @param {string} what
 */
const wholeOrPointer = (words, what, look = "", aboutAnother = false) =>
  html`<span class="preview ${look}"><span class="whole" data-pointer=${`${what}\n${aboutAnother ? "About another patient" : "Open it to read it in full"}`}>${words}</span></span>`;

const offerToUnlock = () =>
  host.isShared?.()
    ? nothing
    : html`<button class="ask-to-notify" @click=${useSpareKey}>
        ${icon("key")} Unlock with a passkey or phrase
      </button>`;

const offerToNotify = () =>
  !canAskToNotify
    ? nothing
    : html`
        <button class="ask-to-notify" @click=${() => attempt(askToNotify)}>
          ${icon("bell")} Turn on notifications
        </button>
      `;
