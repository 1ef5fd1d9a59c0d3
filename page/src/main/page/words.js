// Numbers, times and names as people say them.

import { isMe, now } from "./state.js";

const DAY_MS = 86_400_000;

/** @satisfies {Record<string, Intl.DateTimeFormatOptions>} */
const STYLES = {
  clock: { hour: "2-digit", minute: "2-digit" },
  shortDate: { day: "numeric", month: "short" },
  longDate: { dateStyle: "full" },
};

/** Each is made on first use, since making them all would hold up the page's start. @type {Record<string, Intl.DateTimeFormat>} */
const formats = {};
/** @type {Intl.ListFormat | undefined} */
let conjunction;

/** Its name is slow to ask for, and its offsets now and half a year ago tell as much. */
const zone = () => [0, 182].map((days) => new Date(now() - days * DAY_MS).getTimezoneOffset()).join();

/** A format keeps the time zone in which it was made. @param {keyof STYLES} style @param {number} at */
const format = (style, at) =>
  (formats[`${style} ${zone()}`] ??= new Intl.DateTimeFormat("en-GB", STYLES[style])).format(at);

/** Changes whenever a time that has been drawn may have to be worded otherwise. */
export const calendar = () => `${zone()} ${localDay(now())}`;

/** @param {number} at */
export const time = (at) => format("clock", at);

/** @param {number} a @param {number} b */
export const sameDay = (a, b) => localDay(a) === localDay(b);

/** @param {number} at */
const localDay = (at) => new Date(at).setHours(0, 0, 0, 0);

/** @param {number} at */
export const timeOrDate = (at) => (sameDay(at, now()) ? time(at) : format("shortDate", at));

/** The time, with the date unless it is today. @param {number} at */
export const moment = (at) =>
  sameDay(at, now()) ? time(at) : `${format("shortDate", at)} ${time(at)}`;

/** @param {number} ms */
export function duration(ms) {
  const minutes = Math.round(ms / 60_000);
  if (minutes < 120) return counted(minutes, "minute");
  return ms < 2 * DAY_MS
    ? counted(Math.round(minutes / 60), "hour")
    : counted(Math.round(ms / DAY_MS), "day");
}

/** @param {number} at */
export function day(at) {
  if (sameDay(at, now())) return "Today";
  // Not 24 hours ago, since a day on which the clocks change is shorter or longer.
  return sameDay(at, localDay(now()) - 1) ? "Yesterday" : format("longDate", at);
}

/** @param {number} count @param {string} noun */
export const counted = (count, noun) => `${count} ${noun}${count === 1 ? "" : "s"}`;

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1024) return counted(bytes, "byte");
  return bytes < 1024 ** 2
    ? `${Math.round(bytes / 1024)} KB`
    : `${(bytes / 1024 ** 2).toFixed(1)} MB`;
}

/** Isolated, so that a right-to-left name cannot rearrange the words around it. @param {Person} person */
export const nameOf = (person) => (isMe(person) ? "you" : `\u2068${person.name}\u2069`);

/** @param {Person[]} people */
export function names(people) {
  const shown = people.length > 3 ? people.slice(0, 2) : people;
  const rest = people.length - shown.length;
  conjunction ??= new Intl.ListFormat("en-GB");
  return conjunction.format([...shown.map(nameOf), ...(rest > 0 ? [`${rest} others`] : [])]);
}
