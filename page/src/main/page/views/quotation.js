// A message shown away from its own place. A withdrawn one is never shown without its correction.

import { html } from "../lit.js";
import { go } from "../navigation.js";
import { directed } from "./text.js";

export const disownment = () =>
  html`<b class="disownment">From a revoked device: do not act on it.</b>`;

/** @param {{ text: string, current?: Excerpt, disowned?: boolean }} excerpt @param {unknown} [words] its text, drawn otherwise */
export function quoted({ text, current, disowned }, words = directed(text)) {
  if (disowned) return html`${disownment()} <s class="quoted">${words}</s>`;
  if (!current) return html`<span class="quoted">${words}</span>`;
  return html`<s class="quoted">${words}</s>
    <span class="quoted"><b>Corrected to:</b> <bdi>${directed(current.text)}</bdi></span>`;
}

/** Leads to the message. @param {{ conversation: string, index: number }} place @param {string} heading @param {unknown} body */
export const quotation = ({ conversation, index }, heading, body) =>
  html`<button class="quote" tabindex="-1" @click=${() => go(conversation, index)}>
    <b>${heading}</b>${body}
  </button>`;
