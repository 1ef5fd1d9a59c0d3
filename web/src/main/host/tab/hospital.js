// What site.json says of the ways in that this hospital offers. With no network, it offers none yet.

import { redraw } from "page/state.js";

/** @type {{ provider: boolean, sharedPcs: "provider" | "key" | "off", pushKey: string }} */
export let hospital = { provider: false, sharedPcs: "off", pushKey: "" };

const RETRY_MS = 2000;

async function learn() {
  try {
    hospital = await (await fetch("site.json", { cache: "no-cache" })).json();
    redraw();
  } catch {
    await new Promise((resume) => setTimeout(resume, RETRY_MS));
    await learn();
  }
}

export const hospitalKnown = learn();
