// QR symbols. The library is fetched when one is first needed.

const QUIET_ZONE = 4;
/** What the largest symbol holds. */
const MOST_BYTES = 2953;
/** Shrinking evens out noise and a screen's own pixels. */
const LONGEST_SIDES = [1600, 800, 3200];

/** Rows of "0" and "1", or none if the text is too long. @param {string} text */
export async function drawQr(text) {
  if (text.length > MOST_BYTES) return "";
  const { encodeQR } = await import("qr");
  const rows = encodeQR(text, "raw", { ecc: "low", border: QUIET_ZONE });
  return rows.map((row) => row.map(Number).join("")).join("\n");
}

/** No text if the photo shows no symbol. @param {Int8Array<ArrayBuffer>} photo */
export async function readQr(photo) {
  const { decodeQR } = await import("qr/decode.js");
  const picture = await createImageBitmap(new Blob([photo]));
  for (const side of LONGEST_SIDES) {
    const scale = Math.min(4, side / Math.max(picture.width, picture.height));
    const [width, height] = [Math.ceil(picture.width * scale), Math.ceil(picture.height * scale)];
    const canvas = new OffscreenCanvas(width, height).getContext("2d");
    canvas?.drawImage(picture, 0, 0, width, height);
    try {
      if (canvas) return decodeQR(canvas.getImageData(0, 0, width, height));
    } catch {
      // Try the next size.
    }
  }
  return "";
}
