// How far a conversation can be trusted, in a nurse's words.

/** @import { OpenConversation } from "../open-conversation.js" */
/** @import { IconName } from "../parts.js" */
import { compare } from "../dialogs/compare.js";
import { download } from "../download.js";
import { useSpareKey } from "../dialogs/spare-keys.js";
import { host } from "../host.js";
import { html, nothing } from "../lit.js";
import { go, goOnceCreated } from "../navigation.js";
import { attempt } from "../state.js";
import { counted, moment, names } from "../words.js";
import { icon } from "../parts.js";

/** @param {Standing} standing @returns {{ symbol: IconName, words: string }} */
function headline({ state, index, at, colleagues }) {
  switch (state) {
    case "confirmed":
      return {
        symbol: "shieldCheck",
        words: `Checked${at > 0 ? ` as of ${moment(at)}` : ""} with ${names(colleagues)}`,
      };
    case "unconfirmed":
      return { symbol: "shield", words: "Not checked with colleagues lately" };
    case "behind":
      return { symbol: "clock", words: "Catching up…" };
    case "withheld":
      return { symbol: "clock", words: `Waiting for message ${index}` };
    case "broken":
      return { symbol: "alarm", words: "A tampered message was blocked" };
    case "forked":
      return { symbol: "alarm", words: "Tampering detected" };
  }
}

/** @param {OpenConversation} open @param {Standing} standing */
export function standingLine(open, standing) {
  const { symbol, words } = headline(standing);
  return html`<button
    class="standing ${standing.state}"
    title="Compare with a colleague"
    @click=${() => compare(open)}
  >
    ${icon(symbol)}<span>${words}</span>
  </button>`;
}

/** @param {OpenConversation} open @param {Detail} detail */
export function standingPanel(open, { standing, waitingFor, restored }) {
  if (standing.state === "forked") return forked(open, standing.index);
  return html`
    ${standing.state === "broken" ? broken(open, standing.index) : nothing}
    ${standing.state === "withheld" ? withheld(standing.index) : nothing}
    ${waitingFor.includes("SUCCESSOR") ? closedByRelay(open, waitingFor.includes("OPERATOR")) : nothing}
    ${restored && !open.summary.goesOnIn && !waitingFor.includes("SUCCESSOR") ? afterRestore() : nothing}
    ${open.summary.unchecked > 0 ? unchecked(open.summary.unchecked) : nothing}
    ${waitingFor.includes("KEY") ? keys() : nothing}
    ${waitingFor.includes("CONFIRMATION") ? unconfirmedJoin(open) : nothing}
    ${waitingFor.includes("REVOCATION_LIST") ? staleRevocations() : standing.revocationsAt > 0 ? oldRevocations(standing.revocationsAt) : nothing}
  `;
}

/** @param {OpenConversation} open @param {"evidence" | "report"} what @param {string} ending */
function saveEvidence(open, what, ending) {
  const save = async () =>
    download(await open.api.export(what), `${what}-${open.id.slice(0, 12)}.${ending}`);
  return html`<button class="button" @click=${() => attempt(save)}>
    ${icon("save")} Save the evidence
  </button>`;
}

/** @param {OpenConversation} open */
const reported = (open) =>
  html`<button class="button" @click=${() => attempt(open.api.clearAlarm)}>
    I have told IT security
  </button>`;

/** @param {OpenConversation} open @param {number} agreedAtMost */
function forked(open, agreedAtMost) {
  return html`
    <div class="panel alarm" role="alert">
      ${icon("alarm")}
      <div>
        <h3>Stop. Colleagues were shown different messages here.</h3>
        <ol>
          <li>
            Do not act on anything after
            <button class="link" @click=${() => open.jumpTo(agreedAtMost)}>
              message ${agreedAtMost}</button
            >. The split may have begun earlier.
          </li>
          <li>Confirm all recent orders by phone or in person.</li>
          <li>
            Give the evidence to IT security now. The cause is an attack, or servers that were
            rolled back.
          </li>
        </ol>
        <div class="buttons">
          ${saveEvidence(open, "evidence", "bin")} ${open.summary.alarm ? reported(open) : nothing}
          ${continuation(open)}
        </div>
      </div>
    </div>
  `;
}

