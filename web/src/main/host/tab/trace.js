// What is known of a device once the browser has cleared its storage. It is a cookie, since those
// are spared when a browser evicts a site's data. It holds no text and no name.

import { state } from "page/state.js";

const NAME = "unsent";
/** The longest that browsers allow. */
const SECONDS = 400 * 86_400;

let written = "";

/** @param {string} value @param {number} seconds */
function write(value, seconds) {
  written = value;
  document.cookie = `${NAME}=${value}; max-age=${seconds}; samesite=strict`;
}

/** How many messages the last device had yet to send. Undefined if there was none. */
export function unsentByEarlierDevice() {
  const count = document.cookie.match(new RegExp(`(?:^|; )${NAME}=(\\d+)`))?.[1];
  return count === undefined ? undefined : Number(count);
}

export function leaveTrace() {
  let count = 0;
  for (const { pending, refused } of state.conversations.values()) count += pending + refused;
  // Until all are listed, the count is only a least one.
  if (state.unlisted > 0) count = Math.max(count, Number(written || unsentByEarlierDevice() || 0));
  if (`${count}` !== written) write(`${count}`, SECONDS);
}

export const forgetTrace = () => write("", 0);
