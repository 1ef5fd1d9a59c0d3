/** @import { Part } from "./open-conversation.js" */
import { download } from "./download.js";
import { explain } from "./problems.js";
import { attempt, redraw } from "./state.js";

/** @typedef {{ percent?: number, url?: string, problem?: string }} Fetched */

/** The open conversation's photos and files, by the index of their message. */
export class Downloads {
  /** Each is replaced, never changed, so that its row is drawn again. @type {Map<number, Fetched>} */
  #all = new Map();
  /** Photos that did not arrive. @type {Map<number, FileLabel>} */
  #missed = new Map();
  #conversation;
  #closed = false;

  /** @param {Part} conversation */
  constructor(conversation) {
    this.#conversation = conversation;
  }

  get isFetching() {
    return [...this.#all.values()].some(({ percent }) => percent !== undefined);
  }

  /** @param {number} index */
  of(index) {
    return this.#all.get(index);
  }

  /** @param {number} index @param {FileLabel} file */
  save(index, file) {
    if (this.of(index)?.percent !== undefined) return;
    void attempt(async () => download(await this.#fetch(index, file), file.name));
  }

  /** @param {number} index @param {FileLabel} file */
  async showPhoto(index, file) {
    if (this.of(index)?.url || this.of(index)?.percent !== undefined) return;
    this.#missed.delete(index);
    try {
      const photo = await this.#fetch(index, file);
      if (!this.#closed) this.#note(index, { url: URL.createObjectURL(photo), problem: "" });
    } catch (error) {
      this.#missed.set(index, file);
      this.#note(index, { problem: `${explain(error)} The photo will appear once it can.` });
    }
  }

  /** @param {number} index */
  markDamaged(index) {
    this.#note(index, { problem: "The photo could not be shown. Try saving it." });
  }

  retryPhotos() {
    for (const [index, file] of [...this.#missed]) void this.showPhoto(index, file);
  }

  /** Frees the photos of rows that have left the document. @param {number} from @param {number} through */
  keepOnly(from, through) {
    for (const [index, { url, percent }] of this.#all) {
      if ((index >= from && index <= through) || percent !== undefined) continue;
      if (url) URL.revokeObjectURL(url);
      this.#all.delete(index);
      this.#missed.delete(index);
    }
  }

  close() {
    this.#closed = true;
    this.keepOnly(0, -1);
  }

  /** @param {number} index @param {FileLabel} file */
  async #fetch(index, { size }) {
    this.#note(index, { percent: 0 });
    try {
      return await this.#conversation.api.file(index, (bytes) => {
        const percent = Math.floor((100 * bytes) / size);
        if (percent !== this.of(index)?.percent) this.#note(index, { percent });
      });
    } finally {
      this.#note(index, { percent: undefined });
    }
  }

  /** @param {number} index @param {Fetched} news */
  #note(index, news) {
    this.#all.set(index, { ...this.of(index), ...news });
    redraw();
  }
}
