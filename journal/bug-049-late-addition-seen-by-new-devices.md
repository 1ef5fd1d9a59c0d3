# A thief's addition stood if only new devices saw it

**Found by** its authors, who listed it as a limit. A new device could not tell an old phone's additions from a thief's, so it doubted none.

It now asks the witness first. See [the entry on disowned messages](bug-002-honest-messages-disowned.md).

While the witness was down it still gave the key. It now waits, if a seat rests on such an entry alone (`RosterLog.presumesASeat`). Reading that code showed another hole: the newcomer counted as a member
when she built on her own addition, and that outranked the witness.

**Test.** `UndatedRevocationTest`, and the tests of new devices in `RevocationDatingTest`.

**Cost.** While the witness is down, a new device cannot send in a ward where nobody has vouched for a revoked device's addition. It still reads.
