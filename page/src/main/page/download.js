/** @param {Blob} contents @param {string} name */
export function download(contents, name) {
  // Typed as plain bytes, so that the browser saves the file and never runs it as part of this origin.
  const href = URL.createObjectURL(new Blob([contents], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
