# A thief with one device could revoke its owner's others

**Found by.** The authors, as a limit of the design.

**How it showed.** It was a stated limit.

**Cause.** Any of a user's devices could revoke any other on its own word.

**Fix.** After its first hour, a device needs a sign-in or an invitation to revoke another, as it does to add a spare key. The
invitation is not used up, so it also enrols the replacement. A device can always revoke itself, and a sign-in at a shared PC
needs no more.

**Test.** `WhoGetsInTest.aThiefWithAnOldPhoneCannotCutOffItsOwnersOthers`.

**Cost.** An honest revocation takes one more step, and needs an operator where there is no provider. A thief can still retire a
spare key, which loses no history, and revoke others with a device that is in its first hour, which `ThiefsRevocationTest` shows.
