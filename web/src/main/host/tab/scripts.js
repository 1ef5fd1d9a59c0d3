// The page's policy lets no string become a script. These are the only two addresses that may.

/** @type {{ createScriptURL(url: string): string } | undefined} */
const policy = Reflect.get(globalThis, "trustedTypes")?.createPolicy("scripts", {
  createScriptURL: (/** @type {string} */ url) => url,
});

/** @param {string} url */
const trusted = (url) => policy?.createScriptURL(url) ?? url;

export const workerScript = trusted(BUILT.worker);
export const serviceWorkerScript = trusted("service-worker.js");
