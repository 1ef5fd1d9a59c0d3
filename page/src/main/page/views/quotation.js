// A message shown away from its own place. A withdrawn one is never shown without its correction.

import { html, nothing } from "../lit.js";
import { go } from "../navigation.js";
import { newestPart } from "../wards.js";
import { directed } from "./text.js";

/** Numbers start again after a restore. @param {{ index: number, beforeRestore: boolean }} place */
export const numberOf = ({ index, beforeRestore }) => `#${index}${beforeRestore ? " from before the restore" : ""}`;

/** @param {{ conversation: string, index: number }} place */
export const numberAt = ({ conversation, index }) =>
  numberOf({ index, beforeRestore: newestPart(conversation) !== conversation });

export const disownment = () =>
  html`<b class="disownment">From a revoked device: do not act on it unless its author confirms it.</b>`;

/** @typedef {{ text: string } & Partial<import("../quotes.js").Marks>} Quoted */

/** @param {Quoted} excerpt @param {unknown} [words] its text, drawn otherwise @param {(text: string) => unknown} [drawCorrection] */
export function quoted(excerpt, words = directed(excerpt.text), drawCorrection = directed) {
  const { current, disowned } = excerpt;
  if (disowned) return html`${disownment()} <s class="quoted">${words}</s>`;
  if (!current) return html`<span class="quoted">${doubts(excerpt)}${words}</span>`;
  return html`<s class="quoted">${words}</s>
    <span class="quoted"><b>Corrected to:</b> ${doubts(current)}<bdi>${drawCorrection(current.text)}</bdi></span>`;
}

/** Ahead of the words, where a narrow line cannot cut them off. @param {Quoted} excerpt */
function doubts({ doubts: notes = [] }) {
  return notes.length > 0 ? html`<b class="doubts">${notes.join(" ")}</b> ` : nothing;
}

/** Leads to the message. @param {{ conversation: string, index: number }} place @param {string} heading @param {unknown} body */
export const quotation = ({ conversation, index }, heading, body) =>
  html`<button class="quote" tabindex="-1" @click=${() => go(conversation, index)}>
    <b>${heading}</b>${body}
  </button>`;
