// What tabs and the device's worker say to each other. A call is like an HTTP request, so that the
// page and the routes behind it are the same as in `chainmail app`.

/** On the channel "to-device". */
type ToDevice =
  | { kind: "hello"; tab: string }
  | { kind: "call"; tab: string; id: number; method: string; path: string; body: ArrayBuffer }
  /** Asks for the next part of an answer, or for no more. */
  | { kind: "more" | "enough"; tab: string; id: number };

/** On the channel named after a tab. Only `here` goes to all, on "to-tabs", as a worker starts. */
type ToTab =
  | { kind: "here"; worker: string }
  | { kind: "part"; id: number; status: number; bytes: Uint8Array<ArrayBuffer>; last: boolean }
  | { kind: "broken"; id: number };

/** From the worker to the tab that runs it. A worker cannot reach localStorage. */
type ToHolder =
  | { kind: "started" }
  | { kind: "sign-in-revoked" }
  | { kind: "restart"; why: string; pauseMs: number }
  | { kind: "keep-stay"; json: string }
  | { kind: "forget-stay"; name: string };

/** From that tab to its worker. */
type ToWorker = { mayBeSuspended: boolean };
