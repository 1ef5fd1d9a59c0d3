# A thief's addition stood if only new devices saw it

**Found by** its authors, who listed it as a limit. A new device could not tell an old phone's additions from a thief's, so it doubted none.

It now asks the witness first. See [the entry on disowned messages](bug-002-honest-messages-disowned.md).

While the witness was down it still gave the key. It now gives none for a seat that rests on such an entry alone (`RosterLog.presumedSeats`). At first it sent nothing at all, and the simulation showed a ward without a witness standing still. Reading that code showed another hole: the newcomer counted as a member
when she built on her own addition, and that outranked the witness.

**Test.** `UndatedRevocationTest`, and the tests of new devices in `RevocationDatingTest`.

**Cost.** While the witness is down, someone for whose addition by a revoked device nobody has vouched gets no key from a new device. She reads its messages once an older device is online, or the witness is back.
