// Signing in and out with the hospital's provider, which takes the tab away and brings it back.

import { post } from "page/api.js";

/** In sessionStorage, while the tab is away. */
const ATTEMPT = "signing-in";
/** In sessionStorage: what the tab does at the provider once it has loaded again. */
const NEXT = "next-at-provider";
/** In a shared PC's localStorage: the session that the provider still has, sealed by the authority. */
const SESSION = "provider-session";

/** @typedef {"join" | "shared-pc" | "spare-key" | "revoking"} Purpose */

const redirect = new URL(".", location.href).href;
const answer = new URLSearchParams(location.search);
/** @type {{ purpose: Purpose, verifier: string } | null} */
let attempt = answer.has("state") ? JSON.parse(sessionStorage.getItem(ATTEMPT) ?? "null") : null;
sessionStorage.removeItem(ATTEMPT);
let next = /** @type {Purpose | "sign-out" | null} */ (sessionStorage.getItem(NEXT));
sessionStorage.removeItem(NEXT);
if (answer.has("state")) history.replaceState(null, "", redirect);

/** @param {Purpose} purpose */
export async function signIn(purpose) {
  // Otherwise the provider would offer this user the name of a colleague who only locked the PC.
  if (await leaveToSignOut()) return sessionStorage.setItem(NEXT, purpose);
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
  const { user, invitation, session } = await post("finish-sign-in", {
    redirect,
    verifier,
    code: answer.get("code"),
    state: answer.get("state"),
  });
  if (purpose === "shared-pc" && session)
    localStorage.setItem(SESSION, JSON.stringify({ sealed: session }));
  return { user, invitation };
}

/** Whether there was a session to end. */
async function leaveToSignOut() {
  const kept = localStorage.getItem(SESSION);
  if (!kept) return false;
  const { address } = await post("start-sign-out", { redirect, session: JSON.parse(kept).sealed });
  localStorage.removeItem(SESSION);
  location.assign(address);
  return true;
}

/** The tab goes to the provider once it has cleared its storage and started afresh. */
export const oweSignOut = () =>
  addEventListener("pagehide", () => sessionStorage.setItem(NEXT, "sign-out"));

/** Takes the next step, if the page has loaded between two. If that fails, the next sign-in does it. */
export async function resumeAtProvider() {
  const step = next;
  next = null;
  if (step) await (step === "sign-out" ? leaveToSignOut() : signIn(step)).catch(reportError);
}
