# A lifted hold returned after a restore

**Found by** the project's own review, and kept as a known issue.

**How it showed.** The keeper lifted a hold and went offline, and a restore lost that entry. The next member to write placed the hold again, and retention stopped.

**Cause.** Witnesses kept holds, and not their lifting.

**Fix.** At level 3 they keep the newest of each, from nodes and from devices. A lifting never displaces a hold there, since a witness cannot tell who may lift one.
A device believes it only from the present keeper, on a device that is not revoked, who could lift it now anyway. The old shard takes it as the release that an order to erase needs.

**Tests.** `HoldsAfterRestoreTest.aLiftingThatOnlyTheWitnessHasStands`, seen to fail, and `butNotOverALaterHold`.

**Cost.** A lifting's receipt waits for a second round trip to the witnesses, as a hold's does.

**Left.** If the witnesses lose it too, nothing online differs from a hold that stands, so it must be placed again.
The keeper's device could lift it once it is back. But by then she may have seen the ward held, and relied on that for a new case. An erasure cannot be undone, so that is left to her.
