// Keeps a quotation that outlives its load, such as a search hit, in step with what is later said of
// its message.

import * as api from "./api.js";
import { redraw } from "./state.js";
import { newestPart } from "./wards.js";

/** @typedef {Pick<Excerpt, "current" | "disowned" | "doubts">} Marks */

/** How often each conversation has changed. @type {Map<string, number>} */
const changes = new Map();

/** @type {WeakMap<object, { asOf: number, asking: boolean, marks?: Marks }>} */
const known = new WeakMap();

/** A draft that an earlier release kept quotes with no `doubts`. @param {Marks} marks @returns {Marks} */
const unchecked = ({ current, disowned, doubts = [] }) => ({
  current,
  disowned,
  doubts: [...new Set([...doubts, "May have been corrected."])],
});

/** @param {string} id */
export function onChanged(id) {
  const ward = newestPart(id);
  changes.set(ward, (changes.get(ward) ?? 0) + 1);
}

/**
 * As last heard. It is asked for again if its conversation has changed since, and with its words,
 * because those of a withdrawn message are cut to match its correction's.
 * @template {Marks & { conversation: string, index: number }} T
 * @param {T} quote @param {() => Promise<Marks>} [ask] @returns {T}
 */
export function upToDate(quote, ask = () => api.conversation(quote.conversation).excerpt(quote.index)) {
  const asOf = changes.get(newestPart(quote.conversation)) ?? 0;
  const entry = known.get(quote) ?? { asOf: -1, asking: false };
  known.set(quote, entry);
  if (entry.asOf !== asOf && !entry.asking) {
    Object.assign(entry, { asOf, asking: true });
    void ask()
      .then(
        (fresh) => ({ current: undefined, ...fresh }),
        () => ({ ...entry.marks, ...unchecked({ ...quote, ...entry.marks }) }),
      )
      .then((marks) => {
        Object.assign(entry, { marks, asking: false });
        redraw();
      });
  }
  return { ...quote, ...entry.marks };
}
