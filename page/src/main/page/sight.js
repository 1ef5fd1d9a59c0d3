// Which rows have really been on screen. The device's process decides what follows from that.

/** @import { Part } from "./open-conversation.js" */

/** A row that is gone again sooner, as in a jump to the end, cannot have been read. */
const GLANCE_MS = 150;
/** What is seen within this time is reported in one call. */
const REPORT_MS = 300;
/** A bubble's padding holds no words. */
const SLACK_PX = 8;

/** The stretch of a row that is in sight, in pixels from its top. @typedef {{ start: number, end: number, height: number }} Glimpse */

export class Sight {
  /** The newest entry that has been seen, though some before it may not have been. */
  newest;
  /** @type {Set<number>} */
  #seen = new Set();
  /** @type {Set<number>} */
  #unreported = new Set();
  /** Of rows seen in part: how far down from the top, and up from the bottom. @type {Map<number, { down: number, up: number }>} */
  #parts = new Map();
  /** @type {number | undefined} */
  #glancing;
  /** @type {number | undefined} */
  #reporting;
  #conversation;

  /** @param {Part} conversation */
  constructor(conversation) {
    this.#conversation = conversation;
    this.newest = conversation.summary.read;
  }

  /** @param {number} index */
  has(index) {
    return this.#seen.has(index);
  }

  /** Whether the user has seen a row from its top down to there. @param {number} index @param {number} px */
  hasTopOf(index, px) {
    return this.has(index) || (this.#parts.get(index)?.down ?? 0) + SLACK_PX >= px;
  }

  /** Call whenever the screen may have changed. What is still there a moment later was seen. */
  look() {
    if (this.#glancing !== undefined) return;
    const before = this.#glimpses();
    if (before.size === 0) return;
    this.#glancing = setTimeout(() => {
      this.#glancing = undefined;
      let changed = false;
      for (const [index, now] of this.#glimpses()) {
        const then = before.get(index);
        changed ||= then?.start !== now.start || then.end !== now.end;
        if (!then) continue;
        const both = { start: Math.max(now.start, then.start), end: Math.min(now.end, then.end) };
        this.#credit(index, { ...now, ...both });
      }
      if (changed) this.look();
    }, GLANCE_MS);
  }

  /** What goes with a message. Its author is looking at the screen, so all that is on it counts. @returns {Seen} */
  testify() {
    for (const [index, glimpse] of this.#glimpses()) this.#credit(index, glimpse);
    const { summary, through } = this.#conversation;
    return { seen: Math.max(summary.head, through), saw: spansOf(this.#unreported) };
  }

  /** What cannot be reported now is reported with the next. */
  async report() {
    clearTimeout(this.#reporting);
    this.#reporting = undefined;
    const indexes = [...this.#unreported];
    if (indexes.length === 0) return;
    await this.#conversation.api.markRead(spansOf(indexes)).then(
      () => indexes.forEach((index) => this.#unreported.delete(index)),
      () => {},
    );
  }

  /** Forgets rows that have left the document. @param {number} from @param {number} through */
  keepOnly(from, through) {
    for (const known of [this.#seen, this.#parts])
      for (const index of known.keys()) if (index < from || index > through) known.delete(index);
  }

  /** A message that still waits for its key has not been read, though its place is on screen. */
  #glimpses() {
    const glimpses = this.#conversation.glimpses();
    for (const { index, kind } of this.#conversation.rows)
      if (kind === "locked" || this.has(index)) glimpses.delete(index);
    return glimpses;
  }

  /** @param {number} index @param {Glimpse} glimpse */
  #credit(index, { start, end, height }) {
    const part = this.#parts.get(index) ?? { down: 0, up: 0 };
    if (start <= part.down + SLACK_PX) part.down = Math.max(part.down, end);
    if (height - end <= part.up + SLACK_PX) part.up = Math.max(part.up, height - start);
    this.#parts.set(index, part);
    if (part.down + part.up < height - SLACK_PX) return;
    this.#parts.delete(index);
    this.#seen.add(index);
    this.#unreported.add(index);
    this.newest = Math.max(this.newest, index);
    this.#reporting ??= setTimeout(() => this.report(), REPORT_MS);
  }
}

/** @param {Iterable<number>} indexes */
function spansOf(indexes) {
  /** @type {Span[]} */
  const spans = [];
  for (const index of [...indexes].sort((a, b) => a - b)) {
    const last = spans.at(-1);
    if (last?.through === index - 1) last.through = index;
    else spans.push({ from: index, through: index });
  }
  return spans;
}
