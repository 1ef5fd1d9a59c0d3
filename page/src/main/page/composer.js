/** @import { Writing } from "./draft.js" */
import { Draft, draftsIn, isBlank } from "./draft.js";
import { redraw } from "./state.js";
import { newestPart } from "./wards.js";

/** @param {string} conversation @param {Row} row @returns {Excerpt} */
export const excerptOf = (conversation, { index, sender, at, text, file, current, disowned, withdrawn, cautions }) => ({
  conversation,
  index,
  sender,
  at,
  text: text || (file?.name ?? ""),
  current,
  disowned,
  withdrawn,
  doubts: cautions.flatMap(({ brief }) => brief ?? []),
});

/** @param {Draft} draft */
const isCorrection = ({ writing }) => writing.cites?.kind === "correction";

/**
 * Which of a conversation's drafts this tab is writing in. A correction is written apart from the
 * message beneath it, so neither text can stray into the other, and none is ever replaced.
 */
export class Composer {
  #conversation;
  #message;
  /** @type {Draft | undefined} */
  #correction;

  /** @param {string} conversation */
  constructor(conversation) {
    this.#conversation = conversation;
    this.#message = new Draft(conversation);
  }

  /** The newest part of its conversation. */
  get ward() {
    return newestPart(this.#conversation);
  }

  get draft() {
    // Another tab may have sent or discarded either.
    if (this.#correction && (this.#correction.writing.sent || !isCorrection(this.#correction)))
      this.#correction = undefined;
    if (this.#message.writing.sent || isCorrection(this.#message))
      this.#message = new Draft(this.ward);
    return this.#correction ?? this.#message;
  }

  get isIdle() {
    const { writing } = this.draft;
    return isBlank(writing) && !writing.cites;
  }

  /** The conversation's other drafts: those that I turned from, and those of other tabs. */
  get setAside() {
    const { draft } = this;
    return draftsIn(this.ward).filter((each) => each !== draft && !each.writing.sent);
  }

  /** As the conversation is opened. */
  takeUpLatest() {
    const { setAside } = this;
    const wanted = [setAside.findLast((draft) => !isCorrection(draft)), setAside.at(-1)];
    if (this.isIdle) for (const draft of wanted) if (draft) this.turnTo(draft);
  }

  /** @param {Draft} draft */
  turnTo(draft) {
    if (draft.writing.sent) draft.change({ sent: undefined, problem: undefined });
    if (isCorrection(draft)) this.#correction = draft;
    else [this.#message, this.#correction] = [draft, undefined];
    redraw();
  }

  /** @param {string} part @param {Row} row */
  replyTo(part, row) {
    this.#correction = undefined;
    this.draft.change({ cites: { ...excerptOf(part, row), kind: "reply" } });
  }

  /** @param {Latest} latest */
  correct({ standing, text, urgent, file, patient }) {
    const begun = [this.draft, ...this.setAside].find((draft) => {
      const { cites } = draft.writing;
      const isSame = cites?.conversation === standing.conversation && cites.index === standing.index;
      return isCorrection(draft) && isSame;
    });
    const draft = begun ?? new Draft(this.ward);
    /** @type {Partial<Writing>} */
    const start = { text, urgent, original: { text, urgent, file, patient } };
    if (!begun) draft.change({ ...start, cites: { ...standing, kind: "correction" } });
    this.turnTo(draft);
  }

  /** As stopCiting, for a key that is easily pressed: a correction is only set aside. */
  stepBack() {
    if (isCorrection(this.draft)) this.#correction = undefined;
    else this.stopCiting();
    redraw();
  }

  stopCiting() {
    const { draft } = this;
    if (isCorrection(draft)) draft.discard();
    else if (draft.writing.cites) draft.change({ cites: undefined });
  }
}

/** @type {Composer[]} */
const composers = [];

/** One for all the parts of a conversation, so that a restore leaves the box as it is. @param {string} id */
export function composerFor(id) {
  const composer = composers.find(({ ward }) => ward === newestPart(id)) ?? new Composer(id);
  if (!composers.includes(composer)) composers.push(composer);
  return composer;
}
