// The token comes in the link's fragment, which a browser never sends, and goes out in a header,
// which no other origin can make it send. It dies with the process. An open page gets the next one
// in a box that only it can open, as Renewal.java describes.

const NONCE_BYTES = 12;

function fromLink() {
  const given = new URLSearchParams(location.hash.slice(1)).get("token");
  if (given) {
    sessionStorage.setItem("token", given);
    history.replaceState(null, "", "/");
  }
  return sessionStorage.getItem("token") ?? "";
}

export let token = fromLink();
// Another link may be another user's.
addEventListener("hashchange", () => location.reload());

/** Never stored, so a page that something else later serves on this port cannot find it. @type {CryptoKey | undefined} */
let renewalKey;

/** @param {BufferSource} bytes */
export async function keepRenewalKey(bytes) {
  renewalKey = await crypto.subtle.importKey("raw", bytes, "AES-GCM", false, ["decrypt"]);
}

/** Rejects if nothing answers. @returns {Promise<boolean>} false if what answers is not this page's device */
export async function renewToken() {
  if (!renewalKey) return true;
  const challenge = crypto.randomUUID();
  const box = await (await fetch(`/token-renewal?challenge=${challenge}`)).arrayBuffer();
  const cipher = {
    name: "AES-GCM",
    iv: box.slice(0, NONCE_BYTES),
    additionalData: new TextEncoder().encode(challenge),
  };
  try {
    token = new TextDecoder().decode(
      await crypto.subtle.decrypt(cipher, renewalKey, box.slice(NONCE_BYTES)),
    );
  } catch {
    return false;
  }
  sessionStorage.setItem("token", token);
  return true;
}
