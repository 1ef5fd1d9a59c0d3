import { device } from "../api.js";
import { host } from "../host.js";
import { html, nothing } from "../lit.js";
import { state } from "../state.js";
import { closeDialog, finish, showDialog, work } from "./dialog.js";

/** A little under the hour in which a new device needs no other proof of its user. */
const NEW_DEVICE_MS = 55 * 60_000;

/** @param {OwnDevices} own */
export const isNewDevice = (own) =>
  own.devices.some(({ current, enrolledAt }) => current && Date.now() - enrolledAt < NEW_DEVICE_MS);

/** @param {SubmitEvent} event @param {string} field */
export function submitted(event, field) {
  event.preventDefault();
  return `${new FormData(/** @type {HTMLFormElement} */ (event.target)).get(field)}`;
}

/** Spelling is not checked, since some browsers send the words away for that. @param {string} verb @param {(phrase: string) => unknown} use */
export const phraseForm = (verb, use) => html`
  <form
    class="stack"
    @submit=${(/** @type {SubmitEvent} */ event) => use(submitted(event, "phrase"))}
  >
    <label class="field">
      Recovery phrase
      <textarea
        name="phrase"
        rows="3"
        required
        autocomplete="off"
        autocapitalize="none"
        spellcheck="false"
      ></textarea>
    </label>
    <button class="button">${verb}</button>
  </form>
`;

/** @param {string} invitation what a sign-in gave, if the user has just come from one */
export function addSpareKey(invitation = "") {
  /** @type {boolean | undefined} */
  let vouchedFor = invitation ? true : undefined;
  /** @type {SpareKey | undefined} */
  let added;
  let replaces = false;

  /** @param {() => Promise<string | undefined>} secret */
  const add = (secret) =>
    work(async () => (added = await device.addSpareKey(await secret(), invitation)));
  const { passkeys } = host;

  const choose = () => html`
    ${
      replaces
        ? html`<p class="panel caution">
            A device that has been revoked may have held your spare key. Make a new one, and the old
            one stops working.
          </p>`
        : nothing
    }
    <p>
      With a spare key, a new phone or a ward PC can read your messages straight away, even if this
      device is lost. Nobody else can open it, not even IT.
    </p>
    <div class="stack">
      ${passkeys ? html`<button class="button primary" @click=${() => add(() => passkeys.create(state.me.user))}>Use a passkey</button>` : nothing}
      <button class="button" @click=${() => add(async () => undefined)}>
        Make a recovery phrase
      </button>
    </div>
  `;

  /** @param {SubmitEvent} event */
  const useInvitation = (event) =>
    work(async () => {
      invitation = submitted(event, "invitation")
        .trim()
        .replace(/^.*#join=/s, "");
      vouchedFor = true;
    });

  const prove = () => html`
    <p>First show that it is you, and not someone who has picked up this device.</p>
    ${host.canSignIn?.() ? html`<div class="stack"><button class="button primary" @click=${() => work(async () => host.signInForSpareKey?.())}>Sign in</button></div>` : nothing}
    <form class="stack" @submit=${useInvitation}>
      <label class="field"
        >A new invitation from IT <input name="invitation" required autocomplete="off"
      /></label>
      <button class="button">Continue</button>
    </form>
  `;

  showDialog({
    title: "Add a spare key",
    view: () =>
      added ? outcome(added) : vouchedFor === undefined ? nothing : vouchedFor ? choose() : prove(),
  });
  void work(async () => {
    const own = await device.devices();
    replaces = hasExposedKey(own);
    vouchedFor ??= isNewDevice(own);
  });
}

/** @param {OwnDevices} own */
export const hasExposedKey = (own) => own.devices.some(({ exposed }) => exposed);

/** Goes on from a revocation or a recovery, after which a spare key may be due for replacing. */
export async function replaceExposedKey() {
  const own = await device.devices().catch(() => undefined);
  if (own && hasExposedKey(own) && !host.isShared?.()) addSpareKey();
}

/** @param {SpareKey} added */
const outcome = ({ words, waiting, replaced }) => html`
  ${
    words.length === 0
      ? html`<p>Your passkey is now a spare key.</p>`
      : html`<p>
            Write these words down, and keep them apart from this device.
            <b>They cannot be shown again.</b>
          </p>
          <ol class="phrase" translate="no">
            ${words.map((word) => html`<li>${word}</li>`)}
          </ol>`
  }
  ${replaced > 0 ? html`<p>Your earlier ${replaced > 1 ? "spare keys no longer work" : "spare key no longer works"}.</p>` : nothing}
  ${waiting > 0 ? html`<p class="hint">It does not cover ${waiting} of your conversations yet. This device adds them as soon as it can.</p>` : nothing}
  <div class="buttons end"><button class="button primary" @click=${closeDialog}>Done</button></div>
`;

export function useSpareKey() {
  const { passkeys } = host;
  /** @param {() => Promise<{ secret: string } | { phrase: string }>} key */
  const recover = (key) =>
    finish(async () => {
      await device.recover(await key());
      void replaceExposedKey();
    });
  showDialog({
    title: "Read your messages with a spare key",
    view: () => html`
      <p>If you made a spare key on an earlier device, you need not wait for a colleague.</p>
      ${
        passkeys
          ? html`<div class="stack">
              <button
                class="button primary"
                @click=${() => recover(async () => ({ secret: await passkeys.open() }))}
              >
                Use my passkey
              </button>
            </div>`
          : nothing
      }
      ${phraseForm("Use my phrase", (phrase) => recover(async () => ({ phrase })))}
    `,
  });
}
