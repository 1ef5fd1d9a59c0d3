# A witness that was taken off the list was awaited for ever

**Found by.** An independent check by a model, on real processes.

**How it showed.** The witness was lost, and the operator listed a new one at another address, or none, as the manual says. On every device that had
enrolled before, a removal never settled, and nothing could be sent after a restore.

**Cause.** A device stored its witnesses at enrolment, and never asked again. That did little harm until removals and restores began to wait for one.

**Fix.** `KnownWitnesses` asks the authority for its list when a question to the witness goes unanswered, and every ten minutes while none is in touch.
The answer comes over the device's own connection to the authority, so a relay cannot talk a device out of its witness.

**Test.** `ReplacedWitnessTest`.

**Cost.** While the witness is down, devices ask the authority: each at most every 5 s while it waits for something, and else every ten minutes.

**Left.** A device stays with a witness that is unlisted and still answers (`WitnessTroubleTest`, as a known issue), so the operator must stop or revoke it. A witness does not know the address by which it is listed, so it cannot step down itself.
Devices could ask the authority at every start and now and then. That would put all of them on it after each outage, and was not built. One that enrolled with no witness learns of one only after it has run for ten minutes.
