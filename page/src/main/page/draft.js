// What the user is writing. The device's process keeps it, encrypted: whatever a browser stores
// reaches the disk as plain text.

import * as api from "./api.js";
import { redraw, state } from "./state.js";

const FILE_BYTES = 25 * 1024 * 1024;
const TYPING_PAUSE_MS = 250;

/** @typedef {{ kind: CitationKind, index: number, sender: Person, text: string, current?: Excerpt, disowned: boolean }} Cited */
/** @typedef {{ text: string, urgent: boolean, strict: boolean, cites?: Cited, files: File[] }} Writing */

/** @returns {Writing} */
const blank = () => ({ text: "", urgent: false, strict: false, files: [] });

/** @param {Writing} writing */
export const isBlank = ({ text, files }) => !text.trim() && files.length === 0;

/** @param {Row} row @returns {Omit<Cited, "kind">} */
export const citationOf = ({ index, sender, text, file, current, disowned }) => ({
  index,
  sender,
  text: text || (file?.name ?? ""),
  current,
  disowned,
});

/** One conversation's composer. A correction is written apart, so neither text can stray into the other. */
export class Draft {
  #message;
  /** @type {Writing | undefined} */
  #correction;
  #api;
  #kept;
  /** @type {number | undefined} */
  #pause;
  /** @type {Promise<unknown>} */
  #saves = Promise.resolve();

  /** @param {string} id @param {string} kept what was last saved */
  constructor(id, kept) {
    /** @type {{ message?: Writing, correction?: Writing }} */
    const { message, correction } = kept ? JSON.parse(kept) : {};
    this.#message = { ...blank(), ...message };
    this.#correction = correction && { ...blank(), ...correction };
    this.#api = api.conversation(id);
    this.#kept = kept;
  }

  /** @returns {Readonly<Writing>} */
  get writing() {
    return this.#correction ?? this.#message;
  }

  /** Whether closing the page now would lose something. */
  get atRisk() {
    const files = this.#message.files.length + (this.#correction?.files.length ?? 0);
    return files > 0 || (state.link !== "up" && this.#toKeep() !== this.#kept);
  }

  /** @param {Partial<Writing>} changes */
  change(changes) {
    Object.assign(this.writing, changes);
    clearTimeout(this.#pause);
    this.#pause = setTimeout(() => this.save(), TYPING_PAUSE_MS);
    redraw();
  }

  /** @param {Omit<Cited, "kind">} original */
  replyTo(original) {
    this.#correction = undefined;
    this.change({ cites: { ...original, kind: "reply" } });
  }

  /** @param {Omit<Cited, "kind">} original @param {string} text @param {boolean} urgent */
  correct(original, text, urgent) {
    if (this.#correction?.cites?.index === original.index) return;
    this.#correction = blank();
    this.change({ text, urgent, cites: { ...original, kind: "correction" } });
  }

  stopCiting() {
    if (this.#correction) this.#correction = undefined;
    else this.#message.cites = undefined;
    this.change({});
  }

  /** @param {Iterable<File>} picked */
  attach(picked) {
    const files = [...picked];
    const tooLarge = files.filter((file) => file.size > FILE_BYTES);
    if (tooLarge.length > 0)
      state.problem = `Not attached, since a file cannot be larger than 25 MB: ${tooLarge.map((file) => file.name).join(", ")}`;
    this.change({
      files: [...this.writing.files, ...files.filter((file) => !tooLarge.includes(file))],
    });
  }

  /** @param {File} file */
  detach(file) {
    this.change({ files: this.writing.files.filter((each) => each !== file) });
  }

  /** Empties the composer, and gives what was in it. */
  take() {
    const { writing } = this;
    if (this.#correction) this.#correction = undefined;
    else this.#message = blank();
    // At once, or a reload would offer an order that has already gone.
    this.save();
    redraw();
    return writing;
  }

  /** In turn, so that an older text cannot overwrite a newer. A failed save is made again later. */
  save() {
    this.#saves = this.#saves.then(() => this.saveNow());
  }

  async saveNow() {
    const text = this.#toKeep();
    if (text === this.#kept) return;
    await this.#api.keepDraft(text).then(
      () => (this.#kept = text),
      () => {},
    );
  }

  #toKeep() {
    if (!this.#correction && !this.#message.text) return "";
    const both = { message: this.#message, correction: this.#correction };
    return JSON.stringify(both, (key, value) => (key === "files" ? undefined : value));
  }
}

/** @type {Map<string, Draft>} */
const drafts = new Map();

export async function restoreDrafts() {
  for (const [id, kept] of Object.entries(await api.device.drafts()))
    drafts.set(id, new Draft(id, kept));
}

export const saveDraftsNow = () =>
  Promise.all([...drafts.values()].map((draft) => draft.saveNow()));

export const saveDrafts = () => drafts.forEach((draft) => draft.save());

/** @param {string} id */
export function draftFor(id) {
  const draft = drafts.get(id) ?? new Draft(id, "");
  drafts.set(id, draft);
  return draft;
}

/** What the list shows of a conversation's draft, if it has one. @param {string} id */
export function draftPreview(id) {
  const writing = drafts.get(id)?.writing;
  return writing?.text.trim() || writing?.files[0]?.name;
}

addEventListener("beforeunload", (event) => {
  if ([...drafts.values()].some((draft) => draft.atRisk)) event.preventDefault();
});
// A page that is going gets no later turn.
for (const leaving of ["beforeunload", "pagehide"])
  addEventListener(leaving, () => drafts.forEach((draft) => void draft.saveNow()));
