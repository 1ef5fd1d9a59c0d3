// Getting the user's attention: the tab's title, a screen reader's voice and the desktop.

import * as api from "./api.js";
import { host } from "./host.js";
import { go } from "./navigation.js";
import { wakesNobody } from "./reach.js";
import { sound } from "./sound.js";
import { attempt, isMe, now, state, unreadIn } from "./state.js";

/** How long an urgent message may go unacknowledged before its sender is warned. */
const SILENCE_MS = 2 * 60_000;
/** A sound is repeated as a push is: each minute at first, and then every five. */
const REPEAT_MS = 60_000;
const QUICK_REPEATS = 10;
const THEN_SLOWER_BY = 5;
/** The one topic whose notifications go away by themselves. */
const ROUTINE = "message";
/** The start of the tags that the service worker gives to urgent pushes, and to the others. */
const PUSH = "push ";
const ROUTINE_PUSH = /^(unread|called) /;
/** The tags of the topics that can stop being true. */
const SETTLES = / (message|mention|unsent|urgent \d+|silence \d+)$/;

/** @param {Summary} summary @param {Excerpt} message */
const keyOf = ({ id }, { index }) => `${id} ${index}`;

/** Whether it takes no entries, and so no acknowledgements. @param {Summary} summary */
export const takesNoAnswer = ({ hindrance }) => hindrance === "closed" || hindrance === "frozen";

/** My urgent messages that have gone unanswered for too long, or cannot be answered. @param {Summary} summary */
export const overdue = (summary) =>
  summary.unanswered.filter(
    (message) => takesNoAnswer(summary) || now() > (message.phoneAt ?? message.at + SILENCE_MS) || wakesNobody(message),
  );

/** An alert is for those on duty. If nobody is, the authority's push still wakes me. @param {Summary} summary */
const callsOnMe = ({ toAcknowledge }) => toAcknowledge.filter(({ toTake }) => !(toTake && state.offDuty));

/**
 * My own acknowledgement ends the warning on all my devices, and counts as nobody's answer.
 * @param {Summary} summary @param {Excerpt} message
 */
export const settleByPhone = ({ id, head }, { index }) =>
  attempt(() =>
    api.conversation(id).send({ text: "", seen: head, saw: [], cites: { kind: "acknowledgement", index } }),
  );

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
 * @param {Summary} summary @param {string} headline @param {string} topic a notification replaces one on the same
 */
function notify(summary, headline, topic) {
  const watching = document.hasFocus() && state.open?.id === summary.id;
  if (watching) return;
  if (host.isShared?.() || !("Notification" in window) || Notification.permission !== "granted")
    return soundInstead(topic);
  const tag = `${summary.id} ${topic}`;
  const pressing = topic !== ROUTINE;
  const options = { tag, icon: "icon.svg", requireInteraction: pressing, renotify: pressing };
  host.notify(headline, options, () => go(summary.id));
}

let routineSoundAt = -Infinity;

/** @param {string} topic */
function soundInstead(topic) {
  if (topic !== ROUTINE) return void sound("pressing");
  if (performance.now() - routineSoundAt < REPEAT_MS) return;
  routineSoundAt = performance.now();
  void sound("routine");
}

let urgentSound = { at: 0, repeats: 0 };

/** Whatever is in front, since nobody may be looking at it. @param {number} repeats */
function soundUrgently(repeats) {
  urgentSound = { at: performance.now(), repeats };
  void sound("urgent");
}

function keepSounding() {
  const { at, repeats } = urgentSound;
  const isOwed = [...state.conversations.values()].some(
    (summary) => callsOnMe(summary).length > 0 && !takesNoAnswer(summary),
  );
  const gap = repeats < QUICK_REPEATS ? REPEAT_MS : THEN_SLOWER_BY * REPEAT_MS;
  if (isOwed && state.link === "up" && performance.now() - at >= gap) soundUrgently(repeats + 1);
}

