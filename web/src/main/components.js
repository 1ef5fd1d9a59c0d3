// Lists what the page for browsers is made of, in CycloneDX: node components.js FILE VERSION TEAVM
// 'npm sbom' would miss TeaVM's library, and Debian's npm does not have that command.

import { readFileSync, writeFileSync } from "node:fs";

const [file = "", version, teavm] = process.argv.slice(2);

/** @type {{packages: Record<string, {version: string, license: string, dev?: boolean}>}} */
const lock = JSON.parse(readFileSync("package-lock.json", "utf8"));

/** @param {string} name @param {string | undefined} version @param {string} path @param {string} licence */
const library = (name, version, path, licence) => ({
  type: "library",
  name,
  version,
  purl: `pkg:${path}@${version}`,
  licenses: [{ expression: licence }],
});

const components = Object.entries(lock.packages)
  .filter(([folder, entry]) => folder !== "" && !entry.dev)
  .map(([folder, entry]) => {
    const name = folder.replace(/.*node_modules\//, "");
    return library(name, entry.version, `npm/${name.replace("@", "%40")}`, entry.license);
  });
components.push(library("teavm-classlib", teavm, "maven/org.teavm/teavm-classlib", "Apache-2.0"));

const metadata = { component: { type: "application", name: "chainmail-web", version } };
const list = { bomFormat: "CycloneDX", specVersion: "1.6", version: 1, metadata, components };
writeFileSync(file, `${JSON.stringify(list, null, 2)}\n`);
