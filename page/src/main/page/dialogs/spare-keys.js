import { ApiError, device } from "../api.js";
import { host } from "../host.js";
import { html, nothing } from "../lit.js";
import { state } from "../state.js";
import { counted } from "../words.js";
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

/**
 * Spelling is not checked, since some browsers send the words away for that.
 * @param {string} verb @param {(phrase: string) => unknown} use @param {() => unknown} [onTyped]
 */
export const phraseForm = (verb, use, onTyped) => html`
  <form
    class="stack"
    @input=${onTyped}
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

/** @param {"spare-key" | "revoking"} purpose @param {(invitation: string) => unknown} use */
export function proofForm(purpose, use) {
  /** @param {SubmitEvent} event */
  const useInvitation = (event) =>
    use(
      submitted(event, "invitation")
        .trim()
        .replace(/^.*#join=/s, ""),
    );
  return html`
    <p>First show that it is you, and not someone who has picked up this device.</p>
    ${host.canSignIn?.() ? html`<div class="stack"><button class="button primary" @click=${() => work(async () => host.signInFor?.(purpose))}>Sign in</button></div>` : nothing}
    <form class="stack" @submit=${useInvitation}>
      <label class="field"
        >A new invitation from IT <input name="invitation" required autocomplete="off"
      /></label>
      <button class="button">Continue</button>
    </form>
  `;
}

/** @param {string} invitation what a sign-in gave, if the user has just come from one */
export function addSpareKey(invitation = "") {
  /** @type {boolean | undefined} */
  let vouchedFor = invitation ? true : undefined;
  /** Kept through a refusal, so that no words need be written down twice. @type {SpareSecret | undefined} */
  let key;
  /** @type {SpareKey | undefined} */
  let added;
  let replaces = false;
  const { passkeys } = host;

  async function register() {
    if (!key) return;
    added = await device.addSpareKey(key, invitation).catch((error) => {
      if (error instanceof ApiError && error.isRefusal) vouchedFor = false;
      throw error;
    });
    host.onSpareKeyAdded?.();
  }

  /** @param {() => Promise<SpareSecret>} make */
  function begin(make) {
    dialog.begun = true;
    return work(async () => {
      key = await make();
      if ("secret" in key) await register();
    });
  }
  const makePhrase = () => begin(async () => ({ phrase: (await device.newPhrase()).join(" ") }));

  const choose = () => html`
    ${
      replaces
        ? html`<p class="panel caution">
            Someone else may have held your spare key. Make a new one, and the old one stops
            working.
          </p>`
        : nothing
    }
    <p>
      With a spare key, a new phone or a ward PC can read your messages straight away, even if this
      device is lost. Nobody else can open it, not even IT.
    </p>
    <div class="stack">
      ${passkeys ? html`<button class="button primary" @click=${() => begin(async () => ({ secret: await passkeys.create(state.me.user) }))}>Use a passkey</button>` : nothing}
      <button class="button" @click=${makePhrase}>Make a recovery phrase</button>
    </div>
  `;

  const prove = () =>
    proofForm("spare-key", (given) =>
      work(async () => {
        invitation = given;
        vouchedFor = true;
        await register();
      }),
    );

  /** @type {import("./dialog.js").Dialog} */
  const dialog = {
    title: "Add a spare key",
    view() {
      if (added) return outcome(added, key && "phrase" in key ? "phrase" : "passkey");
      if (!vouchedFor) return vouchedFor === undefined ? nothing : prove();
      return key && "phrase" in key ? writeDown(key.phrase, () => work(register)) : choose();
    },
  };
  showDialog(dialog);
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

/** @param {string} phrase @param {() => unknown} confirm */
const writeDown = (phrase, confirm) => html`
  <p>
    Write these words down, and keep them apart from this device.
    <b>They cannot be shown again, and they work only once you have pressed the button.</b>
  </p>
  <ol class="phrase" translate="no">
    ${phrase.split(" ").map((word) => html`<li>${word}</li>`)}
  </ol>
  <div class="buttons end">
    <button class="button primary" @click=${confirm}>I have written them down</button>
  </div>
`;

/** @param {SpareKey} added @param {string} what */
const outcome = ({ waiting, replaced, kept }, what) => html`
  <p>Your ${what} is now a spare key.</p>
  ${replaced > 0 ? html`<p>Your earlier ${replaced > 1 ? "spare keys no longer work" : "spare key no longer works"}.</p>` : nothing}
  ${kept > 0 ? html`<p>Keep your earlier spare key, which may open more than this device can. Use it here once, and it is then replaced.</p>` : nothing}
  ${waiting > 0 ? html`<p class="hint">It does not cover ${waiting} of your conversations yet. This device adds them as soon as it can.</p>` : nothing}
  <div class="buttons end"><button class="button primary" @click=${closeDialog}>Done</button></div>
`;

export function useSpareKey() {
  const { passkeys } = host;
  /** @param {() => Promise<SpareSecret>} key */
  const recover = (key) =>
    finish(async () => {
      const { opened, locked } = await device.recover(await key());
      if (locked > 0)
        throw new Error(
          `That is your spare key, but it opened ${opened > 0 ? "only some" : "none"} of your conversations. ${counted(locked, "conversation")} will unlock once a member, or another of your devices, is online.`,
        );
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
