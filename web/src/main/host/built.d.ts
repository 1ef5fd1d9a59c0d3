/** What bundle.js tells each script of the files around it. */
interface Built {
  /** For the worker: the name of SQLite's module. */
  sqlite: string;
  /** For a tab: the name of the worker's script. */
  worker: string;
  /** For the service worker: each file's digest, and a name for them all. */
  files: Record<string, string>;
  release: string;
}

declare const BUILT: Built;

/** `org.chainmail.web.worker.Worker`, as TeaVM compiles it. */
declare module "#device" {
  export function start(browser: object, kept: object | null, crowded: boolean): void;
  export function call(method: string, target: string, body: Int8Array, reply: object): void;
}
