# A correction that waited for its file outranked a later one

**Found by** an independent check by a model.

**How it showed.** While the nodes were paused, `send "2000 units" --correct 1 --file chart` waited for its upload. Its author then corrected to 1000 units, or withdrew the order. 2000 units stood for every reader.

**Cause.** The device gave the correction its place among the versions when it was handed over, after the upload. `withAge` backdated only its letter.

**Fix.** Its order counts from when it was written, so a later version that the device has not heard of stands. If the device has a later one, saved or waiting, the correction is refused with `CORRECTED_SINCE`.

**Wrong guess.** To let it land below any version with a later date. A fast clock would then have kept an old dose standing in silence, where a refusal tells the author.

**Open.** Versions that are dated within half a second of each other count in the order in which the device got them. An age is measured before the send reaches the device, and the other version is dated when it gets there, so a smaller margin would refuse corrections that were in order.
To be exact, a send would have to take its place on the device before its upload. That was not attempted. `VersionsTest.aCorrectionThatWaitedDoesNotReplace…` is expected to fail.

**Test.** `AgedSendsTest`.

**Since then,** [one queue](../one-queue-on-a-device.md) has closed what this left open.
