// Signing in and out with the hospital's provider, which takes the tab away and brings it back.

import { post } from "page/api.js";
import { html, nothing } from "page/lit.js";
import { entrance } from "./entrance-screen.js";

/** In sessionStorage, while the tab is away. */
const ATTEMPT = "signing-in";
/** In sessionStorage: what the tab does at the provider once it has loaded again. */
const NEXT = "next-at-provider";
/** In a shared PC's localStorage: the session that the provider still has, sealed by the authority. */
const SESSION = "provider-session";
/** The state with which the provider sends the tab back once it has ended that session. */
const SIGNED_OUT = "signed-out";
const SIGN_OUT_TRIES = 3;

/** @typedef {"join" | "shared-pc" | "spare-key" | "revoking"} Purpose */

const redirect = new URL(".", location.href).href;
const answer = new URLSearchParams(location.search);
/** @type {{ purpose: Purpose, verifier: string } | null} */
let attempt = answer.has("state") ? JSON.parse(sessionStorage.getItem(ATTEMPT) ?? "null") : null;
sessionStorage.removeItem(ATTEMPT);
let next = /** @type {Purpose | "sign-out" | null} */ (sessionStorage.getItem(NEXT));
sessionStorage.removeItem(NEXT);
let leaving = false;
if (answer.get("state") === SIGNED_OUT && isSignOutInDoubt()) localStorage.removeItem(SESSION);
if (answer.has("state")) history.replaceState(null, "", redirect);

/** @param {Purpose} purpose */
export async function signIn(purpose) {
  // Otherwise the provider would offer this user the name of a colleague who only locked the PC.
  if (await tryToSignOut()) return sessionStorage.setItem(NEXT, purpose);
  const { address, verifier } = await post("start-sign-in", { redirect });
  sessionStorage.setItem(ATTEMPT, JSON.stringify({ purpose, verifier }));
  location.assign(address);
}

/** @param {Purpose} purpose */
export const isBackFor = (purpose) => attempt?.purpose === purpose;

/** Once. @returns {Promise<{ user: string, invitation: string }>} */
export async function finishSigningIn() {
  const { purpose, verifier } = attempt ?? {};
  attempt = null;
  // The provider has let them in, even if Chainmail now does not.
  if (purpose === "shared-pc" && answer.has("code"))
    localStorage.setItem(SESSION, JSON.stringify({ sealed: "", owed: true }));
  const { user, invitation, session } = await post("finish-sign-in", {
    redirect,
    verifier,
    code: answer.get("code"),
    state: answer.get("state"),
  });
  localStorage.removeItem(SESSION);
  if (purpose === "shared-pc" && session)
    localStorage.setItem(SESSION, JSON.stringify({ sealed: session }));
  return { user, invitation };
}

/** @returns {{ sealed: string, tries?: number, owed?: boolean } | null} */
function keptSession() {
  return JSON.parse(localStorage.getItem(SESSION) ?? "null");
}

function isSignOutInDoubt() {
  const kept = keptSession();
  return Boolean(kept?.tries || kept?.owed);
}

/** Whether the tab leaves. A session that cannot be ended must not keep the next person out. */
async function tryToSignOut() {
  const kept = keptSession();
  if (!kept || (kept.tries ?? 0) >= SIGN_OUT_TRIES) return false;
  return leaveToSignOut().then(
    () => true,
    () => false,
  );
}

/** The authority or the provider may no longer know the session. Without it, the provider asks. */
async function leaveToSignOut() {
  const { sealed = "", tries = 0 } = keptSession() ?? {};
  localStorage.setItem(SESSION, JSON.stringify({ sealed, tries: tries + 1 }));
  const ask = (session = "") => post("start-sign-out", { redirect, session });
  const { address } = await (tries + 1 < SIGN_OUT_TRIES ? ask(sealed).catch(() => ask()) : ask());
  const target = new URL(address);
  target.searchParams.set("state", SIGNED_OUT);
  leaving = true;
  // Going back from a provider that is down would show the page as it is now.
  addEventListener("pageshow", ({ persisted }) => persisted && location.reload());
  location.assign(target);
}

export const signOutWarning = () =>
  isSignOutInDoubt() && !entrance.busy && !leaving
    ? html`<p class="panel caution" role="status">
          <span>
            <b>The last person's hospital account may still be open in this browser.</b> The sign-in
            service has not confirmed their sign-out.
          </span>
        </p>
        <button class="button" @click=${() => entrance.work(leaveToSignOut)}>Close that account</button>`
    : nothing;

/** The tab goes to the provider once it has cleared its storage and started afresh. */
export function oweSignOut() {
  const kept = keptSession();
  // The tab may be closed first.
  if (kept) localStorage.setItem(SESSION, JSON.stringify({ ...kept, owed: true }));
  addEventListener("pagehide", () => sessionStorage.setItem(NEXT, "sign-out"));
}

/** Takes the next step, if the page has loaded between two. If that fails, the next sign-in does it. */
export async function resumeAtProvider() {
  const step = next;
  next = null;
  if (step) await (step === "sign-out" ? tryToSignOut() : signIn(step)).catch(reportError);
}
