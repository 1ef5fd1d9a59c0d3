/** @import { Draft } from "./draft.js" */
import * as api from "./api.js";
import { composerFor, excerptOf } from "./composer.js";
import { Downloads } from "./downloads.js";
import { correctsNothing, draftsIn, isBlank } from "./draft.js";
import { EarlierPart } from "./earlier-part.js";
import { Readers } from "./readers.js";
import { Sight } from "./sight.js";
import { explain } from "./problems.js";
import { attempt, redraw, state } from "./state.js";
import { Viewport } from "./viewport.js";
import { newestPart } from "./wards.js";

const SLOW_MS = 400;
const STEP = 60;
/** No row is lower. */
const ROW_PX = 30;
const SHED = STEP / 3;
/** However long the history, the document holds the rows of this many entries at most. */
const WINDOW = 4 * STEP;
/** With a first unread message further back, it opens at the newest: all that follows a row is first read for corrections. */
const CATCH_UP = 10_000;

/** So many entries are drawn first. The viewport then asks for those around them. */
const screenful = () => Math.min(STEP, Math.ceil(innerHeight / ROW_PX));

/** One chain's rows on screen. @typedef {OpenConversation | EarlierPart} Part */

/**
 * The conversation on screen: a window that slides over its chain. While a load is under way the
 * chain grows, the user scrolls and tabs change, so what to keep is decided when its rows arrive.
 */
export class OpenConversation {
  /** @type {Row[]} */
  rows = [];
  /** Oldest first, and only while the window begins at index 0. @type {EarlierPart[]} */
  earlier = [];
  /** @type {Detail | undefined} */
  detail;
  /** Why the window could not be loaded, if it could not. */
  trouble = "";
  /** Whether a load has been under way for long enough to say so. */
  slow = false;
  from = 0;
  through = -1;
  /** Whether the window takes in new entries as they come. */
  following = true;
  /** From when the tab is hidden until it shows where the user left off. Nothing counts as seen. */
  away = document.hidden;
  #openAt;
  #termsBefore;
  #leftAtBottom = true;
  #catchUps = 0;
  /** @type {Promise<unknown>} */
  #loads = Promise.resolve();
  #waiting = new Set();

  /**
   * @param {string} id @param {number} [index] the message to open at
   * @param {OpenConversation} [before] what was on screen until now
   */
  constructor(id, index, before) {
    this.id = id;
    this.api = api.conversation(id);
    this.composer = composerFor(id);
    if (before?.composer === this.composer) this.#termsBefore = before.terms;
    else this.composer.takeUpLatest();
    this.downloads = new Downloads(this);
    this.readers = new Readers(this);
    this.viewport = new Viewport(this);
    this.sight = new Sight(this);
    this.newAfter = Infinity;
    this.#openAt = index;
    /** Whether the user came on purpose to a part from before a restore. */
    this.looksBack = newestPart(id) !== id;
    this.refresh();
  }

  get summary() {
    return /** @type {Summary} */ (state.conversations.get(this.id));
  }

