// Getting the user's attention: the tab's title, a screen reader's voice and the desktop.

import { go } from "./navigation.js";
import { isMe, redraw, state, unreadIn } from "./state.js";

/** How long an urgent message may go unacknowledged before its sender is warned. */
const SILENCE_MS = 2 * 60_000;

/** @param {Summary} summary @param {Excerpt} message */
const keyOf = ({ id }, { index }) => `${id} ${index}`;

/** My urgent messages that have gone unanswered for too long. @param {Summary} summary */
export const overdue = (summary) =>
  summary.unanswered.filter(
    (message) =>
      Date.now() - message.at > SILENCE_MS && !sessionStorage.getItem(keyOf(summary, message)),
  );

/** Ends the warning in this tab. @param {Summary} summary @param {Excerpt} message */
export function settleByPhone(summary, message) {
  sessionStorage.setItem(keyOf(summary, message), "settled");
  redraw();
}

const isUndecided = () => "Notification" in window && Notification.permission === "default";

/** Kept, because the browser answers from another process while the page stands still. */
export let canAskToNotify = isUndecided();

export async function askToNotify() {
  await Notification.requestPermission();
  canAskToNotify = isUndecided();
}

/**
 * A notification never holds a message or a title: the desktop stores it and shows it on a locked
 * screen.
 * @param {Summary} summary @param {string} headline @param {boolean} insistent
 */
function notify(summary, headline, insistent) {
  const watching = document.hasFocus() && state.open?.id === summary.id;
  if (watching || !("Notification" in window) || Notification.permission !== "granted") return;
  const tag = `${summary.id} ${insistent}`;
  const notification = new Notification(headline, {
    tag,
    icon: "/icon.svg",
    requireInteraction: insistent,
  });
  notification.onclick = () => {
    focus();
    go(summary.id);
  };
}

/** @param {Summary} now @param {Summary | undefined} before */
export function alertAbout(now, before) {
  const { last } = now;
  const urgent = now.toAcknowledge.find(
    ({ index }) => !before?.toAcknowledge.some((old) => old.index === index),
  );
  if (now.alarm && !before?.alarm) {
    notify(now, "Tampering detected in a conversation", true);
  } else if (urgent) {
    notify(now, `Urgent message from ${urgent.sender.name}`, true);
  } else if (now.refused > (before?.refused ?? 0)) {
    alertAboutUnsent(now.id);
  } else if (last && !isMe(last.sender) && last.index > (before?.last?.index ?? -1)) {
    notify(now, `Message from ${last.sender.name}`, false);
    if (state.open?.id === now.id) state.announcement = `${last.sender.name}: ${last.text}`;
  }
}

/** @param {string} id */
export function alertAboutUnsent(id) {
  const summary = state.conversations.get(id);
  if (!summary) return;
  notify(summary, "Your message was not sent", true);
  state.announcement = `Your message in ${summary.title} was not sent.`;
}

const warned = new Set();

export function alertAboutSilence() {
  for (const summary of state.conversations.values()) {
    for (const message of overdue(summary)) {
      const key = keyOf(summary, message);
      if (!warned.has(key)) notify(summary, "Nobody has acknowledged your urgent message", true);
      warned.add(key);
    }
  }
}

export function pageTitle() {
  const all = [...state.conversations.values()];
  if (all.some(({ alarm }) => alarm)) return "⚠ Tampering detected · Chainmail";
  const unread = all.filter((summary) => unreadIn(summary) > 0).length;
  return `${unread > 0 ? `(${unread}) ` : ""}${state.me.name && `${state.me.name} · `}Chainmail`;
}
