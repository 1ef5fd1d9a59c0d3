// What the page shows. Views are functions of this; whoever changes it calls redraw().

/** @import { OpenConversation } from "./open-conversation.js" */
/** @import { Dialog } from "./dialogs/dialog.js" */
import { explain } from "./problems.js";

const CONNECTING_MS = 5000;

export const state = {
  /** @type {Person} */
  me: { user: "", name: "" },
  /** The page's link to the device's process. @type {"starting" | "up" | "down" | "denied"} */
  link: "starting",
  /** The device's link to the relay. */
  online: false,
  wasOnline: false,
  whyOffline: "",
  /** @type {Update["trouble"]} */
  trouble: undefined,
  clockError: 0,
  /** @type {Notice[]} */
  notices: [],
  /** Those whose rotas list me. @type {Role[]} */
  roles: [],
  keepsRecords: false,
  level: 1,
  /** @type {Absence | undefined} */
  offDuty: undefined,
  /** @type {Map<string, Summary>} */
  conversations: new Map(),
  /** From an earlier visit. Each stands in the list until the device has listed it. @type {Summary[]} */
  remembered: [],
  /** How many are still to be listed. */
  unlisted: 0,
  /** @type {OpenConversation | undefined} */
  open: undefined,
  /** @type {Dialog | undefined} */
  dialog: undefined,
  problem: "",
  /** Read out by screen readers. */
  announcement: "",
};

let draw = () => {};
let due = false;
/** @type {number | undefined} */
let deadline;

/** @param {() => void} drawPage */
export function drawWith(drawPage) {
  draw = drawPage;
  redraw();
}

/** Draws once for any number of calls. Not on an animation frame, which a hidden tab never gets. */
export function redraw() {
  if (due) return;
  due = true;
  queueMicrotask(() => {
    due = false;
    clearTimeout(deadline);
    deadline = undefined;
    draw();
  });
}

/** Draws then, unless something else has by then. @param {number} ms */
export function redrawWithin(ms) {
  deadline ??= setTimeout(redraw, ms);
}

/**
 * Runs something that the user asked for, and tells them if it fails.
 * @param {() => Promise<unknown>} action
 */
export async function attempt(action) {
  try {
    state.problem = "";
    await action();
  } catch (error) {
    state.problem = explain(error);
  }
  redraw();
}

/** The device's process learns a moment after the page what has been seen. @param {Summary} summary */
export const unreadIn = ({ id, unread }) =>
  state.open?.id === id && state.open.upToDate ? 0 : unread;

/** The first moments of a visit, in which having no connection yet is not an outage. */
export const isConnecting = () =>
  state.link === "starting" ||
  (!state.online && !state.whyOffline && !state.wasOnline && performance.now() < CONNECTING_MS);

/** By the hospital's clock, which this device's may differ from. */
export const now = () => Date.now() - state.clockError;

/** @param {Person} person */
export const isMe = (person) => person.user === state.me.user;

/** Mutes, mentions, time off duty, withdrawals and patients' tags all need this. */
export const isAtLevelTwo = () => state.level >= 2;
export const isAtLevelFour = () => state.level >= 4;
