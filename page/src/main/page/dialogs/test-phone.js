import { device } from "../api.js";
import { html, nothing } from "../lit.js";
import { redraw, state } from "../state.js";
import { showDialog, work } from "./dialog.js";

const LOOK_AGAIN_MS = 3000;

export function testPhone() {
  /** @type {PhoneTest | undefined} */
  let test;
  const start = async () => {
    await work(async () => (test = await device.testPhone(true)));
    while (state.dialog === dialog && test && !test.over) {
      await new Promise((resolve) => setTimeout(resolve, LOOK_AGAIN_MS));
      // A phone that has just been unlocked may still be offline.
      test = await device.testPhone(false).catch(() => test);
      redraw();
    }
  };
  const dialog = {
    title: "Test my phone",
    view: () => html`
      <p class=${test?.over && !test.passed ? "panel caution" : ""} role="status">${test?.words ?? "Asking for a test call…"}</p>
      ${test && !test.includesThisDevice && (test.passed || !test.over) ? html`<p class="panel caution">This device is not set to be woken, so only your others ring.</p>` : nothing}
      ${!test || test.over ? html`<div class="buttons end"><button class="button" @click=${start}>Test again</button></div>` : nothing}
    `,
  };
  showDialog(dialog);
  void start();
}
