// Where the device runs: in the process of `chainmail app`, or in a worker of this browser.

/** @type {Host} */
export let host;

/** @param {Host} chosen */
export function useHost(chosen) {
  host = chosen;
}
