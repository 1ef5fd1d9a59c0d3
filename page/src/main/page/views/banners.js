// What must be seen whichever conversation is open. Red is kept for tampering alone: an outage is
// grey and urgency is orange, so that neither can be taken for it.

import { device } from "../api.js";
import { thisDevice } from "../dialogs/this-device.js";
import { host } from "../host.js";
import { html, nothing } from "../lit.js";
import { go } from "../navigation.js";
import { overdue, settleByPhone, takesNoAnswer } from "../notifications.js";
import { attempt, isConnecting, state } from "../state.js";
import { hasUrgentUnsent, unknownIn, unsentIn } from "../unsent.js";
import { duration, moment, nameOf, names } from "../words.js";
import { icon } from "../parts.js";

/** @import { IconName } from "../parts.js" */

/** A conversation's title may name another patient than the message does. @param {Excerpt} message */
const aboutIts = ({ patient }) => (patient ? html` about <bdi>${patient.name}</bdi>, <bdi>${patient.number}</bdi>` : nothing);

export function banners() {
  const all = [...state.conversations.values()];
  const elsewhere = all.filter(({ id }) => id !== state.open?.id);
  // A fork never mends, so its calls are put away with its alarm.
  const calling = all.filter((summary) => summary.hindrance !== "frozen" || summary.alarm);
  const ignored = calling.flatMap((summary) =>
    overdue(summary).map((message) => ({ summary, message })),
  );
  const stuck = elsewhere
    .filter((summary) => unsentIn(summary) > 0)
    .sort((a, b) => Number(hasUrgentUnsent(b)) - Number(hasUrgentUnsent(a)));
  const alarmed = elsewhere.filter((summary) => summary.alarm);
  const escaped = elsewhere.filter((summary) => summary.went > 0);
  const doubted = elsewhere.filter((summary) => unknownIn(summary) > 0);
  const lacking = elsewhere.filter(({ hindrance }) => hindrance === "withheld");
  return html`<div class="banners">
    ${first(alarmed, alarm)} ${urgent(calling)} ${first(ignored, silence)} ${first(stuck, unsent)}
    ${first(doubted, unknown)} ${first(escaped, went)} ${first(lacking, withheld)} ${outage()}
    ${wrongClock()} ${state.notices.map(notice)} ${host.banner?.()}
  </div>`;
}

/** @template T @param {T[]} items @param {(item: T, more: string) => unknown} view */
function first([item, ...rest], view) {
  return item ? view(item, rest.length > 0 ? ` (and ${rest.length} more)` : "") : nothing;
}

/** @param {string} tone @param {IconName} symbol @param {unknown} words @param {() => void} [show] */
const banner = (tone, symbol, words, show) => html`
  <div class="banner ${tone}" role=${show ? "alert" : "status"}>
    ${icon(symbol)}<span>${words}</span>${show ? html`<button class="button small" @click=${show}>Show</button>` : nothing}
  </div>
`;

/** @param {Summary} summary @param {string} more */
const alarm = ({ id, title, goesOnIn, head }, more) =>
  banner("alarm", "alarm", html`<b>Tampering detected</b> in <bdi>${title}</bdi>${more}`, () =>
    go(id, goesOnIn ? head : undefined),
  );

/** Names the newest, so that each one changes the banner, and leads to the oldest. @param {Summary[]} summaries */
function urgent(summaries) {
  const owed = summaries
    .flatMap((summary) => summary.toAcknowledge.map((message) => ({ summary, message })))
    .sort((a, b) => a.message.at - b.message.at);
  const [oldest, newest] = [owed[0], owed.at(-1)];
  if (!oldest || !newest) return nothing;
  const { name, direct } = newest.summary;
  const source = html`from
  ${nameOf(newest.message.sender)}${direct ? nothing : html` in <bdi>${name}</bdi>`}${aboutIts(newest.message)}`;
  const cutOff = owed.filter(({ summary }) => takesNoAnswer(summary));
  const toPhone = new Map(cutOff.map(({ message: { sender } }) => [sender.user, sender]));
  const advice = [
    cutOff.length < owed.length && asked(owed.map(({ message }) => message)),
    cutOff.length > 0 && `Please phone ${names([...toPhone.values()])}, whom no acknowledgement can reach now.`,
  ]
    .filter(Boolean)
    .join(" ");
  const words =
    owed.length === 1
      ? html`<b>Urgent</b> ${source}. ${advice}`
      : html`<b>${owed.length} urgent messages</b>, the newest ${source}. ${advice}`;
  return banner("urgent", "urgent", words, () => go(oldest.summary.id, oldest.message.index));
}

