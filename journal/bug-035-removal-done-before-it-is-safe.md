# A removal was called done while a restore could undo it

**Found by.** A model that read the manual's limits. An independent check showed it on real processes.

**How it showed.** An admin removed someone while the witness was down, was told "saved", and went offline. After a restore the removed member read on. By reading, a power cut at the witness did the same.

**Cause.** The witness acknowledged nothing, and synced only evidence.

**Fix.** A removal, a demotion, a hold or an order to erase is in force once it is saved. Its sender posts it to the witness, reads it back, and only then reports it. The witness syncs these before it answers. Meanwhile the status says what it waits for, and the command line exits with 4.

**Test.** `WitnessedChangesTest.aRemovalIsInForceAtOnceAndDoneOnceAWitnessHasIt` and `aRemovalThatWasCalledDoneOutlastsAPowerCutEverywhere`.

**Cost.** Each takes a round trip to the witness, and is not reported while that is down. Messages do not wait for it. One that was never reported can still be undone, if nothing that holds it is online.

**Left.** `soDoesOneThatWasInForceButNeverReachedAWitness` shows that, and is expected to fail. So does the check's own script, on real processes, if the admin goes offline after status 4.
Nothing that the next sender can reach has heard of the removal, so the only remedy is to wait after every restore for every admin's device, which may never return.
