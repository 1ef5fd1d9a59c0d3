# A call from 0.5.0 skipped a newcomer

**Found by.** An independent check by a model, on real processes.

**How it showed.** Someone who was added after an upgrade was not called for an urgent message from before it.

**Cause.** A device states only the calls on its list, and a store of 0.5.0 has no list.

**Fix.** When a device adds someone, it looks for unlisted calls in the last 1,000 entries that it holds.

**Cost.** That read, once for each conversation in which it adds someone while it runs. A call from 0.5.0 that lies further back is not found.

**Test.** `WhoIsCalledTest.aNewcomerIsCalledForWhatWasSentBeforeTheDeviceKeptAListOfCalls`.
