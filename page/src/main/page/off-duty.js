// Who is off duty, among those whom the page is showing.

import { device } from "./api.js";
import { isAtLevelTwo, now, redraw, state } from "./state.js";

const FRESH_MS = 15_000;

/** @type {Map<string, number>} */
const askedAt = new Map();
/** @type {Map<string, Absence>} */
const known = new Map();
/** Those of one draw are asked about together. @type {string[]} */
const wanted = [];

/** As last heard. They are asked about again when that is due. @param {string} user */
export function absenceOf(user) {
  const at = askedAt.get(user);
  const isDue = at === undefined || (performance.now() - at > FRESH_MS && !document.hidden);
  if (isDue && state.online && isAtLevelTwo()) {
    askedAt.set(user, performance.now());
    if (wanted.push(user) === 1) queueMicrotask(ask);
  }
  const absence = known.get(user);
  return absence && absence.until > now() ? absence : undefined;
}

function ask() {
  const users = wanted.splice(0);
  device.absences(users).then(
    (found) => {
      const were = users.filter((user) => known.delete(user));
      for (const absence of found) known.set(absence.person.user, absence);
      if (found.length + were.length > 0) redraw();
    },
    () => {},
  );
}
