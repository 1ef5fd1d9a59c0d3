/** @import { Writing } from "./draft.js" */
import * as api from "./api.js";
import { Draft, draftsIn, isBlank, patientIn, patientOf } from "./draft.js";
import { redraw, state } from "./state.js";
import { newestPart } from "./wards.js";

/** @param {string} conversation @param {Row} row @returns {Excerpt} */
export const excerptOf = (conversation, { index, sender, at, text, file, current, disowned, withdrawn, patient, cautions }) => ({
  conversation,
  index,
  sender,
  at,
  text: text || (file?.name ?? ""),
  current,
  disowned,
  withdrawn,
  patient,
  doubts: cautions.flatMap(({ brief }) => brief ?? []),
});

/** @param {Draft} draft */
const isCorrection = ({ writing }) => writing.cites?.kind === "correction";

/** @param {Latest} latest @returns {Partial<Writing>} */
const basedOn = ({ standing, ...original }) => ({ original, cites: { ...standing, kind: "correction" } });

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
    const setAside = this.setAside.filter(({ writing }) => !writing.aside);
    const wanted = [setAside.findLast((draft) => !isCorrection(draft)), setAside.at(-1)];
    if (this.isIdle) for (const draft of wanted) if (draft) this.turnTo(draft);
  }

  /** @param {Draft} draft */
  turnTo(draft) {
    const { sent, aside } = draft.writing;
    if (sent || aside) draft.change({ sent: undefined, problem: undefined, aside: undefined, cutShort: undefined });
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
  correct(latest) {
    const { standing, text, urgent, mentions } = latest;
    const begun = [this.draft, ...this.setAside].find((draft) => {
      const { cites, original } = draft.writing;
      const isSame = cites?.conversation === standing.conversation && cites.index === standing.index;
      return isCorrection(draft) && isSame && `${original?.after ?? []}` === `${latest.after}`;
    });
    const draft = begun ?? new Draft(this.ward);
    if (!begun) draft.change({ text, urgent, mentions, ...basedOn(latest) });
    this.turnTo(draft);
  }

  /**
   * Puts what was not sent back in the box as its bubble showed it. A correction is now of the
   * version that stands, which the box quotes.
   * @param {Draft} draft @param {{ conversation: string, index: number }} [corrected]
   */
  async edit(draft, corrected) {
    const latest = corrected && (await api.conversation(corrected.conversation).latest(corrected.index));
    const { cites } = draft.writing;
    if (cites?.kind === "reply") {
      const answered = await api.conversation(cites.conversation).excerpt(cites.index).catch(() => cites);
      draft.change({ cites: { ...answered, kind: "reply" } });
    }
    const { writing } = draft;
    const patient = patientOf(writing);
    if (latest?.withdrawn) {
      draft.change({ patient, cites: undefined, original: undefined });
      state.problem = "You withdrew the message that this corrected. If you send this, it is a new message.";
    } else if (latest) {
      draft.change({ patient: patient ?? null, urgent: writing.urgent || latest.urgent, ...basedOn(latest) });
    }
    this.turnTo(draft);
  }

  /** As stopCiting, for a key that is easily pressed: a correction is only set aside. */
  stepBack() {
    if (!isCorrection(this.draft)) return this.stopCiting();
    this.draft.change({ aside: true });
    this.#correction = undefined;
    redraw();
  }

  stopCiting() {
    const { draft } = this;
    const { cites, under } = draft.writing;
    if (isCorrection(draft)) draft.discard();
    else if (cites) draft.change({ cites: undefined, under: patientIn(cites) ?? under });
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
