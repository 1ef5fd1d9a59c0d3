// How far my unanswered urgent messages have got. Each look costs the authority a connection, so
// they grow rarer as a message ages.

import * as api from "./api.js";
import { now, redraw, state } from "./state.js";

const FOLLOWED = 20;
const SOONEST_MS = 4000;
const LATEST_MS = 5 * 60_000;

/** @type {Map<string, { lookedAt: number, people: Reach[] }>} */
const known = new Map();

/** @type {Reach[]} */
const UNKNOWN = [];

/** The same list, until it changes. @param {string} conversation @param {number} index */
export const reachOf = (conversation, index) => known.get(`${conversation} ${index}`)?.people ?? UNKNOWN;

/** @param {Reach[]} reach @param {Person} person */
export const stageOf = (reach, { user }) => reach.find(({ person }) => person.user === user);

/** Whether nobody has answered, and nobody who still could has been woken. @param {Unanswered} message */
export const wakesNobody = ({ conversation, index, acknowledged, outstanding }) =>
  acknowledged === 0 &&
  outstanding.length > 0 &&
  outstanding.every((person) => ["not-woken", "off-duty"].includes(stageOf(reachOf(conversation, index), person)?.stage ?? ""));

/** @param {string} conversation @param {number} index */
export async function lookAtReach(conversation, index) {
  const entry = { lookedAt: now(), people: reachOf(conversation, index) };
  known.set(`${conversation} ${index}`, entry);
  const people = await api
    .conversation(conversation)
    .reached(index)
    .catch(() => entry.people);
  if (JSON.stringify(people) === JSON.stringify(entry.people)) return;
  entry.people = people;
  redraw();
}

let following = false;

/** Every few seconds. One at a time, since the authority takes few questions at once from a device. */
export async function followReach() {
  if (!state.online || following) return;
  following = true;
  const waiting = [...state.conversations.values()].flatMap(({ unanswered }) => unanswered);
  for (const { conversation, index, at, outstanding } of waiting.sort((a, b) => b.at - a.at).slice(0, FOLLOWED)) {
    // A newcomer, a new holder or the backup.
    const hasStranger = outstanding.some((person) => !stageOf(reachOf(conversation, index), person));
    const gap = hasStranger ? SOONEST_MS : Math.min(LATEST_MS, Math.max(SOONEST_MS, (now() - at) / 6));
    const lookedAt = known.get(`${conversation} ${index}`)?.lookedAt ?? 0;
    if (Math.abs(now() - lookedAt) >= gap) await lookAtReach(conversation, index);
  }
  following = false;
}
