# A relay could hide a handover

**Found by.** The project's own review, which called it inherent.

**How it showed.** With no alarm, the last holder was called, and the new one was not.

**Cause.** Devices learned of handovers only from the relay.

**Fix.** The witness passes them on too, in its next bulletin: those of every role that lists the user, and of every role that the device knows. The authority already chooses whose phone to wake.

**Also.** Of two who took a role at the same moment, the loser was not told who had it. The authority's refusal now names the winner.

**What failed.** The first attempt had devices ask the authority. Several commands then waited up to 2 s for it, every urgent call had the whole rota connect to it,
and the relay could still defeat it, since that is where a device learns the authority's address. Putting handovers into the revocation list would add megabytes a day to every device.

**Tests.** `HiddenHandoverTest` and `OnCallTest`.

**Cost.** The witness learns which roles a device has had to do with, as it already could from their conversations.

**Without a witness.** From level 3, a device that has reached none for a minute asks the authority about the roles that it knows, and again about each minute. Nothing waits for that, unlike in the first attempt.
It costs the authority a request a minute from each such device, while every witness is down. `HiddenHandoverTest.soTheyDoWhileTheWitnessIsDown` shows it, and allows two minutes.

**Left.** The relay can delay a handover by a round of 5 s, or for as long as the device reaches neither a witness nor the authority, whose address it has from the relay. In a list of roles that the device has never written to, the holder is the relay's word.
