// The top of the list as it was last drawn, which a tab shows while the worker starts.

import { redraw, state } from "page/state.js";
import { inListOrder } from "page/views/sidebar.js";
import { keepBesideKey, keptBesideKey } from "../data-key.js";

const NAME = "list";
/** More than a screen holds. */
const LINES = 20;

let kept = "";

export async function showLastList() {
  const text = await keptBesideKey(NAME).catch(() => undefined);
  if (!text || state.link !== "starting") return;
  Object.assign(state, JSON.parse((kept = text)));
  redraw();
}

export function keepList() {
  const text = JSON.stringify({ me: state.me, remembered: inListOrder().slice(0, LINES) });
  if (text !== kept) keepBesideKey(NAME, (kept = text)).catch(() => {});
}
