# A member's sends were refused as "not a member" after a restore and an outage

**Found by** an independent check by a model, in the record of a loaded run on real processes. A phone lost the race to found a successor, and on a starved machine had not fetched the winner's founding when a second outage began.
A second after it reconnected, it refused 18 waiting sends as `NOT_A_MEMBER`. It fetched the successor, which seated it, a second later.

**Cause.** A device whose founding is turned away, and that is shown no successor for 45 s, concludes that it has been left out. The 45 s were by the clock, so they ran while it was offline, asleep or still fetching.
They also ran while a second restore had lost the successor, or a newcomer's seat, and nothing could yet be handed back.
The 15 s for which a former member waits for a lost addition had the same fault.

**Fix.** Both waits count only the time in which the device could have learnt better (`Patience`). The 45 s do not run while a later shard is closed with no notice, or for 15 s after one.
When they are over, the device has the relay list its seats again, and takes those in, before it refuses.

**Tests.** The six of `OutagesAfterRestoreTest` that end in a saved send, each seen to fail first. None needs the last listing, which is for a fetch that is slow over a connection that never broke. Six scripted tries on real processes had not hit the moment, which the simulator does by cutting the device off as its founding leaves.

**Wrong guesses.** Asking `isCaughtUp()` in place of `hasCaughtUp()` is not enough: nothing asks while the device is offline, so the clock would still run.
Nor does `mayBeSeatedLater()` help, because it is false for a member of the old part.

**Other timers.** Those for a missing shard, a key, a dating and a search of the records were read, and refuse nothing for time spent offline.
The 15 s before a successor is founded without lost entries still run by the clock. Entries that come later return to their old place, with a warning.

**Cost.** A real outsider's refusal, and the replacement of a false successor, take longer on a device that is often offline. They also wait while any shard cannot list its conversations.
