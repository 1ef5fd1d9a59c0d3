// The screens of a shared PC at which nobody is signed in.

import { post } from "page/api.js";
import { phraseForm } from "page/dialogs/spare-keys.js";
import { html, keyed, nothing } from "page/lit.js";
import { redraw } from "page/state.js";
import { counted } from "page/words.js";
import { entrance } from "./entrance-screen.js";
import { hospital } from "./hospital.js";
import { lockedStays } from "./locked-stays.js";
import { passkeys } from "./passkeys.js";
import { finishSigningIn, signIn, signOutWarning } from "./provider.js";

/** In localStorage. */
const SHARED = "shared";
/** In localStorage, until the next sign-in. */
const REVOKED = "sign-in revoked";

/** Whoever found that screen could add a passkey of their own. */
const SECOND_STEP_MS = 2 * 60_000;
/** With no key for so long, whoever was typing a phrase may have been called away. */
const PHRASE_MS = 30_000;

/** Whom the provider has just vouched for. @type {{ user: string, invitation: string } | undefined} */
let vouched;
let typing = false;
/** Stands for the phrase's field. Emptying that would not do, since Undo fills it again. */
let field = { typedAt: 0 };

function dropPhrase() {
  field = { typedAt: 0 };
  redraw();
}

// Only the wall clock runs while a PC sleeps, and it can be set back.
setInterval(() => field.typedAt && Math.abs(Date.now() - field.typedAt) > PHRASE_MS && dropPhrase(), 1000);

export const isSharedPc = () => localStorage.getItem(SHARED) !== null;

/** @param {boolean} shared */
export function setSharedPc(shared) {
  if (shared) localStorage.setItem(SHARED, "yes");
  else localStorage.removeItem(SHARED);
  redraw();
}

export const noteRevocation = () => localStorage.setItem(REVOKED, "yes");

export async function resumeAtSharedPc() {
  vouched = await finishSigningIn();
  setTimeout(startOver, SECOND_STEP_MS);
}

function startOver() {
  [vouched, typing] = [undefined, false];
  redraw();
}

/** @param {() => Promise<SpareSecret>} key @param {boolean} isNew whether the key is yet to be certified */
function begin(key, isNew = false) {
  const invitation = vouched?.invitation ?? "";
  dropPhrase();
  return entrance.work(async () => {
    const secret = await key();
    const locked = lockedStays().map(({ sealed }) => sealed);
    await post("sign-in", { ...secret, invitation, isNew, locked });
    localStorage.removeItem(REVOKED);
    startOver();
  });
}

/** On a phone or a security key, and never in this PC. */
const makePasskey = () =>
  begin(
    async () => ({ secret: await passkeys.create(vouched?.user ?? "", "cross-platform") }),
    true,
  );

const onTyped = () => (field.typedAt = Date.now());

function typePhrase() {
  typing = true;
  redraw();
}

/** @param {string} verb */
const withSpareKey = (verb) => html`
  <button
    class="button primary"
    @click=${() => begin(async () => ({ secret: await passkeys.open() }))}
  >
    ${verb} with my passkey
  </button>
  ${
    typing
      ? html`<p class="hint">A passkey is safer here: whoever sees your phrase can use it.</p>
          ${keyed(field, phraseForm(verb, (phrase) => begin(async () => ({ phrase })), onTyped))}`
      : html`<button class="link" @click=${typePhrase}>Use my recovery phrase</button>`
  }
`;

/** What an old key opened before the trip to the provider was only in memory. */
const oldKeyHint = () =>
  html`<p class="hint">
    If you left unsent text here and your spare key has changed since, give the old one first, even if you just did.
  </p>`;

const secondStep = () => html`
  <h1>Hello, ${vouched?.user}</h1>
  <p>Your spare key opens your messages.</p>
  ${lockedStays().some(({ keptUntil, expiresAt }) => keptUntil !== expiresAt) ? oldKeyHint() : nothing}
  ${withSpareKey("Continue")}
  <button class="link" @click=${makePasskey}>I have none: make a passkey</button>
  <button class="link" @click=${startOver}>Cancel</button>
`;

/** @param {number} count */
const unsentWarning = (count) =>
  html`<p class="panel caution" role="status">
    <span>
      <b>${counted(count, "message")} written here may not have been sent.</b> Whoever wrote
      ${count === 1 ? "it" : "one"} will find it on signing in here again. If your spare key has
      changed since, give the old one first.
    </span>
  </p>`;

const revocationWarning = () =>
  html`<p class="panel caution" role="status">
    <span>
      <b>The last sign-in here was revoked.</b> That happens when it is ended from elsewhere, or when
      the hospital replaces its key. Sign in again.
    </span>
  </p>`;

function firstStep() {
  const stays = lockedStays();
  const locked = stays.some(({ expiresAt }) => expiresAt > Date.now());
  const unsent = stays.reduce((sum, stay) => sum + (stay.unsent ?? 0), 0);
  const keyAlone = hospital.sharedPcs === "key";
  return html`
    <h1>${locked ? "Chainmail is locked" : "Sign in to Chainmail"}</h1>
    <p>This is a shared computer. It keeps nothing readable once you lock it or sign out.</p>
    ${signOutWarning()}
    ${localStorage.getItem(REVOKED) ? revocationWarning() : nothing}
    ${unsent > 0 ? unsentWarning(unsent) : nothing}
    ${locked || keyAlone ? withSpareKey(locked ? "Unlock" : "Sign in") : nothing}
    ${locked && keyAlone ? html`<p class="hint">Someone else signs in the same way.</p>` : nothing}
    ${
      hospital.provider
        ? html`<button
            class="button ${locked || keyAlone ? "" : "primary"}"
            @click=${() => entrance.work(() => signIn("shared-pc"))}
          >
            ${locked ? "Sign in as someone else" : "Sign in with my hospital account"}
          </button>`
        : nothing
    }
    ${locked ? nothing : html`<button class="link" @click=${() => setSharedPc(false)}>This is my own device</button>`}
  `;
}

export const sharedEntrance = () => (vouched ? secondStep() : firstStep());
