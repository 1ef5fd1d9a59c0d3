// Imported first, so that a browser which cannot be a device says why and runs nothing else.

function whatIsLacking() {
  if (!isSecureContext) return "This page must be opened at an https:// address. Tell IT.";
  const capable = navigator.locks && globalThis.BroadcastChannel && globalThis.WebAssembly;
  return capable ? "" : "This browser is too old for Chainmail, or has a feature turned off.";
}

const lacking = whatIsLacking();
if (lacking) {
  const words = Object.assign(document.createElement("main"), { className: "welcome" });
  words.textContent = lacking;
  document.body.replaceChildren(words);
  throw new Error(lacking);
}

export {};
