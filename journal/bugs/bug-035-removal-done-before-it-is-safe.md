# A removal was called done while a restore could undo it

**Found by.** A model that read the manual's limits. An independent check showed it on real processes.

**How it showed.** An admin removed someone while the witness was down, was told "saved", and went offline. After a restore the removed member read on. By reading, a power cut at the witness did the same.

**Cause.** The witness acknowledged nothing, and synced only evidence.

**Fix.** A removal, a demotion, a hold or an order to erase is in force once it is saved. Its sender posts it to the witness, reads it back, and only then reports it. The witness syncs these before it answers. Meanwhile the status says what it waits for, and the command line exits with 4.

**Test.** `WitnessedChangesTest.aRemovalIsInForceAtOnceAndDoneOnceAWitnessHasIt` and `aRemovalThatWasCalledDoneOutlastsAPowerCutEverywhere`.

**Cost.** Each takes a round trip to the witness, and is not reported while that is down. Messages do not wait for it. One that was never reported can still be undone, if nothing that holds it is online.

**Left.** `soDoesOneThatWasInForceButNeverReachedAWitness` shows that, and is expected to fail. So does the check's own script, on real processes, if the admin goes offline after status 4.
Nothing that the next sender can reach has heard of the removal, so the only remedy on a device is to wait after every restore for every admin's device, which may never return.

**What is left to try.** Take two runs, with and without the removal. After the restore the relay, the witnesses and every online device are the same in both.
So no rule on a device can tell them apart: it sends in both, or waits in both. A fix needs one more copy. These were reasoned, and none was built.

| Option | Verdict |
|---|---|
| Tell a witness first, and remove only then | The member reads on through every outage of the witnesses, with no restore at all |
| Wait for every admin's device after a restore | One phone in a drawer stops the ward. With a time limit, the leak only starts later |
| The relay passes removals to a witness that returns | Narrows it. In the test the relay is lost as the witnesses return |
| Leave it with a witness that does not own the ward | Narrows it with three or more. No help when all are down |
| Leave it with the authority, which gives it to the witnesses before it signs a restore notice | Would close the test's case, since no device goes on without that notice. It needs a new request, store and quota at level 2, and shows the authority who is in which ward. The gap stays if the authority is down or restored too |

The last is the one worth trying, and is not small.