/** @param {OpenConversation} open @param {number} index */
const broken = (open, index) => html`
  <div class="panel alarm" role="alert">
    ${icon("alarm")}
    <div>
      <h3>Message ${index} arrived altered or out of order, and was blocked.</h3>
      <p>
        Every message shown here passed its checks, but newer ones may be missing. Confirm recent
        orders by phone, and tell IT security now. If newer messages never come, start a new
        conversation.
      </p>
      ${open.detail?.restored ? html`<p>The restore of the servers may be the cause, if messages were erased just after it. The report says more.</p>` : nothing}
      <div class="buttons">${saveEvidence(open, "report", "txt")} ${reported(open)}</div>
    </div>
  </div>
`;

/** @param {number} index */
const withheld = (index) => html`
  <div class="panel caution" role="alert">
    ${icon("clock")}
    <div>
      <h3>Message ${index} was sent but has not arrived.</h3>
      <p>
        You are not seeing the latest messages, and yours will wait. This is often an outage. If it
        cannot wait, phone.
      </p>
    </div>
  </div>
`;

/** @param {number} count */
const unchecked = (count) => html`
  <p class="panel calm" role="status">
    ${icon("info")}
    <span
      >About ${counted(count, "older message")} came while this device was away, and
      ${count === 1 ? "has" : "have"} not been checked for anything unread or urgent.</span
    >
  </p>
`;

const afterRestore = () => html`
  <div class="panel calm" role="status">
    ${icon("info")}
    <div>
      <h3>The servers were restored from a backup</h3>
      <p>Write as usual. Members' devices give back whatever the backup lacked.</p>
      <p>Until everyone has been online, the last messages from before then may be missing.</p>
    </div>
  </div>
`;

const keys = () => html`
  <div class="panel calm" role="status">
    ${icon("key")}
    <div>
      <h3>Waiting for the key to this conversation</h3>
      <p>
        Messages will unlock by themselves as soon as a member, or another of your devices, is
        online. If they stay locked, no device may have the key any more, so ask their senders.
      </p>
      ${host.isShared?.() ? nothing : html`<div class="buttons"><button class="button" @click=${useSpareKey}>Use my spare key</button></div>`}
    </div>
  </div>
`;

/** @param {OpenConversation} open */
const unconfirmedJoin = (open) => html`
  <div class="panel calm" role="status">
    ${icon("shield")}
    <div>
      <h3>Checking this conversation before you can write in it</h3>
      <p>
        This usually takes a few seconds. If it does not,
        <button class="link" @click=${() => compare(open)}>compare with a colleague</button>.
      </p>
    </div>
  </div>
`;

/** @param {number} at */
const oldRevocations = (at) => html`
  <p class="panel calm" role="status">
    ${icon("clock")}
    <span
      >The list of lost and stolen devices is from ${moment(at)}. One that was revoked since then
      may still read what you send.</span
    >
  </p>
`;

const staleRevocations = () => html`
  <div class="panel caution" role="alert">
    ${icon("clock")}
    <div>
      <h3>Your messages here have to wait.</h3>
      <p>
        This device cannot get a current list of lost and stolen devices, so it cannot be sure who
        would read them. Check its clock, and tell IT. If it cannot wait, phone.
      </p>
    </div>
  </div>
`;

/** @param {OpenConversation} open */
function continuation(open) {
  const { successor } = open;
  if (successor)
    return html`<button class="button" @click=${() => go(successor.id)}>
      Go to the new conversation
    </button>`;
  if (!open.membership?.admin) return nothing;
  const carryOn = () => attempt(() => goOnceCreated(open.api.continueInSuccessor()));
  return html`<button class="button" @click=${carryOn}>Continue in a new conversation</button>`;
}

/**
 * @param {OpenConversation} open
 * @param {boolean} awaitsOperator a closed shard's conversations are not continued by hand
 */
const closedByRelay = (open, awaitsOperator) => html`
  <div class="panel caution" role="alert">
    ${icon("clock")}
    <div>
      <h3>This conversation cannot take new messages.</h3>
      <p>
        The servers may have lost some of it in a failure. It goes on once IT has
        finished restoring them${awaitsOperator ? "" : ", or an admin can continue it in a new conversation"}. If it cannot wait, phone.
      </p>
      <div class="buttons">${awaitsOperator && !open.successor ? nothing : continuation(open)}</div>
    </div>
  </div>
`;
