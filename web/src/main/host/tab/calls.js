// This tab's calls to the device, whose worker may belong to another tab.

const HELLO_MS = 250;
const PATIENCE_MS = 10_000;

const tab = `tab-${crypto.randomUUID()}`;
const toDevice = new BroadcastChannel("to-device");
/** @type {Map<number, (message: ToTab & { id: number }) => void>} */
const open = new Map();
/** @type {Set<() => void>} */
const awaitingDevice = new Set();
let worker = "";
let lastId = 0;

/** @param {ToDevice} message */
const send = (message) => toDevice.postMessage(message);

/** Fails every call that is waiting: the worker that had them has gone. */
export function abandonCalls() {
  worker = "";
  for (const [id, take] of open) take({ kind: "broken", id });
}

/** @param {ToTab} data */
function receive(data) {
  if (data.kind !== "here") return open.get(data.id)?.(data);
  if (data.worker !== worker) {
    abandonCalls();
    worker = data.worker;
    send({ kind: "hello", tab });
  }
  for (const resume of awaitingDevice) resume();
}

/** Held for as long as the tab lives, so that the worker learns of its end. */
const alive = new Promise((held) => {
  // Safari rejects the request as the page goes.
  navigator.locks.request(tab, () => new Promise(() => held(undefined))).catch(() => {});
});

for (const name of [tab, "to-tabs"])
  new BroadcastChannel(name).onmessage = ({ data }) => void alive.then(() => receive(data));

/** @returns {Promise<boolean>} whether a worker has answered */
export async function findDevice() {
  await alive;
  return new Promise((resolve) => {
    const hello = () => send({ kind: "hello", tab });
    const repeats = setInterval(hello, HELLO_MS);
    const deadline = setTimeout(() => finish(false), PATIENCE_MS);
    const finish = (found = true) => {
      clearInterval(repeats);
      clearTimeout(deadline);
      awaitingDevice.delete(finish);
      resolve(found);
    };
    awaitingDevice.add(finish);
    hello();
  });
}

/** The page can be used a moment before the worker has started. */
export const firstWorker = new Promise((resolve) => {
  awaitingDevice.add(() => resolve(undefined));
  setTimeout(resolve, PATIENCE_MS);
});

/** @type {Host["call"]} */
export async function call(path, { method, body = "" } = {}) {
  // Text is encoded at once, so that a draft saved as the tab closes still leaves it.
  const bytes =
    typeof body === "string"
      ? new TextEncoder().encode(body).buffer
      : await new Response(body).arrayBuffer();
  if (!worker) await firstWorker;
  if (!worker) throw new Error("no worker is running");
  const id = ++lastId;
  send({ kind: "call", tab, id, method: method ?? "GET", path, body: bytes });
  return new Promise((resolve, reject) => {
    open.set(id, (first) => {
      open.delete(id);
      if (first.kind !== "part") return reject(new Error("the device did not answer"));
      const { status, bytes, last } = first;
      resolve(new Response(last ? bytes : rest(id, bytes), { status }));
    });
  });
}

/** Each part is asked for, so a tab that stalls costs the worker nothing. @param {number} id @param {Uint8Array} first */
function rest(id, first) {
  /** @type {UnderlyingDefaultSource<Uint8Array>} */
  const source = {
    start(parts) {
      parts.enqueue(first);
      open.set(id, (next) => {
        if (next.kind !== "part" || next.last) open.delete(id);
        if (next.kind !== "part") return parts.error(new Error("the answer was cut short"));
        parts.enqueue(next.bytes);
        if (next.last) parts.close();
      });
    },
    pull: () => send({ kind: "more", tab, id }),
    cancel() {
      open.delete(id);
      send({ kind: "enough", tab, id });
    },
  };
  return new ReadableStream(source, { highWaterMark: 0 });
}
