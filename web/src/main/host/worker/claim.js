// Each worker takes one lock before it first opens the storage, from whichever had it.

const STORAGE = "storage";
/** A lock that only this worker asks for, by which it finds out what the browser calls it. */
const SELF = `worker-${crypto.randomUUID()}`;

/** @param {string} name */
const keep = (name) =>
  new Promise((held) => {
    navigator.locks.request(name, { steal: true }, () => new Promise(() => held(undefined))).catch(held);
  });

export const claim = () => Promise.all([keep(SELF), keep(STORAGE)]);

/** It asks, since word that a lock has been taken may not have come yet. */
export async function isStillClaimed() {
  const { held = [] } = await navigator.locks.query();
  const [self, holder] = [SELF, STORAGE].map((name) => held.find((lock) => lock.name === name));
  return self !== undefined && self.clientId === holder?.clientId;
}
