import { ApiError, device, updates } from "../api.js";
import { closeDialog } from "../dialogs/dialog.js";
import { followDrafts, loadDrafts, saveDrafts, takeUpUnstored, whenUnsent } from "../draft.js";
import { host, useHost } from "../host.js";
import { makeRoomForKeyboard } from "../keyboard.js";
import { render } from "../lit.js";
import { followHistory, followRestore } from "../navigation.js";
import {
  alertAbout,
  alertAboutSilence,
  alertAboutUnsent,
  pageTitle,
  withdrawSettled,
} from "../notifications.js";
import { keepingAim } from "../pointer.js";
import { onChanged } from "../quotes.js";
import { followReach } from "../reach.js";
import { drawWith, redraw, redrawWithin, state } from "../state.js";
import { beneathTranslation } from "../translation.js";
import { page } from "../views/page.js";
import { newestPart, noteParts } from "../wards.js";

const RECONNECT_MS = 1000;
const CLOCK_MS = 5000;
/** After a jump of the hospital's clock, messages on screen may turn out to be wrongly dated. */
const CLOCK_JUMP_MS = 60_000;
const LOAD_MS = 100;

let isFirstUpdate = true;

/** @param {Update} update */
function apply(update) {
  const { me, online, whyOffline = "", trouble, clockError, notices, unlisted } = update;
  if (online && (!state.online || state.link !== "up")) {
    void state.open?.catchUp();
    state.open?.downloads.retryPhotos();
  }
  if (Math.abs(clockError - state.clockError) > CLOCK_JUMP_MS) state.open?.reload();
  Object.assign(state, {
    me,
    online,
    wasOnline: state.wasOnline || online,
    whyOffline,
    trouble,
    clockError,
    notices,
    unlisted,
    roles: update.roles,
    keepsRecords: update.keepsRecords,
    level: update.level,
    offDuty: update.offDuty,
    link: "up",
  });
  if (isFirstUpdate) takeUpUnstored();
  isFirstUpdate = false;
  const summaries = [...update.conversations, ...update.listed];
  for (const summary of summaries) {
    const before = state.conversations.get(summary.id);
    state.conversations.set(summary.id, summary);
    noteParts(summary);
    if (before || update.conversations.includes(summary)) alertAbout(summary, before);
    if (!before && summary.id === newestPart(history.state)) followHistory();
    onChanged(summary.id);
  }
  followRestore();
  if (unlisted === 0) state.remembered = [];
  followDrafts(update.draftsRevision);
  withdrawSettled();
  host.onUpdate?.();
  if (summaries.some(({ id }) => state.open?.shows(id))) {
    state.open?.refresh();
    // That load ends in a draw, and a frame drawn before it would only hold it up.
    redrawWithin(LOAD_MS);
  } else {
    redraw();
  }
}

async function followDevice() {
  for (;;) {
    try {
      await host.connect();
      await loadDrafts();
      for await (const update of updates(history.state ?? "")) apply(update);
      state.link = "down";
    } catch (error) {
      if (error instanceof ApiError && error.status === 401) state.link = "denied";
      else if (state.link !== "starting") state.link = "down";
    }
    host.disconnect();
    redraw();
    await new Promise((resume) => setTimeout(resume, RECONNECT_MS));
  }
}

function draw() {
  state.open?.viewport.beforeDraw();
  const focused = document.activeElement;
  beneathTranslation(() => render(page(), document.body));
  // A line loses the focus when it moves up the list, and the box when it is made anew.
  if (
    document.activeElement === document.body &&
    focused instanceof HTMLElement &&
    focused !== document.body
  )
    (document.getElementById(focused.id) ?? focused).focus({ preventScroll: true });
  state.open?.viewport.afterDraw();
  const title = pageTitle();
  if (document.title !== title) document.title = title;
}

/** Anywhere in the page, since a browser would otherwise leave it to show the file. @param {DragEvent} event */
function takeDroppedFiles(event) {
  if (!event.dataTransfer?.types.includes("Files")) return;
  event.preventDefault();
  if (event.type !== "drop") return;
  if (state.open?.canWrite && !state.dialog)
    state.open.composer.draft.attach(event.dataTransfer.files);
  else state.problem = "Nothing was attached. Open a conversation that you can write in first.";
  redraw();
}

function saveAll() {
  saveDrafts();
  if (state.link === "up") host.onLull?.();
}

function onVisibilityChange() {
  if (document.hidden) state.open?.leave();
  else state.open?.resume();
  saveAll();
  redraw();
}

function onBackOrForward() {
  state.problem = "";
  closeDialog();
  followHistory();
}

function onClock() {
  void followReach();
  alertAboutSilence();
  saveAll();
  void state.open?.sight.report();
  state.open?.refresh();
  if (state.online) state.open?.downloads.retryPhotos();
  redraw();
}

/** @param {Host} chosen */
export function start(chosen) {
  useHost(chosen);
  drawWith(() => keepingAim(draw));
  makeRoomForKeyboard();
  whenUnsent(alertAboutUnsent);
  addEventListener("popstate", onBackOrForward);
  addEventListener("dragover", takeDroppedFiles);
  addEventListener("drop", takeDroppedFiles);
  document.addEventListener("visibilitychange", onVisibilityChange);
  addEventListener("focus", () => device.refreshRead().catch(() => {}));
  setInterval(onClock, CLOCK_MS);
  void followDevice();
}
