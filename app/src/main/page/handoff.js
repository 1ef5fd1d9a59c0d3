// Messages on their way from the page to the device's outbox.

/** @import { Writing } from "./draft.js" */
import * as api from "./api.js";
import { draftFor } from "./draft.js";
import { alertAboutUnsent } from "./notifications.js";
import { explain, redraw } from "./state.js";

/** Of every conversation, oldest first. @type {Set<Handoff>} */
export const handoffs = new Set();

/** Each keeps the order in which things were sent, and no text waits for a file. */
const queues = { text: Promise.resolve(), files: Promise.resolve() };

export class Handoff {
  /** Chosen here, so that repeating a call whose answer was lost cannot post twice. */
  id = crypto.randomUUID().replaceAll("-", "");
  /** "doubtful" if the device may have taken it. @type {"uploading" | "handing" | "failed" | "doubtful"} */
  stage = "handing";
  problem = "";
  #api;
  #abort = new AbortController();
  /** @type {string | undefined} */
  #upload;

  /** @param {string} conversation @param {Writing} writing with one file at most */
  constructor(conversation, writing) {
    this.conversation = conversation;
    this.writing = writing;
    this.#api = api.conversation(conversation);
  }

  /** @param {Seen} seen */
  start(seen) {
    const [file] = this.writing.files;
    const queue = file ? "files" : "text";
    this.stage = file && !this.#upload ? "uploading" : "handing";
    this.problem = "";
    handoffs.add(this);
    queues[queue] = queues[queue].then(() => this.#deliver(seen));
    redraw();
  }

  drop() {
    this.#abort.abort();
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
    try {
      if (files[0]) this.#upload ??= await this.#api.upload(files[0], this.#abort.signal);
      this.#abort.signal.throwIfAborted();
      this.stage = "handing";
      redraw();
      await this.#api.send({
        id: this.id,
        text: withoutBlankEnds(text),
        urgent,
        strict,
        ...seen,
        cites: cites && { kind: cites.kind, index: cites.index },
        upload: this.#upload,
      });
      this.drop();
    } catch (error) {
      if (!this.#abort.signal.aborted) this.#fail(error);
    }
  }

  /** @param {unknown} error */
  #fail(error) {
    const refused = error instanceof api.ApiError && error.status >= 400 && error.status < 500;
    this.stage = this.stage === "uploading" || refused ? "failed" : "doubtful";
    if (refused) this.#upload = undefined;
    this.problem = explain(error);
    alertAboutUnsent(this.conversation);
    redraw();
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
