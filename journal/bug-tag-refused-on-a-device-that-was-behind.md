# A pipe's first tag got a false error on a device that was behind

**Found by** an independent check by a model, on real processes. It came with [an earlier fix](bug-waiting-tag-overwrote-a-later-one.md).

**How it showed.** A ward was given another patient while a bot's device was off. Its pipe then started with a `tag`, and was told in most tries that the patient had changed while the request waited.

**Cause.** The title was taken from the store as the line was read, before the device had caught up.

**Fix.** The error also needs a change of title that came after the line, which `LaterChanges` tells [as it does for members](bug-waiting-members-undid-a-later-change.md), with the same limits.

**Tests.** `HeldUpIT.aTagReplacesOneThatWasMadeWhileItsDeviceWasOff`. `aTagDoesNotOverwriteOneThatAColleagueMadeMeanwhile` checks that the true error stays.
