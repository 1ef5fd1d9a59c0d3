// Java's bytes are signed, and the web's are not. Neither view copies.

/** @param {Int8Array} bytes */
export const unsigned = ({ buffer, byteOffset, length }) =>
  new Uint8Array(/** @type {ArrayBuffer} */ (buffer), byteOffset, length);

/** @param {Uint8Array} bytes */
export const signed = ({ buffer, byteOffset, length }) => new Int8Array(buffer, byteOffset, length);
