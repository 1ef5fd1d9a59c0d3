// The cryptographic libraries, as the Java code calls them: synchronously, on signed bytes.

import { gcm } from "@noble/ciphers/aes.js";
import sodium from "libsodium-wrappers-sumo";
import { signed, unsigned } from "./bytes.js";

/** Nothing else here may be called before this has resolved. */
export const ready = sodium.ready;

/** Both libraries throw for input that they refuse. @param {() => Uint8Array} call */
function unlessRefused(call) {
  try {
    return signed(call());
  } catch {
    return null;
  }
}

/** @param {Int8Array} message */
export const sha256 = (message) => signed(sodium.crypto_hash_sha256(unsigned(message)));

/** @typedef {ReturnType<typeof sodium.crypto_hash_sha256_init>} Sha256State */

/** Holds memory until it is finished. */
export const sha256Start = () => ({ address: sodium.crypto_hash_sha256_init() });

/** @param {{ address: Sha256State }} state @param {Int8Array} part */
export const sha256Add = ({ address }, part) =>
  sodium.crypto_hash_sha256_update(address, unsigned(part));

/** @param {{ address: Sha256State }} state */
export const sha256Finish = ({ address }) => signed(sodium.crypto_hash_sha256_final(address));

/** For a key of any length, which the one-step call refuses. @param {Int8Array} key @param {Int8Array} message */
export function hmacSha256(key, message) {
  const state = sodium.crypto_auth_hmacsha256_init(unsigned(key));
  sodium.crypto_auth_hmacsha256_update(state, unsigned(message));
  return signed(sodium.crypto_auth_hmacsha256_final(state));
}

/** @param {Int8Array} key @param {Int8Array} nonce @param {Int8Array} context */
const aesGcm = (key, nonce, context) => gcm(unsigned(key), unsigned(nonce), unsigned(context));

/** @param {Int8Array} key @param {Int8Array} nonce @param {Int8Array} context @param {Int8Array} plain */
export const aesGcmEncrypt = (key, nonce, context, plain) =>
  signed(aesGcm(key, nonce, context).encrypt(unsigned(plain)));

/** @param {Int8Array} key @param {Int8Array} nonce @param {Int8Array} context @param {Int8Array} box */
export const aesGcmDecrypt = (key, nonce, context, box) =>
  unlessRefused(() => aesGcm(key, nonce, context).decrypt(unsigned(box)));

/** @param {Int8Array} key @param {Int8Array} nonce @param {Int8Array} context @param {Int8Array} plain */
export const chaChaPolyEncrypt = (key, nonce, context, plain) =>
  signed(
    sodium.crypto_aead_chacha20poly1305_ietf_encrypt(
      unsigned(plain),
      unsigned(context),
      null,
      unsigned(nonce),
      unsigned(key),
    ),
  );

/** @param {Int8Array} key @param {Int8Array} nonce @param {Int8Array} context @param {Int8Array} box */
export const chaChaPolyDecrypt = (key, nonce, context, box) =>
  unlessRefused(() =>
    sodium.crypto_aead_chacha20poly1305_ietf_decrypt(
      null,
      unsigned(box),
      unsigned(context),
      unsigned(nonce),
      unsigned(key),
    ),
  );

/** @param {Int8Array} secret */
export const x25519PublicKey = (secret) => signed(sodium.crypto_scalarmult_base(unsigned(secret)));

/** Null for a point of small order. @param {Int8Array} secret @param {Int8Array} publicKey */
export const x25519 = (secret, publicKey) =>
  unlessRefused(() => sodium.crypto_scalarmult(unsigned(secret), unsigned(publicKey)));

/** @param {Int8Array} point */
export const isOfPrimeOrder = (point) => sodium.crypto_core_ed25519_is_valid_point(unsigned(point));

/** The seed, then the public key. @param {Int8Array} seed */
export const ed25519KeyPair = (seed) =>
  signed(sodium.crypto_sign_seed_keypair(unsigned(seed)).privateKey);

/** @param {Int8Array} keyPair @param {Int8Array} message */
export const ed25519Sign = (keyPair, message) =>
  signed(sodium.crypto_sign_detached(unsigned(message), unsigned(keyPair)));

/** @param {Int8Array} publicKey @param {Int8Array} message @param {Int8Array} signature */
export const ed25519Verify = (publicKey, message, signature) =>
  publicKey.length === sodium.crypto_sign_PUBLICKEYBYTES &&
  sodium.crypto_sign_verify_detached(unsigned(signature), unsigned(message), unsigned(publicKey));

/** @param {number} count at most 65,536 */
export const randomBytes = (count) => crypto.getRandomValues(new Int8Array(count));

/** @param {Int8Array} bytes */
export const hex = (bytes) => sodium.to_hex(unsigned(bytes));
