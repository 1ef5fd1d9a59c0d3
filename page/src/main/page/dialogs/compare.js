/** @import { OpenConversation } from "../open-conversation.js" */
import { html, live, nothing, ref, svg } from "../lit.js";
import { icon, inputOf, submitting } from "../parts.js";
import { names } from "../words.js";
import { bringIntoSight, closeDialog, showDialog, work } from "./dialog.js";

/** At most. A whole number of pixels for each square makes the symbol easier to read. */
const QR_PX = 410;

/** Two colleagues check their histories against each other, with no server between them. @param {OpenConversation} open */
export function compare(open) {
  /** @type {Code | undefined} */
  let code;
  /** @type {Comparison | undefined} */
  let outcome;
  let pasted = "";
  /** @param {() => Promise<Comparison>} ask */
  const check = (ask) =>
    work(async () => {
      outcome = undefined;
      outcome = await ask();
      code = outcome.reply;
      pasted = "";
    });
  /** @param {Event} event */
  const scan = (event) => {
    const photo = inputOf(event).files?.[0];
    if (photo) void check(() => open.api.comparePhoto(photo));
    inputOf(event).value = "";
  };
  const exchange = () => html`
    <h3>1. Give them your code</h3>
    ${code ? ownCode(code) : nothing}
    <h3>2. Enter theirs</h3>
    <form @submit=${submitting(() => check(() => open.api.compare(pasted)))}>
      <input
        class="code"
        required
        aria-label="Your colleague's code"
        placeholder="Paste their code"
        autocomplete="off"
        .value=${live(pasted)}
        @input=${(/** @type {Event} */ event) => (pasted = inputOf(event).value)}
      />
      <div class="buttons end">
        <label class="button"
          >Use a photo of it<input
            class="unseen"
            type="file"
            accept="image/png,image/jpeg"
            capture="environment"
            @change=${scan}
        /></label>
        <button class="button primary">Compare</button>
      </div>
    </form>
  `;
  const done = () =>
    html`<div class="buttons end">
      <button class="button primary" @click=${closeDialog}>Done</button>
    </div>`;
  showDialog({
    title: "Compare with a colleague",
    view: () => html`
      ${outcome ? verdict(outcome) : soFar(open.detail?.standing)}
      ${outcome?.finished ? done() : exchange()}
    `,
  });
  void work(async () => (code = await open.api.code()));
}

/** @param {Standing | undefined} standing */
function soFar(standing) {
  const checked =
    standing?.state === "confirmed"
      ? `Messages up to #${standing.index} match those of ${names(standing.colleagues)}. `
      : "";
  return html`<p class="hint">
    ${checked}This device checks by itself whenever colleagues are online. You can also check face
    to face, without any server.
  </p>`;
}

/** @param {Comparison} comparison */
const verdict = ({ tone, headline, advice }) =>
  html`<p class="panel ${tone}" role="status" ${ref(bringIntoSight)}>
    ${icon(tone === "good" ? "shieldCheck" : "shield")}<span><b>${headline}</b> ${advice}</span>
  </p>`;

/** @param {Code} code */
function ownCode({ text, qr }) {
  const squares = qr
    .flatMap((line, y) => [...line].map((dark, x) => (dark === "1" ? `M${x} ${y}h1v1h-1z` : "")))
    .join("");
  return html`
    ${qr.length > 0 ? html`<svg class="qr" width=${qr.length * Math.floor(QR_PX / qr.length)} role="img" aria-label="Your code as a QR symbol" viewBox="0 0 ${qr.length} ${qr.length}">${svg`<path d=${squares} />`}</svg>` : nothing}
    <div class="buttons">
      <input
        autocomplete="off"
        class="code"
        readonly
        aria-label="Your code"
        .value=${text}
        @focus=${(/** @type {Event} */ event) => inputOf(event).select()}
      />
      <button class="button" @click=${() => work(() => navigator.clipboard.writeText(text))}>
        Copy
      </button>
    </div>
  `;
}
