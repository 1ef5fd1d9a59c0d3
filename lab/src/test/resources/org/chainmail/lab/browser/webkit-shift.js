// Short stories at a shared PC, one part for each time that it loads. It tells the test how one ended.

/** @param {string} selector @returns {Promise<HTMLElement>} */
async function find(selector, text = "") {
  for (;;) {
    const found = [...document.querySelectorAll(selector)].find((it) => it.textContent?.includes(text));
    if (found instanceof HTMLElement && !found.matches(":disabled")) return found;
    await new Promise((resume) => setTimeout(resume, 50));
  }
}

/** @param {string} text */
const press = async (text) => (await find("button", text)).click();

/** @param {string} text */
async function type(text) {
  const box = Object.assign(await find(".composer textarea"), { value: text });
  box.dispatchEvent(new Event("input"));
}

/** @param {string} text */
async function send(text) {
  await type(text);
  (await find(".send")).click();
  await find("[data-index]", text);
}

/** @param {unknown} outcome */
const report = (outcome) =>
  fetch("outcome", { method: "POST", body: `${outcome}`, keepalive: true });

/** @param {string} name */
const given = (name) => document.querySelector(`meta[name=${name}]`)?.getAttribute("content") ?? "";

/** @param {string} verb */
async function enter(verb) {
  await press("Use my recovery phrase");
  Object.assign(await find("textarea[name=phrase]"), { value: given("phrase") });
  (await find("form button", verb)).click();
  await press("Triage");
}

const shift = [
  async () => {
    await press("This is a shared computer");
    await enter("Sign in");
    await press("Acknowledge");
    const picked = new DataTransfer();
    picked.items.add(new File([new Uint8Array(600_000)], "scan.dcm"));
    const picker = Object.assign(await find(".composer [type=file]"), { files: picked.files });
    picker.dispatchEvent(new Event("change"));
    await send("First");
    await type("Half a thought");
    await press("Lock");
  },
  async () => {
    await enter("Unlock");
    const draft = /** @type {HTMLTextAreaElement} */ (await find(".composer textarea"));
    await send(`${draft.value}, finished`);
    // The same page at another address, so that this one may go into the back/forward cache.
    location.assign("?elsewhere");
  },
  async () => {
    await enter("Unlock");
    await send("From the next page");
    history.go(-2);
  },
  async () => {
    await enter("Unlock");
    await send("Back again");
    await report("done");
  },
];

const [typed = "", sought] = given("words").split("|");

/** It reports each message and then each hit, one to a line. */
const text = [
  async () => {
    await press("This is a shared computer");
    await enter("Sign in");
    await type(typed);
    await press("Lock");
  },
  async () => {
    await enter("Unlock");
    const draft = /** @type {HTMLTextAreaElement} */ (await find(".composer textarea"));
    await send(draft.value);
    await find("[data-index]", typed);
    Object.assign(await find(".sidebar [type=search]"), { value: sought }).dispatchEvent(new Event("input"));
    await find(".hit");
    const all = [".message[data-index] .text", ".hit"].flatMap((it) => [...document.querySelectorAll(it)]);
    await report(all.map((it) => it.textContent?.replace(/\s+/g, " ").trim()).join("\n"));
  },
];

/** Resolves once the page's own write waits its turn, as behind a slow disk, until the page is left. */
async function holdUpWrite() {
  const opening = indexedDB.open("chainmail-stays");
  await new Promise((opened) => (opening.onsuccess = opened));
  const ahead = opening.result.transaction("copy", "readwrite");
  const keepBusy = () => void (ahead.objectStore("copy").count().onsuccess = keepBusy);
  keepBusy();
  addEventListener("pagehide", () => ahead.abort());
  const { put } = IDBObjectStore.prototype;
  await new Promise((asked) => {
    IDBObjectStore.prototype.put = function (...what) {
      asked(undefined);
      return put.apply(this, what);
    };
    void type("Half a thought");
  });
}

const writing = [
  async () => {
    await press("This is a shared computer");
    await enter("Sign in");
    await holdUpWrite();
    location.assign("?elsewhere");
  },
  async () => {
    await enter("Unlock");
    await send("From the next page");
    await report("done");
  },
];

const parts = { shift, text, writing }[given("story")] ?? [];

addEventListener("error", ({ message }) => report(message));
addEventListener("unhandledrejection", ({ reason }) => report(reason));
const part = Number(localStorage.getItem("part"));
localStorage.setItem("part", `${part + 1}`);
setTimeout(() => report(`stuck in part ${part}: ${document.body.innerText}`), 60_000);
void parts[part]?.();