  /**
   * What decides whether I can write. Until a new part has its members, that is the detail of the
   * part that was on screen, so that the box is never taken from under someone's fingers.
   * @returns {Detail | undefined}
   */
  get terms() {
    return this.detail?.members.length ? this.detail : (this.#termsBefore ?? this.detail);
  }

  get membership() {
    return this.terms?.members.find(({ person }) => person.user === state.me.user);
  }

  get canWrite() {
    const { terms } = this;
    const ended = terms?.standing.state === "forked" || terms?.waitingFor.includes("SUCCESSOR");
    return this.membership !== undefined && !ended;
  }

  /** The conversation in which one of this one's admins has continued it. */
  get successor() {
    const admins = this.detail?.members.filter(({ admin }) => admin) ?? [];
    return [...state.conversations.values()].find(
      ({ continues }) =>
        continues?.conversation === this.id &&
        admins.some(({ person }) => person.user === continues.founder),
    );
  }

  /** What came in the user's absence must not scroll by unread. */
  get holdsStill() {
    return this.away || this.#catchUps > 0;
  }

  /** The stretch from the first unread message to the top of the screen, if it begins above that. */
  get unreadAbove() {
    const { firstVisible, hiddenOfFirst } = this.viewport;
    const cutOff = !this.sight.hasTopOf(firstVisible, hiddenOfFirst);
    const last = cutOff ? firstVisible : firstVisible - 1;
    for (const { from, through } of this.summary.unreadSpans) {
      for (let index = from; index <= Math.min(through, last); index++)
        if (!this.sight.has(index)) return { from: index, through: last };
    }
    return undefined;
  }

  /** Whether whatever is unread is on screen, or is about to be. */
  get upToDate() {
    return !state.dialog && this.viewport.watchingEnd && !this.viewport.missed;
  }

  /** @returns {boolean} */
  get hasOlder() {
    const { from, detail } = this.earlier[0] ?? this;
    return from > 0 || state.conversations.has(detail?.earlier ?? "");
  }

  /** @param {string} id */
  shows(id) {
    return id === this.id || this.earlier.some((part) => part.id === id);
  }

  glimpses() {
    return this.viewport.glimpses();
  }

  close() {
    this.#dropEarlier();
    this.readers.stop();
    this.downloads.close();
    void this.sight.report();
  }

  /** Takes in whatever changed. A burst costs one request at a time, however many updates come. */
  refresh() {
    this.#enqueue("refresh", async () => {
      await this.#takeInChanges();
      for (const part of this.earlier) await part.reload();
    });
  }

  /** Reads the rows on screen again, though the chain has not changed. */
  reload() {
    this.#enqueue("reload", async () => {
      if (this.through < 0) return;
      const page = await this.api.page(this.from, this.through);
      this.#hold(page.from, page.through, page.rows, this.detail ?? page.detail);
    });
  }

  showNewest() {
    this.#enqueue("newest", () => this.#showNewest());
  }

  leave() {
    if (!this.away) this.#leftAtBottom = this.viewport.atBottom;
    this.away = true;
  }

  /** The tab is in front again: show where the user left off, not the end of what they missed. */
  resume() {
    this.#enqueue("resume", async () => {
      try {
        await this.#takeInChanges();
      } finally {
        this.away = document.hidden || this.#waiting.has("resume");
      }
      this.#markMissed(this.sight.newest, this.#leftAtBottom);
    });
  }

  /** The connection is back, and will bring whatever was sent during the outage. */
  async catchUp() {
    const seen = this.sight.newest;
    const { pinned } = this.viewport;
    this.#catchUps++;
    // If it fails, a banner or a panel says why.
    await this.api.catchUp().catch(() => {});
    this.#enqueue(Symbol("catch up"), async () => {
      try {
        await this.#takeInChanges();
      } finally {
        this.#catchUps--;
      }
      this.#markMissed(seen, pinned);
    });
  }

  /** @param {number} index */
  jumpTo(index) {
    this.#enqueue(`jump ${index}`, () => this.#show(index, true));
  }

  /** @param {number} index */
  showUnreadFrom(index) {
    this.newAfter = index - 1;
    this.#enqueue(`unread ${index}`, () => this.#show(index, false));
  }

  loadOlder() {
    this.#enqueue("older", async () => {
      const { detail } = this;
      if (!this.hasOlder || !detail) return;
      if (this.from === 0) return this.#loadEarlier();
      const page = await this.api.page(Math.max(0, this.from - STEP), this.from - 1);
      const through = Math.min(this.through, page.from + WINDOW - 1);
      this.following &&= through === this.through;
      // The detail stays, since it must agree with the newest rows.
      this.#hold(page.from, through, [...page.rows, ...this.rows], detail);
    });
  }

  loadNewer() {
    this.#enqueue("newer", async () => {
      if (!this.following) await this.#extend(STEP);
    });
  }

  /** What goes with a message: all that is on screen, of every part. @returns {Seen} */
  testify() {
    const earlier = this.earlier.map(({ id, sight }) => ({ conversation: id, saw: sight.testify().saw }));
    return { ...this.sight.testify(), earlier };
  }

  async send() {
    const { draft } = this.composer;
    if (isBlank(draft.writing)) return;
    state.problem = "";
    if (correctsNothing(draft.writing)) await attempt(() => this.#sendUnlessItStands(draft));
    else this.#send(draft);
  }

  /** @param {Draft} draft */
  #send(draft) {
    void draft.send(this.id, this.testify());
    this.newAfter = Infinity;
    this.showNewest();
  }

  /** Going back to the words that it began as is a change, if another version may have come since. @param {Draft} draft */
  async #sendUnlessItStands(draft) {
    const { id, cites } = draft.writing;
    if (!cites) return;
    const original = await api.conversation(cites.conversation).latest(cites.index);
    if (draft.writing.id !== id || draft.writing.sent) return;
    if (original.settled && correctsNothing({ ...draft.writing, original }))
      state.problem = "You have changed nothing, so no correction was sent.";
    else this.#send(draft);
  }

  /** Starts from what I last wrote of it, so that a withdrawn dose cannot come back. @param {string} part @param {number} index */
  async correct(part, index) {
    const latest = this.#latestOnScreen(part, index) ?? (await api.conversation(part).latest(index));
    if (latest.withdrawn) state.problem = "You have withdrawn that message.";
    else this.composer.correct(latest);
  }

  /** Known at once, so that the first keys go into the correction. @param {string} part @param {number} index @returns {Latest | undefined} */
  #latestOnScreen(part, index) {
    const row = [this, ...this.earlier].find(({ id }) => id === part)?.rows.find((each) => each.index === index);
    const isWriting =
      !this.detail ||
      this.detail.outgoing.some(({ cites }) => cites === "correction") ||
      draftsIn(this.composer.ward).some(({ delivery, writing }) => delivery && writing.cites?.kind === "correction");
    if (!row || isWriting) return undefined;
    if (row.current) return this.#latestOnScreen(row.current.conversation, row.current.index);
    const { text, urgent, file, patient, mentions, withdrawn } = row;
    return { standing: excerptOf(part, row), text, urgent, file, patient, mentions, withdrawn, after: [], settled: false };
  }

  async #loadEarlier() {
    const [oldest] = this.earlier;
    if (oldest && oldest.from > 0) return oldest.loadOlder(STEP);
    const part = new EarlierPart((oldest ?? this).detail?.earlier ?? "", this);
    this.earlier.unshift(part);
    await part.loadOlder(STEP);
  }

  #dropEarlier() {
    for (const part of this.earlier.splice(0)) part.close();
  }

  /** @param {number} seen @param {boolean} reveal whether to scroll to the first one missed */
  #markMissed(seen, reveal) {
    if (Math.max(this.through, this.summary.head) <= seen) return;
    this.newAfter = seen;
    if (reveal) this.viewport.aimAt(seen + 1, false);
  }

  async #takeInChanges() {
    const { head } = this.summary;
    if (this.through < 0) return this.#start();
    if (!this.following) return this.#replace(this.from, this.through);
    if (this.viewport.pinned && head - this.through >= WINDOW) {
      const page = await this.api.page(head - WINDOW + 1, head);
      if (this.viewport.pinned) return this.#hold(page.from, page.through, page.rows, page.detail);
    }
    // Past the head as last heard, so that a message that has just left the outbox is in the rows.
    return this.#extend(WINDOW);
  }

  async #start() {
    const { head, read, unread } = this.summary;
    if (unread > 0) this.newAfter = read;
    if (this.#openAt !== undefined) return this.#show(this.#openAt, true);
    if (unread === 0 || read < head - CATCH_UP) return this.#showNewest();
    return this.#show(read + 1, false);
  }

  async #showNewest() {
    const { head } = this.summary;
    if (this.earlier.flatMap(({ rows }) => rows).length > WINDOW) this.#dropEarlier();
    if (!this.following || this.through < 0) await this.#replace(head - screenful() + 1, head);
    this.viewport.aimAtBottom();
  }

  /** @param {number} wanted @param {boolean} highlight */
  async #show(wanted, highlight) {
    const index = Math.min(wanted, this.summary.head);
    if (index < this.from || index > this.through)
      await this.#replace(index - Math.ceil(screenful() / 4), index + screenful());
    this.viewport.aimAt(index, highlight);
  }

  /** Adds up to this many entries at the window's end. @param {number} count */
  async #extend(count) {
    const { head } = this.summary;
    const last = this.through + count;
    let page = await this.api.page(this.through + 1, last);
    const changesOlderRows =
      page.detail.revision !== this.detail?.revision ||
      page.rows.some(({ cites }) => cites && cites.kind !== "reply");
    if (changesOlderRows) page = await this.api.page(this.from, last);
    // A device that was far behind has gone on from a checkpoint, and the window must have no gap.
    const from = page.from > this.through + 1 ? page.from : this.from;
    const { pinned, firstVisible } = this.viewport;
    // Only someone who watches the newest messages go by can spare the rows on screen.
    const through = pinned
      ? page.through
      : Math.min(page.through, Math.max(from, firstVisible) + WINDOW - 1);
    // Every row slows every frame, so those long gone by are dropped, a step at a time.
    const goneBy = pinned ? (Math.floor(firstVisible / SHED) - 2) * SHED : 0;
    this.following = through === page.through && through >= head;
    const rows = [...this.rows.filter(({ index }) => index < page.from), ...page.rows];
    this.#hold(Math.max(from, goneBy, through - WINDOW + 1), through, rows, page.detail);
  }

  /** @param {number} from @param {number} through */
  async #replace(from, through) {
    const { head } = this.summary;
    const page = await this.api.page(Math.max(0, from), through);
    this.following = page.through >= head;
    this.#hold(page.from, page.through, page.rows, page.detail);
  }

  /** @param {number} from @param {number} through @param {Row[]} rows @param {Detail} detail */
  #hold(from, through, rows, detail) {
    Object.assign(this, { from, through, detail, trouble: "" });
    this.rows = rows.filter(({ index }) => index >= from && index <= through);
    if (from > 0) this.#dropEarlier();
    this.sight.keepOnly(from, through);
    this.downloads.keepOnly(from, through);
  }

  /**
   * Loads run one at a time, since each starts from the window that the last one left.
   * @param {string | symbol} name a load that is already waiting is not queued again
   * @param {() => Promise<void>} load
   */
  #enqueue(name, load) {
    if (this.#waiting.has(name)) return;
    this.#waiting.add(name);
    this.#loads = this.#loads.then(async () => {
      this.#waiting.delete(name);
      const slowness = setTimeout(() => {
        this.slow = true;
        redraw();
      }, SLOW_MS);
      await load().catch((error) => (this.trouble = explain(error)));
      clearTimeout(slowness);
      this.slow = false;
      redraw();
    });
  }
}
