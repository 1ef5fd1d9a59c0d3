// The page as a device of its own: it holds its keys and checks every entry, in a worker.

import { ApiError } from "page/api.js";
import { html } from "page/lit.js";
import { start } from "page/start.js";
import { state } from "page/state.js";
import { enter, entrance } from "./entrance.js";
import { call, findDevice } from "./calls.js";
import { offerToRunDevice, whyNot } from "./holder.js";
import { install, notify } from "./installation.js";
import { settings } from "./settings.js";

const PATIENCE_MS = 10_000;

const stopped = () =>
  html`<b>Chainmail is not running in this browser.</b> ${
    whyNot || "If it is open in another tab, close that tab."
  }`;

offerToRunDevice();
start({
  async connect() {
    if (await findDevice(PATIENCE_MS)) return enter().then(install);
    if (state.me.user) throw new Error("the worker did not answer");
    entrance.show(() => html`<h1>Waiting for Chainmail to start</h1><p>${stopped()}</p>`);
    throw new ApiError(401, "The worker did not answer.");
  },
  disconnect() {},
  call,
  denied: entrance.view,
  stopped,
  settings,
  notify,
});
