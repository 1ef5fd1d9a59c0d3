// The key that encrypts everything stored. It rests in IndexedDB, wrapped under a key that the
// browser will use but never reveal to a script.

import { indexedStore } from "./indexed.js";

const withKeys = indexedStore("chainmail", "keys");
const NAME = "data";

/** @typedef {{ wrapper: CryptoKey, iv: Uint8Array<ArrayBuffer>, box: ArrayBuffer }} Kept */

export async function keptKey() {
  /** @type {Kept | undefined} */
  const kept = await withKeys("readonly", (keys) => keys.get(NAME));
  if (!kept) return undefined;
  const { wrapper, iv, box } = kept;
  return new Uint8Array(await crypto.subtle.decrypt({ name: "AES-GCM", iv }, wrapper, box));
}

export async function newKey() {
  const key = crypto.getRandomValues(new Uint8Array(32));
  const iv = crypto.getRandomValues(new Uint8Array(12));
  const cipher = { name: "AES-GCM", length: 256, iv };
  const wrapper = await crypto.subtle.generateKey(cipher, false, ["encrypt", "decrypt"]);
  /** @type {Kept} */
  const kept = { wrapper, iv, box: await crypto.subtle.encrypt(cipher, wrapper, key) };
  await withKeys("readwrite", (keys) => keys.put(kept, NAME));
  return key;
}

/**
 * Keeps a text where a tab can read it without the worker. It ends with the key.
 * @param {string} name @param {string} text
 */
export async function keepBesideKey(name, text) {
  /** @type {Kept | undefined} */
  const kept = await withKeys("readonly", (keys) => keys.get(NAME));
  if (!kept) return;
  const iv = crypto.getRandomValues(new Uint8Array(12));
  const plain = new TextEncoder().encode(text);
  const box = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, kept.wrapper, plain);
  await withKeys("readwrite", (keys) => keys.put({ iv, box }, name));
}

/** @param {string} name */
export async function keptBesideKey(name) {
  const [kept, text] = await Promise.all(
    [NAME, name].map((key) => withKeys("readonly", (keys) => keys.get(key))),
  );
  if (!kept || !text) return undefined;
  const plain = await crypto.subtle.decrypt({ name: "AES-GCM", iv: text.iv }, kept.wrapper, text.box);
  return new TextDecoder().decode(plain);
}

export const destroyKey = () => withKeys("readwrite", (keys) => keys.clear());
