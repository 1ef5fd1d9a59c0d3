// Whether this browser's database has been found damaged. It is then left as it is, unused, until its owner joins again.

const MARK = "damaged";

export async function markDamaged() {
  await (await navigator.storage.getDirectory()).getFileHandle(MARK, { create: true });
}

export async function isDamaged() {
  try {
    await (await navigator.storage.getDirectory()).getFileHandle(MARK);
    return true;
  } catch {
    return false;
  }
}

export async function forgetDamage() {
  if (await isDamaged()) await (await navigator.storage.getDirectory()).removeEntry(MARK);
}
