// Java's bytes are signed, and the web's are not.

/** An array this short has no buffer until one is asked for, which costs more than a copy. */
const SHORT = 64;

/** @param {Int8Array} bytes */
export const unsigned = (bytes) =>
  bytes.length <= SHORT
    ? new Uint8Array(bytes)
    : new Uint8Array(/** @type {ArrayBuffer} */ (bytes.buffer), bytes.byteOffset, bytes.length);

/** @param {Uint8Array} bytes */
export const signed = (bytes) =>
  bytes.length <= SHORT
    ? new Int8Array(bytes)
    : new Int8Array(bytes.buffer, bytes.byteOffset, bytes.length);
