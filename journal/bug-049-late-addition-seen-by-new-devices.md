# A thief's addition stood if only new devices saw it

**Found by** its authors, who listed it as a limit. A new device could not tell an old phone's additions from a thief's, so it doubted none.

It now asks the witness first. See [the entry on disowned messages](bug-002-honest-messages-disowned.md).

**Test.** `RevocationDatingTest.aNewDeviceDoubtsAnAdditionThatCameLate`.