/** @param {Summary} summary @param {Summary | undefined} before */
export function alertAbout(summary, before) {
  const { last } = summary;
  const urgent = callsOnMe(summary).findLast(
    ({ index }) => !before?.toAcknowledge.some((old) => old.index === index),
  );
  if (urgent) soundUrgently(0);
  if (summary.alarm && !before?.alarm)
    notify(summary, "Tampering detected in a conversation", "alarm");
  if (summary.refused > (before?.refused ?? 0)) alertAboutUnsent(summary.id);
  if (summary.went > (before?.went ?? 0))
    notify(summary, "Your message was sent after all", "went");
  if (summary.unknown > (before?.unknown ?? 0))
    notify(summary, "Your message may not have been sent", "unknown");
  if (urgent) {
    notify(summary, `Urgent message from ${urgent.sender.name}`, `urgent ${urgent.index}`);
  } else if (summary.mentions > (before?.mentions ?? 0) && !state.offDuty) {
    notify(summary, "You were mentioned", "mention");
    state.announcement = `You were mentioned in ${summary.name}.`;
  } else if (
    summary.unread > 0 &&
    !summary.quiet &&
    last &&
    !isMe(last.sender) &&
    last.index > (before?.last?.index ?? -1)
  ) {
    if (!summary.muted && !state.offDuty) notify(summary, `Message from ${last.sender.name}`, ROUTINE);
    if (state.open?.id === summary.id) state.announcement = `${last.sender.name}: ${last.text}`;
  }
}

/** @param {string} id */
export function alertAboutUnsent(id, doubtful = false) {
  const summary = state.conversations.get(id);
  if (!summary) return;
  const fate = doubtful ? "may not have been sent" : "was not sent";
  notify(summary, `Your message ${fate}`, "unsent");
  state.announcement = `Your message in ${summary.name} ${fate}.`;
}

/** The tags of all notifications that would still be true. */
function standingTags() {
  /** @type {Set<string>} */
  const tags = new Set();
  for (const { id, unread, mentions, refused, toAcknowledge, unanswered } of state.conversations.values()) {
    if (unread > 0) tags.add(`${id} ${ROUTINE}`);
    if (mentions > 0) tags.add(`${id} mention`);
    if (refused > 0) tags.add(`${id} unsent`);
    for (const { index } of toAcknowledge) tags.add(`${id} urgent ${index}`).add(PUSH);
    for (const { index } of unanswered) tags.add(`${id} silence ${index}`);
  }
  return tags;
}

/** @type {Set<string>} */
let standing = new Set();
/** Whether the user has come to the page since notifications were last looked through. */
let hasArrived = true;
addEventListener("focus", () => {
  hasArrived = true;
  withdrawSettled();
});

/** Takes back the notifications of what has since been read, acknowledged or dealt with. */
export function withdrawSettled() {
  if (!state.online || state.unlisted > 0) return;
  const before = standing;
  standing = standingTags();
  if (!hasArrived && [...before].every((tag) => standing.has(tag))) return;
  // A push can come before its message. It has done its work only once the user has looked.
  const pushIsSettled = !standing.has(PUSH) && (before.has(PUSH) || document.hasFocus());
  hasArrived = false;
  host.withdraw((tag) => {
    if (ROUTINE_PUSH.test(tag)) return document.hasFocus();
    return tag.startsWith(PUSH) ? pushIsSettled : SETTLES.test(tag) && !standing.has(tag);
  });
}

const warned = new Set();

/** Every few seconds, for the calls that I have yet to answer, and those of mine that others have. */
export function alertAboutSilence() {
  keepSounding();
  for (const summary of state.conversations.values()) {
    for (const message of overdue(summary)) {
      const isAlert = message.phoneAt !== undefined;
      // An alert that is given back runs out again.
      const key = `${keyOf(summary, message)} ${message.phoneAt}`;
      if (warned.has(key)) continue;
      warned.add(key);
      if (isAlert) void sound("urgent");
      notify(
        summary,
        isAlert ? "Nobody has taken your alert, so phone" : "Your urgent message still waits to be acknowledged",
        `silence ${message.index}`,
      );
    }
  }
}

export function pageTitle() {
  const all = [...state.conversations.values()];
  if (all.some(({ alarm }) => alarm)) return "⚠ Tampering detected · Chainmail";
  const unread = all.filter((summary) => unreadIn(summary) > 0 && (!summary.muted || summary.mentions > 0)).length;
  // A browser keeps titles in its history, on disk.
  const name = host.isShared?.() ? "" : state.me.name;
  return `${unread > 0 ? `(${unread}) ` : ""}${name && `${name} · `}Chainmail`;
}
