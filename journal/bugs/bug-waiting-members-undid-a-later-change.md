# A pipe's change of members that waited undid a later one

**Found by** a review of the code by a model, and then shown on real processes.

**How it showed.** Three `members` requests waited behind a slow file, while two admins removed and added the same people. All three were saved. So one who had been removed came back as an admin, and one who had been added was removed.

**Cause.** The request was judged against the members as of its turn.

**Fix.** As the line is read, `LaterChanges` notes where the ward stands on the device, and asks the relay the same. At its turn the request is an error if it would undo a later change that did not come from this pipe.

**What was weighed.** Comparing the two lists of members misses someone who was added and removed again. It also takes a change that the device had yet to fetch for a later one, [as the fix for tags does](bug-tag-refused-on-a-device-that-was-behind.md).

**Limits.** If the relay is away as the line is read, a colleague's change before it answers counts as earlier. A request that names a `role` is not checked, nor are [the additions beside a removal](bug-removal-refused-for-an-addition.md).

**Tests.** `HeldUpIT.aChangeOfMembersUndoesNoLaterOne` failed first. `changesThatWaitTogetherAreAllSaved` and `aChangeUndoesOneThatWasMadeWhileItsDeviceWasOff` guard against needless errors.