/** @param {Owed[]} owed */
function asked(owed) {
  if (owed.every(({ toTake }) => toTake)) return `Nobody has taken ${owed.length > 1 ? "them" : "it"} yet.`;
  return `Please ${owed.some(({ toTake }) => toTake) ? "answer" : "acknowledge"}${owed.length > 1 ? " each" : ""}.`;
}

/** @param {{ summary: Summary, message: Unanswered }} late @param {string} more */
function silence({ summary, message }, more) {
  const { acknowledged, outstanding } = message;
  const who =
    acknowledged === 0
      ? "Nobody has"
      : `Only ${acknowledged} of ${acknowledged + outstanding.length}`;
  const isAlert = message.phoneAt !== undefined;
  const words = html`<b>${isAlert ? "Nobody has taken" : `${who} acknowledged`}</b> your urgent message of ${moment(message.at)} to
    <bdi>${summary.name}</bdi>${aboutIts(message)}${more}.
    ${takesNoAnswer(summary) ? "No acknowledgement can reach you there now." : nothing} Phone or page ${isAlert ? "someone now" : names(outstanding) || "them"}.
    <button class="link" @click=${() => settleByPhone(summary, message)}>
      I have reached them
    </button>`;
  return banner("urgent", "clock", words, () => go(summary.id, message.index));
}

/** @param {Summary} summary @param {string} more */
function unsent(summary, more) {
  const urgent = hasUrgentUnsent(summary);
  const words = html`<b>Your ${urgent ? "urgent " : ""}message was not sent</b> in
    <bdi>${summary.name}</bdi>${more}`;
  return banner(urgent ? "urgent" : "caution", "info", words, () => go(summary.id));
}

/** @param {Summary} summary @param {string} more */
const unknown = ({ id, name }, more) =>
  banner(
    "urgent",
    "info",
    html`<b>Your message may not have been sent</b> in <bdi>${name}</bdi>${more}`,
    () => go(id),
  );

/** @param {Summary} summary @param {string} more */
const went = ({ id, name }, more) =>
  banner(
    "urgent",
    "info",
    html`<b>A message that was being stopped was sent after all</b> in <bdi>${name}</bdi>${more}`,
    () => go(id),
  );

/** @param {Notice["kind"]} kind */
const isAboutKeys = (kind) => kind === "new-device" || kind === "spare-key";

/** @param {Notice} news */
const notice = ({ id, kind, text }) =>
  banner(
    "caution",
    isAboutKeys(kind) ? "key" : "info",
    html`<span class="notice-text">${text}</span>
      <button class="link" @click=${() => attempt(() => device.dismiss(id))}>Dismiss</button>`,
    isAboutKeys(kind) ? thisDevice : undefined,
  );

function wrongClock() {
  const { clockError } = state;
  if (clockError === 0) return nothing;
  const words = html`<b
      >This device's clock is ${duration(Math.abs(clockError))}
      ${clockError > 0 ? "fast" : "slow"}.</b
    >
    Set it right, or tell IT.`;
  return banner("caution", "clock", words);
}

/** @param {Summary} summary @param {string} more */
const withheld = ({ id, title, goesOnIn, head }, more) =>
  banner(
    "caution",
    "clock",
    html`<b>A message has not arrived</b> in <bdi>${title}</bdi>${more}`,
    () => go(id, goesOnIn ? head : undefined),
  );

export function outage() {
  if (state.link === "down") return banner("outage", "offline", host.stopped());
  if (state.trouble && state.trouble !== "no-connection")
    return banner("caution", "offline", html`<b>${state.whyOffline}</b>`);
  if (state.online || isConnecting()) return nothing;
  return banner(
    "outage",
    "offline",
    html`<b>No connection.</b> You may be missing messages. Yours will go if it is back within two
      minutes. If it cannot wait, phone.
      ${
        state.whyOffline
          ? html`<details>
              <summary>Why?</summary>
              ${state.whyOffline}
            </details>`
          : nothing
      }`,
  );
}
