// Draws what people wrote. Each line has its own direction, and each stretch that runs the other
// way is isolated. A number stays with the word before it, unless the device has put a
// left-to-right mark before it, as it does for a dose.

import { html } from "../lit.js";

/** The blocks that Unicode keeps for right-to-left scripts, less the separators inside a number. */
const RTL = String.raw`[\u0590-\u066a\u066d-\u08ff\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]`;
const RTL_MARK = String.raw`\u200f`;
/** With the left-to-right mark, which is how a phone number keeps its order among Arabic words. */
const LTR = String.raw`[[\p{L}\u200e]--${RTL}]`;

const HAS_RTL = new RegExp(`[${RTL}${RTL_MARK}]`, "v");
const STARTS_RTL = new RegExp(String.raw`^\P{L}*(?=\p{L})${RTL}`, "v");
const RTL_RUN = new RegExp(`(${RTL}(?:[^${LTR}]*${RTL})?|${RTL_MARK})`, "v");
const LTR_RUN = new RegExp(String.raw`(${LTR}(?:[^${RTL}]*[${LTR}\d%])?)`, "v");

/** Other scripts' letters can be part of an address, but their punctuation and symbols end it. */
const IN_LINK = String.raw`[[\p{L}\p{M}\p{N}\x21-\x7e]--[<>"\(\)]]`;
const BRACKETS = String.raw`\(${IN_LINK}*\)`;
/** Some scripts put no space after an address. One Latin letter can be part of their words, as in "B型". */
const GOES_ON = String.raw`(?!(?<=[a-z\d]{2}|\d)[\p{scx=Hani}\p{scx=Hira}\p{scx=Kana}\p{scx=Hang}\p{scx=Thai}])`;
/** Not a sentence's last stop, nor a bracket that was opened before the address. */
const LINK = new RegExp(
  String.raw`(\bhttps?://(?:${GOES_ON}${IN_LINK}|${BRACKETS})*(?:${GOES_ON}[\p{L}\p{M}\p{N}\/=#_\-]|${BRACKETS}))`,
  "iv",
);

/** @typedef {(text: string) => unknown} Draw */

/** @param {string} text @param {RegExp} pattern with one group @param {Draw} match @param {Draw} rest */
const splitBy = (text, pattern, match, rest) =>
  text.split(pattern).map((part, position) => (position % 2 === 1 ? match : rest)(part));

/** @type {Draw} */
const plain = (text) => text;

/** @param {string} text @param {Draw} draw */
const leftToRight = (text, draw) =>
  splitBy(text, RTL_RUN, (run) => html`<bdi dir="rtl">${draw(run)}</bdi>`, draw);

/** @param {string} text @param {Draw} draw */
const rightToLeft = (text, draw) =>
  splitBy(text, LTR_RUN, (run) => html`<bdi dir="ltr">${leftToRight(run, draw)}</bdi>`, draw);

/** An address is shown as it is, so it cannot claim to lead elsewhere. @type {Draw} */
const link = (address) =>
  html`<a href=${address} dir="ltr" target="_blank" rel="noreferrer" tabindex="-1">${address}</a>`;

/** @param {string} text @param {(line: string, order: Draw) => unknown} drawLine @param {Draw} draw */
function byLine(text, drawLine, draw) {
  if (!HAS_RTL.test(text)) return drawLine(text, draw);
  return text.split(/(?<=\n)/).map((line) => {
    const rtl = STARTS_RTL.test(line);
    const ordered = drawLine(line, (part) => (rtl ? rightToLeft : leftToRight)(part, draw));
    return html`<span class="text-line" dir=${rtl ? "rtl" : "ltr"}>${ordered}</span>`;
  });
}

/** A message, with its addresses as links. @param {string} text */
export const linked = (text) =>
  byLine(text, (line, order) => splitBy(line, LINK, link, order), plain);

/** A quotation, a preview or a name. @param {string} text @param {Draw} [draw] draws each stretch */
export const directed = (text, draw = plain) => byLine(text, (line, order) => order(line), draw);
