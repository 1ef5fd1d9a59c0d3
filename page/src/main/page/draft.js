// What the user has written and the device has yet to take as a message. The device keeps it,
// encrypted, and every tab follows what is kept there.

import * as api from "./api.js";
import { newId } from "./ids.js";
import { hasUnstoredFiles, isBeingStored, pick, storeFiles, unpick } from "./picked-files.js";
import { explain } from "./problems.js";
import { isAtLevelTwo, redraw, state } from "./state.js";
import { forgetUnstored, noteUnstored, unstored } from "./unstored.js";
import { newestPart } from "./wards.js";

const FILE_BYTES = 25 * 1024 * 1024;
const TYPING_PAUSE_MS = 250;
/** A message that the device takes sooner is not drawn on its way there. */
const SLOW_MS = 200;

/** @typedef {Excerpt & { kind: CitationKind }} Cited */

/**
 * @typedef {object} Writing
 * @property {string} id That of its send. Each change makes a new one, so the same words go once from any tab.
 * @property {string} text
 * @property {boolean} urgent
 * @property {AlertTerms} [alert] Counts only while it is urgent.
 * @property {boolean} strict
 * @property {PickedFile[]} files
 * @property {Cited} [cites]
 * @property {Person[]} [mentions] Those chosen from the list, some of whom may have been deleted again.
 * @property {Patient | null} [patient] The user's own choice, which for a correction may be nobody.
 * @property {Patient | null} [under] The patient under whom it was written: the conversation's then, or that of a cancelled reply. Null if none.
 * @property {Pick<Latest, "text" | "urgent"> & Partial<Latest>} [original] What a correction began as.
 * @property {boolean} [dropsFile] Whether a correction withdraws the original's file.
 * @property {boolean} [aside] Whether the user turned from it, so that only they bring it back.
 * @property {boolean} [sent] Whether Send has been pressed.
 * @property {boolean} [cutShort] Whether the page closed before it was stored, so that this is only what had been kept before.
 * @property {string} [problem] Why the device did not take it.
 */

/** @returns {Writing} */
const blank = () => ({ id: newId(), text: "", urgent: false, strict: false, files: [] });

/** The file that a correction takes over from its original. @param {Writing} writing */
export const inheritedFile = ({ original, dropsFile, files }) =>
  dropsFile || files.length > 0 ? undefined : original?.file;

/** @param {Writing} writing */
export const isBlank = (writing) =>
  !writing.text.trim() && writing.files.length === 0 && !inheritedFile(writing);

/** Deleting a name ends its mention. One that a program made without the name goes on. @param {Writing} writing */
export function mentionedIn({ text, mentions = [], original }) {
  const unnamed = original?.mentions?.filter(({ name }) => !original.text.includes(`@${name}`)) ?? [];
  return mentions.filter(({ user, name }) => text.includes(`@${name}`) || unnamed.some((it) => it.user === user));
}

/** That of the version which stands. @param {Excerpt} [excerpt] */
export const patientIn = (excerpt) => (excerpt?.withdrawn ? undefined : (excerpt?.current ?? excerpt)?.patient);

/** Whom it is about: this is what the box shows, and what is sent. @param {Writing} writing @param {Patient} [ofConversation] */
export function patientOf({ patient, original, cites, under }, ofConversation) {
  if (patient !== undefined) return patient ?? undefined;
  if (original) return original.patient;
  return patientIn(cites) ?? (under === undefined ? ofConversation : (under ?? undefined));
}

/** @param {Patient} [one] @param {Patient} [other] */
export const isSamePatient = (one, other) => one?.name === other?.name && one?.number === other?.number;

/** The first line keeps its indent, as the others do. @param {string} text */
const withoutBlankEnds = (text) => text.trimEnd().replace(/^\s*\n/, "");

/** @param {Writing} writing */
export function correctsNothing(writing) {
  const { original, text, urgent, files, dropsFile } = writing;
  /** @param {Person[]} people */
  const logins = (people = []) => `${people.map(({ user }) => user).sort()}`;
  return (
    original !== undefined &&
    isSamePatient(patientOf(writing), original.patient) &&
    logins(mentionedIn(writing)) === logins(original.mentions) &&
    withoutBlankEnds(text) === withoutBlankEnds(original.text) &&
    urgent === original.urgent &&
    files.length === 0 &&
    !dropsFile
  );
}

/** By key, the last changed last. @type {Map<string, Draft>} */
const drafts = new Map();
/** Of the device's drafts, as this tab knows them. */
let revision = -1;

/** @type {Promise<unknown>} */
let queue = Promise.resolve();
let queued = 0;

/** So that messages keep their order, and no older text overwrites a newer. @param {() => Promise<unknown>} call */
function inTurn(call) {
  const run = () => call().finally(() => queued--);
  // At once if it can be, so that a message does not wait for the page to be drawn.
  const done = queued++ === 0 ? run() : queue.then(run);
  queue = done.catch(() => {});
  return done;
}

