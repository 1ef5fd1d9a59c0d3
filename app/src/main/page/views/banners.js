// What must be seen whichever conversation is open. Red is kept for tampering alone: an outage is
// grey and urgency is orange, so that neither can be taken for it.

import { unsentIn } from "../handoff.js";
import { html, nothing } from "../lit.js";
import { go } from "../navigation.js";
import { overdue, settleByPhone } from "../notifications.js";
import { state } from "../state.js";
import { nameOf, time } from "../words.js";
import { icon } from "./parts.js";

/** @import { IconName } from "./parts.js" */

export function banners() {
  const all = [...state.conversations.values()];
  const alarmed = all.filter((summary) => summary.alarm && summary.id !== state.open?.id);
  const lacking = all.filter(
    ({ id, hindrance }) => hindrance === "withheld" && id !== state.open?.id,
  );
  const writable = all.filter(({ hindrance }) => hindrance !== "frozen" && hindrance !== "closed");
  const asking = writable.filter((summary) => summary.toAcknowledge.length > 0);
  const ignored = writable.filter((summary) => overdue(summary).length > 0);
  const stuck = all.filter((summary) => unsentIn(summary) > 0 && summary.id !== state.open?.id);
  return html`<div class="banners">
    ${first(alarmed, alarm)}${first(asking, urgent)}${first(ignored, silence)}${first(stuck, unsent)}${first(lacking, withheld)}${outage()}
  </div>`;
}

/** @param {Summary[]} summaries @param {(summary: Summary, more: string) => unknown} view */
function first([summary, ...rest], view) {
  return summary ? view(summary, rest.length > 0 ? ` (and ${rest.length} more)` : "") : nothing;
}

/** @param {string} tone @param {IconName} symbol @param {unknown} words @param {() => void} [show] */
const banner = (tone, symbol, words, show) => html`
  <div class="banner ${tone}" role=${show ? "alert" : "status"}>
    ${icon(symbol)}<span>${words}</span>${show ? html`<button class="button small" @click=${show}>Show</button>` : nothing}
  </div>
`;

/** @param {Summary} summary @param {string} more */
const alarm = ({ id, title }, more) =>
  banner("alarm", "alarm", html`<b>Tampering detected</b> in <bdi>${title}</bdi>${more}`, () =>
    go(id),
  );

/** @param {Summary} summary @param {string} more */
function urgent({ id, title, direct, toAcknowledge: [message] }, more) {
  if (!message) return nothing;
  const where = direct ? nothing : html` in <bdi>${title}</bdi>`;
  const words = html`<b>Urgent</b> from ${nameOf(message.sender)}${where}${more}. Please
    acknowledge.`;
  return banner("urgent", "urgent", words, () => go(id, message.index));
}

/** @param {Summary} summary @param {string} more */
function silence(summary, more) {
  const { id, title } = summary;
  const [message] = overdue(summary);
  if (!message) return nothing;
  const words = html`<b>Nobody has acknowledged</b> your urgent message of ${time(message.at)} to
    <bdi>${title}</bdi>${more}. Phone or page them.
    <button class="link" @click=${() => settleByPhone(summary, message)}>
      I have reached them
    </button>`;
  return banner("urgent", "clock", words, () => go(id, message.index));
}

/** @param {Summary} summary @param {string} more */
const unsent = ({ id, title }, more) =>
  banner(
    "caution",
    "info",
    html`<b>Your message was not sent</b> in <bdi>${title}</bdi>${more}`,
    () => go(id),
  );

/** @param {Summary} summary @param {string} more */
const withheld = ({ id, title }, more) =>
  banner(
    "caution",
    "clock",
    html`<b>A message has not arrived</b> in <bdi>${title}</bdi>${more}`,
    () => go(id),
  );

function outage() {
  if (state.link === "down") {
    return banner(
      "outage",
      "offline",
      html`<b>Chainmail has stopped on this device.</b> Start it again to send and receive. Nothing
        is lost.`,
    );
  }
  if (state.online) return nothing;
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
