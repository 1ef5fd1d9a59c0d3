// Messages on their way from the page to the device's outbox.

/** @import { Writing } from "./draft.js" */
import * as api from "./api.js";
import { draftFor } from "./draft.js";
import { alertAboutUnsent } from "./notifications.js";
import { explain, redraw, state } from "./state.js";

/** Of every conversation, oldest first. @type {Set<Handoff>} */
export const handoffs = new Set();

/** Keeps the order in which things were sent. */
let queue = Promise.resolve();
let queued = 0;

export class Handoff {
  /** Chosen here, so that repeating a call whose answer was lost cannot post twice. */
  id = crypto.randomUUID().replaceAll("-", "");
  problem = "";
  /** Whether the device may have taken it, though no answer said so. */
  doubtful = false;

  /** @param {string} conversation @param {Writing} writing with one file at most */
  constructor(conversation, writing) {
    this.conversation = conversation;
    this.writing = writing;
  }

  /** @param {Seen} seen */
  start(seen) {
    this.problem = "";
    handoffs.add(this);
    const deliver = () => this.#deliver(seen).finally(() => queued--);
    // At once if it can be, so that the message does not wait for the page to be drawn.
    queue = queued++ === 0 ? deliver() : queue.then(deliver);
    redraw();
  }

  drop() {
    handoffs.delete(this);
    redraw();
  }

  /** Back into the composer, which must be empty. */
  edit() {
    const { text, urgent, cites } = this.writing;
    const draft = draftFor(this.conversation);
    if (cites?.kind === "correction") draft.correct(cites, text, urgent);
    draft.change(this.writing);
    this.drop();
  }

  /** @param {Seen} seen */
  async #deliver(seen) {
    const { text, urgent, strict, cites, files } = this.writing;
    const device = api.conversation(this.conversation);
    let offered = false;
    try {
      const upload = files[0] && (await device.stage(files[0]));
      offered = state.link === "up";
      await device.send({
        id: this.id,
        text: withoutBlankEnds(text),
        urgent,
        strict,
        ...seen,
        cites: cites && { kind: cites.kind, index: cites.index },
        upload,
      });
      this.drop();
    } catch (error) {
      const refused = error instanceof api.ApiError && error.status >= 400 && error.status < 500;
      this.doubtful ||= offered && !refused;
      this.problem = explain(error);
      alertAboutUnsent(this.conversation);
      redraw();
    }
  }
}

/** The first line keeps its indent, as the others do. @param {string} text */
const withoutBlankEnds = (text) => text.trimEnd().replace(/^\s*\n/, "");

/**
 * A message holds one file, so further files follow in messages of their own.
 * @param {string} conversation @param {Writing} writing @param {Seen} seen
 */
export function handOver(conversation, writing, seen) {
  new Handoff(conversation, { ...writing, files: writing.files.slice(0, 1) }).start(seen);
  for (const file of writing.files.slice(1)) {
    const rest = { text: "", urgent: false, strict: writing.strict, files: [file] };
    new Handoff(conversation, rest).start(seen);
  }
}

/** @param {string} id */
export const handoffsIn = (id) => [...handoffs].filter(({ conversation }) => conversation === id);

/** How many of my messages wait for me to decide about them. @param {Summary} summary */
export const unsentIn = ({ id, refused }) =>
  refused + handoffsIn(id).filter(({ problem }) => problem).length;

/** @param {Summary} summary */
export const hasUrgentUnsent = ({ id, urgentUnsent }) =>
  urgentUnsent > 0 || handoffsIn(id).some(({ problem, writing }) => problem && writing.urgent);

addEventListener("beforeunload", (event) => {
  if (handoffs.size > 0) event.preventDefault();
});
