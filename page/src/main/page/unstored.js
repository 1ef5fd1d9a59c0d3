// Sends that the device has yet to store, noted where a reload cannot lose them. The browser keeps
// these notes unencrypted, so they hold no words.

import { host } from "./host.js";
import { state } from "./state.js";

const PREFIX = "unstored ";

/** @typedef {{ key: string, conversation: string, id: string, urgent: boolean }} Unstored */

/** A shared PC must keep nothing of a user who has gone. */
const storage = () => (host.isShared?.() ? sessionStorage : localStorage);

/** @param {Unstored} send */
export function noteUnstored(send) {
  try {
    storage().setItem(PREFIX + send.key, JSON.stringify({ ...send, user: state.me.user }));
  } catch {
    // A browser that has no room for the note must not stop the message.
  }
}

/** @param {string} key its draft's */
export const forgetUnstored = (key) => storage().removeItem(PREFIX + key);

/** The present user's. @returns {Unstored[]} */
export const unstored = () =>
  Object.entries(storage())
    .filter(([name]) => name.startsWith(PREFIX))
    .map(([, json]) => JSON.parse(json))
    .filter(({ user }) => user === state.me.user);
