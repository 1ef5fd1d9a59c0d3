// The page of `chainmail app`, whose device runs in the process that serves it.

import { ApiError, call } from "./api.js";
import { html } from "./lit.js";
import { passphraseSettings } from "./passphrase.js";
import { isSuperseded, offerNewerRelease, requireOwnRelease } from "./release.js";
import { start } from "./shell/start.js";
import { keepRenewalKey, renewToken, token } from "./token.js";

/** Once the process has gone, anything may have taken its port, and must not be sent a message. */
let connected = false;

/** @type {Map<string, Notification>} */
const shownByTag = new Map();

const denied = () => html`
  <main class="welcome">
    <img src="/icon.svg" alt="" />
    <h1>This link no longer works</h1>
    <p>
      Chainmail makes a new link each time it starts. Open the one that
      <code>chainmail app</code> or <code>chainmail up</code> printed last. Your messages are safe.
    </p>
  </main>
`;

start({
  async connect() {
    if (!(await renewToken())) throw new ApiError(401, "This link no longer works.");
    connected = true;
    await keepRenewalKey(await (await call("renewal-key")).arrayBuffer());
    await requireOwnRelease();
  },
  disconnect() {
    connected = false;
  },
  async call(path, options) {
    if (!connected) throw new Error("not connected");
    return fetch(`/api/${path}`, { ...options, headers: { Authorization: `Bearer ${token}` } });
  },
  denied,
  banner: offerNewerRelease,
  stopped: () =>
    isSuperseded
      ? html`<b>This page shows nothing new until it is updated.</b>`
      : html`<b>Chainmail has stopped on this device.</b> Start it again to send and receive. Nothing
          is lost.`,
  settings: passphraseSettings,
  notify(headline, options, onPress) {
    const shown = new Notification(headline, options);
    shownByTag.set(shown.tag, shown);
    shown.onclick = () => {
      focus();
      onPress();
    };
  },
  withdraw(isSettled) {
    for (const [tag, shown] of shownByTag) {
      if (!isSettled(tag)) continue;
      shown.close();
      shownByTag.delete(tag);
    }
  },
});
