// What the user is writing. The device's process keeps it, encrypted: whatever a browser stores
// reaches the disk as plain text.

import * as api from "./api.js";
import { redraw, state } from "./state.js";

const FILE_BYTES = 25 * 1024 * 1024;
const TYPING_PAUSE_MS = 250;

/** @typedef {{ kind: CitationKind, index: number, sender: Person, text: string, current?: Excerpt, disowned: boolean }} Cited */
/** @typedef {{ text: string, urgent: boolean, strict: boolean, cites?: Cited, files: File[] }} Writing */

/** @typedef {Omit<Writing, "files"> & { files?: { key: string, name: string, type: string, size: number }[] }} KeptWriting */

/** What the device keeps each file under. @type {WeakMap<File, string>} */
const fileKeys = new WeakMap();

/** @param {File} file */
function keyOf(file) {
  const key = fileKeys.get(file) ?? crypto.randomUUID();
  fileKeys.set(file, key);
  return key;
}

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
  #message = blank();
  /** @type {Writing | undefined} */
  #correction;
  #api;
  #kept = "";
  /** @type {Set<File>} */
  #keptFiles = new Set();
  /** @type {number | undefined} */
  #pause;
  /** @type {Promise<unknown>} */
  #saves = Promise.resolve();

  /** @param {string} id */
  constructor(id) {
    this.#api = api.conversation(id);
  }

  /** @param {string} kept what was last saved */
  async restore(kept) {
    /** @type {{ message: KeptWriting, correction?: KeptWriting }} */
    const { message, correction } = JSON.parse(kept);
    this.#message = await this.#withFiles(message);
    this.#correction = correction && (await this.#withFiles(correction));
    this.#kept = kept;
  }

  /** @param {KeptWriting} writing @returns {Promise<Writing>} */
  async #withFiles(writing) {
    const files = [];
    for (const { key, name, type, size } of writing.files ?? []) {
      const bytes = await this.#api.draftFile(key).catch(() => undefined);
      if (bytes?.size === size) {
        const file = new File([bytes], name, { type });
        fileKeys.set(file, key);
        this.#keptFiles.add(file);
        files.push(file);
      } else {
        state.problem = `${name} is no longer attached to your draft. Attach it again.`;
      }
    }
    return { ...blank(), ...writing, files };
  }

  get #files() {
    return [...this.#message.files, ...(this.#correction?.files ?? [])];
  }

  get #unkeptFiles() {
    return this.#files.filter((file) => !this.#keptFiles.has(file));
  }

  /** @returns {Readonly<Writing>} */
  get writing() {
    return this.#correction ?? this.#message;
  }

  /** Whether closing the page now would lose something. */
  get atRisk() {
    return this.#unkeptFiles.length > 0 || (state.link !== "up" && this.#toKeep() !== this.#kept);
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
    this.#saves = this.#saves.then(() => this.saveNow()).then(() => this.#saveFiles());
  }

  async saveNow() {
    const text = this.#toKeep();
    if (text === this.#kept) return;
    const files = this.#files;
    this.#keptFiles = new Set(files.filter((file) => this.#keptFiles.has(file)));
    await this.#api.keepDraft(text, files.map(keyOf)).then(
      () => (this.#kept = text),
      () => {},
    );
  }

  async #saveFiles() {
    for (const file of this.#unkeptFiles)
      await this.#api.keepDraftFile(keyOf(file), file).then(
        () => this.#keptFiles.add(file),
        () => {},
      );
  }

  #toKeep() {
    if (!this.#correction && !this.#message.text && this.#files.length === 0) return "";
    return JSON.stringify({ message: this.#message, correction: this.#correction }, (_, value) =>
      value instanceof File
        ? { key: keyOf(value), name: value.name, type: value.type, size: value.size }
        : value,
    );
  }
}

/** @type {Map<string, Draft>} */
const drafts = new Map();

export async function restoreDrafts() {
  for (const [id, kept] of Object.entries(await api.device.drafts()))
    await draftFor(id).restore(kept);
}

export const saveDraftsNow = () =>
  Promise.all([...drafts.values()].map((draft) => draft.saveNow()));

export const saveDrafts = () => drafts.forEach((draft) => draft.save());

/** @param {string} id */
export function draftFor(id) {
  const draft = drafts.get(id) ?? new Draft(id);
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
