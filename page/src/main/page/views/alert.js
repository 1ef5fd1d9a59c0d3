// Under an alert: who has it, or the button that takes it. "You" is shown only from what is saved.

/** @import { Part } from "../open-conversation.js" */
import { html, nothing } from "../lit.js";
import { icon } from "../parts.js";
import { attempt, isMe, now } from "../state.js";
import { nameOf, names, time } from "../words.js";

/** @param {AlertState} alert */
const isOpen = ({ stage }) => stage === "calling" || stage === "passed-on" || stage === "phone";

/** @param {Row} row */
export const isOverdue = ({ alert }) => alert !== undefined && isOpen(alert) && now() >= alert.phoneAt;

/** @param {Part} open @param {Row} row @param {AlertState} alert @param {boolean} answering */
export function alertButton(open, row, alert, answering) {
  /** The focus moves to the message, since its button goes. @param {"take" | "giveBack"} act */
  const press = (act) => (/** @type {Event} */ { target }) => {
    if (target instanceof Element) target.closest("article")?.focus({ preventScroll: true });
    return attempt(() => open.api[act](row.index));
  };
  if (!open.canWrite) return nothing;
  if (alert.mayGiveBack)
    return html`<button class="link give-back" tabindex="-1" ?disabled=${answering} @click=${press("giveBack")}>
      ${answering ? "Giving it back…" : isMe(row.sender) ? "Call the ward again" : "Give it back"}
    </button>`;
  if (!isOpen(alert) || isMe(row.sender)) return nothing;
  return html`<button class="button take" tabindex="-1" ?disabled=${answering} @click=${press("take")}>
    ${answering ? "Not yours yet…" : "I'll take it"}
  </button>`;
}

/** @param {Row} row @param {AlertState} alert @param {unknown} stages how far it has got with each person */
export function alertStanding(row, alert, stages) {
  const { stage, taker, onCall, takenAt, bound } = alert;
  const waiting =
    bound.length > 0
      ? html`<span>Waiting for ${names(bound)}, who took it before this, to acknowledge.</span>`
      : nothing;
  if (isOpen(alert)) return html`<span>${untaken(row, alert)} ${stages}</span>${waiting}`;
  if (stage === "undecided") return html`<span><b>Someone has taken this.</b> Waiting for a key that shows who.</span>`;
  if (stage === "called-off") return html`<span>Its sender has reached someone, and ended the call.</span>`;
  if (!taker) return nothing;
  const who = isMe(taker) ? "You" : nameOf(taker);
  if (stage === "replaced") return html`<span>${who} had taken this.</span>`;
  return html`<span class="signed taken ${isMe(taker) ? "by-me" : ""}" role="status">
      ${icon("check")}
      <b>${isMe(taker) ? "You have this" : `${who}${onCall ? ", on call," : ""} has this`}</b>, since ${time(takenAt)}
    </span>
    ${waiting}`;
}

/** @param {Row} row @param {AlertState} alert */
function untaken(row, { givenBackBy, role, passedOn, roleFailed, passOnAt }) {
  const giver = givenBackBy && (isMe(givenBackBy) ? "You" : nameOf(givenBackBy));
  const next = passedOn ? "is being called too" : roleFailed ? "could not be called" : `is called at ${time(passOnAt)}`;
  return html`<b>${giver ? `${giver} gave this back, and nobody has it.` : "Nobody has taken this yet."}</b>
    ${role ? html`<bdi>${role}</bdi> ${next}.` : nothing}
    ${isOverdue(row) ? html`<b>${isMe(row.sender) ? "Phone someone now." : "It is overdue."}</b>` : nothing}`;
}