/** @type {(conversation: string, doubtful: boolean) => void} */
let onUnsent = () => {};

/** @param {typeof onUnsent} listener hears of each message that the device does not take, or may not have taken */
export function whenUnsent(listener) {
  onUnsent = listener;
}

/** A change that is the only one since this tab last heard need not be fetched back. @param {DraftChange} change */
function noteOwn(change) {
  if (change.revision === revision + 1) revision++;
}

export class Draft {
  /** @type {Readonly<Writing>} */
  writing = blank();
  /** While this tab is giving it to the device. @type {"quick" | "slow" | undefined} */
  delivery;
  /** Whether the device may have taken it, or may yet. That ends when it answers a save. */
  doubtful = false;
  #kept = "";
  /** @type {number | undefined} */
  #pause;

  /** @param {string} conversation */
  constructor(conversation, key = newId()) {
    this.conversation = conversation;
    this.key = key;
  }

  /** Whether anything of the user's own is in it. */
  get matters() {
    const { sent, original, patient, urgent, strict, cites, cutShort } = this.writing;
    if (cutShort) return true;
    if (isBlank(this.writing)) return !original && Boolean(patient || urgent || strict || cites?.patient);
    return sent === true || !correctsNothing(this.writing);
  }

  get isKept() {
    return this.#toKeep() === this.#kept;
  }

