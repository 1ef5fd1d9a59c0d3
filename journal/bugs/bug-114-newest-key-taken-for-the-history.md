# The newest key was taken for the history

**Found by** two independent checks by models. A nurse lost her phone and made the new phrase that the product asked for. That destroyed the old phrase, and the new one opened nothing.

**Cause.** Every grant gave only the open epochs, trusting that they lead to all the others. But a new phone opens an epoch before it has any key, and that epoch passes on nothing.
A stored wrap of it counted as the whole history, so the old phrase was revoked and its wraps deleted. The same mistake was in `recover` and in wishes, which asked only for the
eight newest missing keys: a retired phrase opened nothing once eight epochs had followed it.

**Fix.**

- A keyring keeps its `Roots`, the keys that no proved epoch passes on. Grants and new epochs include them. Keyrings from earlier releases are traced once, from the stored entries.
- A device whose roots hold a closed epoch besides the newest opens an epoch, which mends the chain for all. Open ones are left, or two mendings at once would call for a third.
- `Recovery` takes every wrap that a spare key has. Repeated wishes go round the older missing keys.
- `Replacement` revokes an exposed key only if the device lacks no key that it knows of, has given the new key its roots, and either holds each chain from entry 0 or has taken all of that key's wraps.

**Not chosen.** Forbidding a keyless device to open an epoch would keep a doctor with a new phone from writing until a colleague came online.

**Test.** `LostPhonesTest`: the three tests of phrases after a lost phone, and the two of chains from an earlier release.
`TurnoverTest` draws lost phones, phrases and keepers in any order, and finds this bug and the keeper's when their fixes are taken out. Its first form did not find this one, because a colleague with the keys was nearly always online.
Its second found it in 1 seed of 30. Now half the stories end with a phone lost while colleagues are off. Of 30 seeds, 7 fail if `Replacement` revokes without checking, 28 if roots are neither granted nor mended, and 28 if a former keeper hands nothing over.

**Cost.** The stored keyring grows by a field. A broken chain gets one more epoch. Where a key is lost for good, or a conversation is forked, the retired phrase stays until its user revokes it.
A conversation that the user has left is still not carried over to a new phrase.
