// Signing in with the hospital's provider, which takes the tab away and brings it back.

import { post } from "page/api.js";

/** In sessionStorage, while the tab is away. */
const ATTEMPT = "signing-in";

/** @typedef {"join" | "shared-pc" | "spare-key"} Purpose */

const redirect = new URL(".", location.href).href;
const answer = new URLSearchParams(location.search);
/** @type {{ purpose: Purpose, verifier: string } | null} */
let attempt = answer.has("state") ? JSON.parse(sessionStorage.getItem(ATTEMPT) ?? "null") : null;
sessionStorage.removeItem(ATTEMPT);
if (answer.has("state")) history.replaceState(null, "", redirect);

/** @param {Purpose} purpose */
export async function signIn(purpose) {
  const { address, verifier } = await post("start-sign-in", { redirect });
  sessionStorage.setItem(ATTEMPT, JSON.stringify({ purpose, verifier }));
  location.assign(address);
}

/** @param {Purpose} purpose */
export const isBackFor = (purpose) => attempt?.purpose === purpose;

/** Once. @returns {Promise<{ user: string, invitation: string }>} */
export function finishSigningIn() {
  const verifier = attempt?.verifier;
  attempt = null;
  return post("finish-sign-in", {
    redirect,
    verifier,
    code: answer.get("code"),
    state: answer.get("state"),
  });
}
