// Takes the tabs' calls to the Java code, and its answers back.

import { unsigned } from "../bytes.js";

/** One answer on its way to a tab. `org.chainmail.web.js.TabReply` is its Java face. */
export class Reply {
  #id;
  #tab;
  #onTaken = () => {};
  #wanted = false;
  #waiting = false;
  onGone = () => {};

  /** @param {number} id @param {Tab} tab */
  constructor(id, tab) {
    this.#id = id;
    this.#tab = tab;
  }

  /** @param {number} status @param {Int8Array} bytes */
  last(status, bytes) {
    this.#tab.replies.delete(this.#id);
    this.#send(status, bytes, true);
  }

  /** @param {Int8Array} bytes @param {() => void} onTaken */
  part(bytes, onTaken) {
    this.#send(200, bytes, false);
    this.#onTaken = onTaken;
    this.#waiting = true;
    if (this.#wanted) queueMicrotask(() => this.more());
  }

  abort() {
    this.#tab.replies.delete(this.#id);
    this.#tab.send({ kind: "broken", id: this.#id });
  }

  /** The tab has asked for the next part. */
  more() {
    this.#wanted = !this.#waiting;
    if (!this.#waiting) return;
    this.#waiting = false;
    this.#onTaken();
  }

  /** @param {number} status @param {Int8Array} bytes @param {boolean} last */
  #send(status, bytes, last) {
    this.#tab.send({ kind: "part", id: this.#id, status, bytes: unsigned(bytes), last });
  }
}

class Tab {
  /** @type {Map<number, Reply>} */
  replies = new Map();
  #channel;

  /** @param {string} name @param {() => void} onClosed */
  constructor(name, onClosed) {
    this.#channel = new BroadcastChannel(name);
    void navigator.locks.request(name, () => {
      for (const reply of this.replies.values()) reply.onGone();
      onClosed();
    });
  }

  /** @param {ToTab} message */
  send(message) {
    this.#channel.postMessage(message);
  }
}

const fromTabs = new BroadcastChannel("to-device");

/** @param {(method: string, path: string, body: Int8Array, reply: Reply) => void} handle */
export function serveTabs(handle) {
  /** @type {ToTab} */
  const here = { kind: "here", worker: crypto.randomUUID() };
  /** @type {Map<string, Tab>} */
  const tabs = new Map();
  fromTabs.onmessage = (/** @type {MessageEvent<ToDevice>} */ { data }) => {
    if (data.kind === "hello" && !tabs.has(data.tab))
      tabs.set(data.tab, new Tab(data.tab, () => tabs.delete(data.tab)));
    // A tab that has not said hello was calling an earlier worker, and has given that call up.
    const tab = tabs.get(data.tab);
    if (!tab) return;
    if (data.kind === "hello") {
      tab.send(here);
    } else if (data.kind === "call") {
      const reply = new Reply(data.id, tab);
      tab.replies.set(data.id, reply);
      handle(data.method, data.path, new Int8Array(data.body), reply);
    } else if (data.kind === "more") {
      tab.replies.get(data.id)?.more();
    } else {
      tab.replies.get(data.id)?.onGone();
      tab.replies.delete(data.id);
    }
  };
  new BroadcastChannel("to-tabs").postMessage(here);
}
