/** @import { OpenConversation } from "./open-conversation.js" */
import * as api from "./api.js";
import { Downloads } from "./downloads.js";
import { Readers } from "./readers.js";
import { Sight } from "./sight.js";
import { state } from "./state.js";

/** As many entries as one page may have. */
const PAGE = 512;

/**
 * What was said before a restore. It is another chain, with indexes of its own, but is drawn above
 * the conversation's first row and scrolls with it. It holds the rows from some index to its end.
 */
export class EarlierPart {
  /** @type {Row[]} */
  rows = [];
  /** @type {Detail | undefined} */
  detail;
  #open;

  /** @param {string} id @param {OpenConversation} open */
  constructor(id, open) {
    this.id = id;
    this.#open = open;
    this.through = this.summary.head;
    this.from = this.through + 1;
    this.api = api.conversation(id);
    this.downloads = new Downloads(this);
    this.readers = new Readers(this);
    this.sight = new Sight(this);
  }

  get summary() {
    return /** @type {Summary} */ (state.conversations.get(this.id));
  }

  get canWrite() {
    return this.#open.canWrite;
  }

  glimpses() {
    return this.#open.viewport.glimpses(this.id);
  }

  /** @param {number} count */
  async loadOlder(count) {
    const page = await this.api.page(Math.max(0, this.from - count), this.from - 1);
    this.rows = [...page.rows, ...this.rows];
    Object.assign(this, { from: page.from, detail: page.detail });
  }

  /** Entries can still be handed back, and any row corrected or acknowledged since the restore. */
  async reload() {
    const { head } = this.summary;
    const rows = [];
    for (let from = this.from; from <= head; from += PAGE)
      rows.push(...(await this.api.page(from, from + PAGE - 1)).rows);
    Object.assign(this, { rows, through: head });
  }

  close() {
    this.readers.stop();
    this.downloads.close();
    void this.sight.report();
  }
}
