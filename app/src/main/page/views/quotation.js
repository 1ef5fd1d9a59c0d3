// A message shown away from its own place. A withdrawn one is never shown without its correction.

/** @import { OpenConversation } from "../open-conversation.js" */
import { html } from "../lit.js";
import { directed } from "./text.js";

/** @param {{ text: string, current?: Excerpt }} excerpt @param {unknown} [words] its text, drawn otherwise */
export const quoted = ({ text, current }, words = directed(text)) =>
  current
    ? html`<s class="quoted">${words}</s>
        <span class="quoted"><b>Corrected to:</b> <bdi>${directed(current.text)}</bdi></span>`
    : html`<span class="quoted">${words}</span>`;

/** Leads to the message. @param {OpenConversation} open @param {number} index @param {string} heading @param {unknown} body */
export const quotation = (open, index, heading, body) =>
  html`<button class="quote" tabindex="-1" @click=${() => open.jumpTo(index)}>
    <b>${heading}</b>${body}
  </button>`;