  /** @param {Partial<Writing>} changes */
  change(changes) {
    this.writing = { ...this.writing, ...changes, id: newId() };
    this.#pinPatient();
    drafts.delete(this.key);
    drafts.set(this.key, this);
    clearTimeout(this.#pause);
    this.#pause = setTimeout(() => this.save(), TYPING_PAUSE_MS);
    redraw();
  }

  discard() {
    this.writing.files.forEach(unpick);
    this.writing = blank();
    this.save();
    redraw();
  }

  /** @param {Iterable<File>} offered */
  attach(offered) {
    const files = pickAll(offered, (file) => this.writing.sent || this.detach(file));
    this.change({ files: [...this.writing.files, ...files] });
    this.save();
  }

  /** @param {PickedFile} file */
  detach(file) {
    unpick(file);
    if (this.writing.files.some(({ key }) => key === file.key))
      this.change({ files: this.writing.files.filter(({ key }) => key !== file.key) });
  }

  /** @param {string} to the part on screen @param {Seen} seen */
  async send(to, seen) {
    if (!this.writing.sent) this.#pinPatient();
    this.writing = { ...this.writing, sent: true, problem: undefined };
    this.delivery = "quick";
    const slowness = setTimeout(() => {
      this.delivery = "slow";
      redraw();
    }, SLOW_MS);
    redraw();
    const { writing } = this;
    noteUnstored({ key: this.key, conversation: to, id: writing.id, urgent: writing.urgent });
    await inTurn(() => this.#deliver(writing, to, seen));
    clearTimeout(slowness);
    this.delivery = undefined;
    this.save();
    redraw();
    if (this.writing.problem) onUnsent(to, this.doubtful);
  }

  /** For one on which Send was pressed in a page that has closed. The device says whether it took it. @param {import("./unstored.js").Unstored} send */
  async takeUp({ id, urgent }) {
    const cutShort = this.writing.id !== id || this.writing.cutShort;
    this.writing = { ...this.writing, id, urgent, sent: true, cutShort };
    drafts.set(this.key, this);
    [this.delivery, this.doubtful] = ["quick", true];
    await inTurn(() => this.saveNow());
    this.delivery = undefined;
    redraw();
  }

  /** A save that fails is made again later. */
  save() {
    if (!this.delivery) void inTurn(async () => this.delivery || this.saveNow());
  }

  async saveNow() {
    const contents = this.#toKeep();
    if (contents === this.#kept && !this.doubtful) return;
    const { writing } = this;
    const { id, files } = writing;
    const change = await api
      .conversation(this.conversation)
      .keepDraft({ draft: this.key, id, contents, files })
      .catch(() => undefined);
    if (!change) return;
    noteOwn(change);
    if (writing === this.writing) forgetUnstored(this.key);
    this.#kept = change.kept ? contents : "";
    if (contents && !change.kept && this.writing.id === id) this.writing = blank();
    if (this.doubtful && this.writing.problem) onUnsent(newestPart(this.conversation), false);
    this.doubtful = false;
    void storeFiles(files);
    if (!change.kept || this.writing.sent) redraw();
  }

  /** Takes what the device keeps, unless this tab has something newer. @param {string} contents */
  follow(contents) {
    if (contents === this.#kept) return;
    const followed = this.isKept;
    this.#kept = contents;
    if (!followed) return;
    this.writing = { ...blank(), ...JSON.parse(contents || "{}") };
    // An earlier release cited only within the draft's own part.
    if (this.writing.cites) this.writing.cites.conversation ??= this.conversation;
    // Nor did it note its patient, who need not be the conversation's now.
    if (this.writing.under === undefined && !isBlank(this.writing)) this.writing = { ...this.writing, under: null };
    // What an earlier release kept has no id, and is kept again with one.
    if (!this.isKept) this.save();
  }

  /** @param {Writing} writing @param {string} to @param {Seen} seen */
  async #deliver(writing, to, seen) {
    const { id, text, urgent, alert, strict, cites, files, dropsFile } = writing;
    try {
      const change = await api.conversation(to).send({
        id,
        draft: this.key,
        text: withoutBlankEnds(text),
        urgent,
        alert,
        strict,
        files,
        mentions: mentionedIn(writing),
        patient: isAtLevelTwo() ? patientOf(writing) : undefined,
        cites: cites && {
          kind: cites.kind,
          conversation: cites.conversation,
          index: cites.index,
          dropsFile,
          after: writing.original?.after,
          keepsMentions: !writing.original?.mentions,
          givesPatient: writing.patient === undefined,
          patient: patientIn(cites),
        },
        ...seen,
      });
      noteOwn(change);
      forgetUnstored(this.key);
      [this.writing, this.#kept] = [blank(), ""];
      this.doubtful = false;
      drafts.delete(this.key);
      void storeFiles(files);
    } catch (error) {
      this.doubtful ||= !(error instanceof api.ApiError && error.isRefusal);
      this.writing = { ...writing, problem: explain(error) };
    }
  }

  /** Words stay with the patient under whom they were begun, whatever becomes of the title. */
  #pinPatient() {
    const { under = state.conversations.get(newestPart(this.conversation))?.patient ?? null } = this.writing;
    this.writing = { ...this.writing, under: isBlank(this.writing) ? undefined : under };
  }

  #toKeep() {
    return this.matters ? JSON.stringify(this.writing) : "";
  }
}

/** Says which are too large, and leaves those out. @param {Iterable<File>} offered @param {(file: PickedFile) => unknown} [onLost] */
export function pickAll(offered, onLost) {
  const all = [...offered];
  const tooLarge = all.filter((file) => file.size > FILE_BYTES).map((file) => file.name);
  state.problem =
    tooLarge.length > 0
      ? `Not attached, since a file cannot be larger than 25 MB: ${tooLarge.join(", ")}`
      : "";
  return all
    .filter((file) => file.size <= FILE_BYTES)
    .map((file) => {
      const picked = pick(file, (why) => {
        state.problem = why;
        onLost?.(picked);
        redraw();
      });
      return picked;
    });
}

async function fetchDrafts() {
  const kept = await api.device.drafts();
  revision = kept.revision;
  for (const { key, conversation } of kept.all)
    if (!drafts.has(key)) drafts.set(key, new Draft(conversation, key));
  for (const draft of drafts.values())
    draft.follow(kept.all.find(({ key }) => key === draft.key)?.contents ?? "");
  redraw();
  return kept.all;
}

/** Each time that the page has reached the device. */
export const loadDrafts = () =>
  inTurn(async () => {
    const isFirst = revision < 0;
    const all = await fetchDrafts();
    for (const { key, lackingFiles } of isFirst ? all : []) dropLacking(drafts.get(key), lackingFiles);
    saveDrafts();
  });

/** Once the page knows its user. */
export function takeUpUnstored() {
  for (const send of unstored()) void (drafts.get(send.key) ?? new Draft(send.conversation, send.key)).takeUp(send);
}

/** @param {Draft | undefined} draft @param {string[]} lacking */
function dropLacking(draft, lacking) {
  for (const file of draft?.writing.files ?? []) {
    if (!lacking.includes(file.key) || isBeingStored(file.key)) continue;
    state.problem = `${file.name} is no longer attached to your draft. Attach it again.`;
    draft?.detach(file);
  }
}

/** @param {number} latest the device's revision */
export function followDrafts(latest) {
  if (latest > revision) inTurn(async () => latest > revision && fetchDrafts()).catch(() => {});
}

export function saveDrafts() {
  for (const draft of drafts.values()) if (!draft.isKept || draft.doubtful) draft.save();
  void storeFiles([]);
}

/** For a page that is going, and gets no later turn. */
export const saveDraftsNow = () => Promise.all([...drafts.values()].map((draft) => draft.saveNow()));

/** Those of all its parts that hold anything, the last changed last. @param {string} id its newest part */
export const draftsIn = (id) =>
  [...drafts.values()].filter((draft) => newestPart(draft.conversation) === id && draft.matters);

/** Whether closing the page now would lose something. */
export const isAnythingAtRisk = () =>
  hasUnstoredFiles() ||
  [...drafts.values()].some((draft) => !draft.isKept && (draft.writing.sent || state.link !== "up"));

addEventListener("beforeunload", (event) => isAnythingAtRisk() && event.preventDefault());
for (const leaving of ["beforeunload", "pagehide"]) addEventListener(leaving, saveDraftsNow);
