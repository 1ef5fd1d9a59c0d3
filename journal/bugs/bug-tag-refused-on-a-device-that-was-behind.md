# A pipe's first tag gets a false error on a device that was behind

**Found by** an independent check by a model, on real processes. It came with [an earlier fix](bug-waiting-tag-overwrote-a-later-one.md).

**How it showed.** A ward was given another patient while a bot's device was off. Its pipe then started with a `tag`, and was told in most tries that the patient had changed while the request waited.

**Cause.** The title was taken from the store as the line was read, before the device had caught up.

**Not fixed.** Asking the relay which changes came after the line was tried, [as for members](bug-waiting-members-undid-a-later-change.md). It let a tag [overwrite a later one after an outage](bug-tag-read-in-an-outage-overwrote-a-later-one.md), and was undone.

**Way out.** Ask for the `status` first, or tag again.

**Test.** `known-issues/tag-is-refused-on-a-device-that-was-behind.py`.

**Since then,** [one queue](../one-queue-on-a-device.md) has closed what this left open.
